package cutline.store;

import com.google.common.base.Throwables;
import cutline.base.Parallel;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreUnavailable.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the clients of all the clouds have in common. */
final class HttpCalls {
    static final int RANGE_NOT_SATISFIABLE = 416;
    static final Duration SMALL_CALL_TIMEOUT = Duration.ofSeconds(10);
    static final Duration WHOLE_READ_TIMEOUT = Duration.ofMinutes(2);
    /** The longest wait for the next byte. */
    static final Duration SILENCE = Duration.ofSeconds(30);

    private static final int SLOWEST_BYTES_PER_SECOND = 256 * 1024;

    private HttpCalls() {}

    static Duration timeoutFor(int bytes) {
        return SMALL_CALL_TIMEOUT.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    }

    /** Goes in the User-Agent header, so that a store's access log tells processes apart. */
    static String clientName() {
        return "cutline-" + ProcessHandle.current().pid();
    }

    /** HTTP has no empty range, and the key must be looked up even so. {@code read} is given the length to ask for. */
    static byte[] readRange(String key, int length, LongFunction<Optional<byte[]>> read) {
        byte[] bytes = read.apply(Math.max(length, 1)).orElseThrow(() -> new MissingObject(key));
        return length == 0 ? new byte[0] : bytes;
    }

    /** For a listing that starts with the key {@code after} itself. Consoles make objects that stand for folders. */
    static void addPage(List<Listed> found, Stream<Listed> page, String after, int limit) {
        page.filter(object -> object.key().compareTo(after) > 0 && !object.key().endsWith("/"))
                .limit(limit - (long) found.size())
                .forEach(found::add);
    }

    static void requireKnownEnd(int status, Predicate<String> hasHeader) {
        boolean hasBody = status == HttpURLConnection.HTTP_OK || status == HttpURLConnection.HTTP_PARTIAL;
        if (hasBody && !hasHeader.test("Content-Length") && !hasHeader.test("Transfer-Encoding")) {
            throw new UncheckedIOException(new IOException("the reply does not say how long it is"));
        }
    }

    /** Every cloud, and a proxy with a limit, sheds load with a 503 too, under many codes or none. */
    static Kind kindOf(int status) {
        return switch (status) {
            case 429, 503 -> Kind.THROTTLED;
            case 408, 500, 502, 504 -> Kind.PASSING;
            default -> Kind.LASTING;
        };
    }

    static String adviceFor(int status, String ifDenied) {
        if (status == HttpURLConnection.HTTP_UNAUTHORIZED || status == HttpURLConnection.HTTP_FORBIDDEN) {
            return ifDenied;
        }
        return kindOf(status) == Kind.LASTING
                ? "See docs/store-kinds.md."
                : "It is overloaded or failing; look at its provider's status page.";
    }

    static RuntimeException unanswered(StoreAddress address, String action, Exception e) {
        Throwable cause = Throwables.getRootCause(e);
        if (Thread.currentThread().isInterrupted() || cause instanceof InterruptedException) {
            return Parallel.cancelled();
        }
        return new StoreUnavailable(
                Kind.PASSING, address.cannot(action, noAnswer(ClientError.reason(e))), new ClientError(e));
    }

    static String noAnswer(String reason) {
        return "no answer (" + reason + "). Check that the store is running and that this machine can reach it.";
    }
}
