package cutline.store.server;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.eclipse.jetty.server.Request;

/** A request in path style. The path is decoded once and never normalised, as the client signed it. */
record S3Request(Request http, String bucket, String key, Map<String, String> query) {
    static S3Request of(Request http) {
        List<String> path =
                Splitter.on('/').limit(3).splitToList(decode(http.getHttpURI().getPath()));
        Map<String, String> query = new TreeMap<>();
        String rawQuery = Objects.requireNonNullElse(http.getHttpURI().getQuery(), "");
        for (String parameter : Splitter.on('&').omitEmptyStrings().split(rawQuery)) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(parameter);
            query.put(decode(pair.getFirst()), decode(part(pair, 1)));
        }
        return new S3Request(http, part(path, 1), part(path, 2), query);
    }

    /** Empty if the header is absent. */
    String header(String name) {
        return String.join(",", http.getHeaders().getValuesList(name));
    }

    private static String part(List<String> parts, int index) {
        return index < parts.size() ? parts.get(index) : "";
    }

    private static String decode(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
