package cutline.tools.bench;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.time.Instant;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Makes a store on this machine answer late, refuse requests over a rate as S3 does, and go away once in each restore. */
final class DistantStore {
    private static final String SLOW_DOWN =
            "<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>";

    private final Duration delay;
    private final RateLimiter rate;
    private final Duration outage;
    private final long bytesBeforeOutage;
    private long bytes;
    private long answered;
    private long refused;
    private @Nullable Instant backAt;

    DistantStore(Duration delay, int requestsASecond, Duration outage, long bytesBeforeOutage) {
        this.delay = delay;
        this.rate = RateLimiter.create(requestsASecond);
        this.outage = outage;
        this.bytesBeforeOutage = bytesBeforeOutage;
    }

    /** Starts the counts anew, so that the outage comes again. */
    synchronized void reset() {
        bytes = 0;
        answered = 0;
        refused = 0;
        backAt = null;
    }

    synchronized long bytesSent() {
        return bytes;
    }

    synchronized String summary() {
        return "The store answered %d requests with %d MB, refused %d and was away for %d s."
                .formatted(answered, bytes / 1_000_000, refused, backAt == null ? 0 : outage.toSeconds());
    }

    Handler around(Handler handler) {
        return new Handler.Wrapper(handler) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                Thread.sleep(delay);
                if (request.getMethod().equals("PUT")) { // Only the generator writes.
                    return super.handle(request, response, callback);
                }
                if (isAway()) {
                    request.getConnectionMetaData()
                            .getConnection()
                            .getEndPoint()
                            .close();
                    callback.failed(new EofException());
                    return true;
                }
                if (refuses()) {
                    response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
                    Content.Sink.write(response, true, SLOW_DOWN, callback);
                    return true;
                }
                return super.handle(
                        request,
                        response,
                        Callback.from(() -> count(Response.getContentBytesWritten(response)), callback));
            }
        };
    }

    private synchronized boolean isAway() {
        return backAt != null && Instant.now().isBefore(backAt);
    }

    private synchronized boolean refuses() {
        boolean isOver = !rate.tryAcquire();
        refused += isOver ? 1 : 0;
        return isOver;
    }

    private synchronized void count(long sent) {
        answered++;
        bytes += sent;
        if (backAt == null && bytes >= bytesBeforeOutage) {
            backAt = Instant.now().plus(outage);
        }
    }
}
