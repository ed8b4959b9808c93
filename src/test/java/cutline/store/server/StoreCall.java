package cutline.store.server;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A request as the proxy saw it. {@code target} is {@code /BUCKET/PREFIX/KEY}, or {@code /BUCKET?QUERY} for a listing,
 * decoded. {@code pid} is the process that sent it, or 0 if that was not Cutline.
 */
public record StoreCall(Instant arrived, long pid, String method, String target, int bodyBytes, long rangeBytes) {
    private static final Pattern RANGE = Pattern.compile("(?im)^range: bytes=(\\d+)-(\\d+)");
    private static final Pattern CLIENT = Pattern.compile("app/cutline-(\\d+)");

    static StoreCall of(HttpMessage request) {
        Matcher client = CLIENT.matcher(request.head());
        Matcher range = RANGE.matcher(request.head());
        return new StoreCall(
                Instant.now(),
                client.find() ? Long.parseLong(client.group(1)) : 0,
                request.word(0),
                URLDecoder.decode(request.word(1), StandardCharsets.UTF_8),
                request.body().length,
                range.find() ? Long.parseLong(range.group(2)) - Long.parseLong(range.group(1)) + 1 : 0);
    }

    /** Google's uploads are POSTs. */
    public boolean isPut() {
        return method.equals("PUT") || target.startsWith("/upload/");
    }

    public boolean isGet() {
        return method.equals("GET");
    }
}
