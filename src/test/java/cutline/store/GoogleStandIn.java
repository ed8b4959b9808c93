package cutline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.hc.core5.net.URIBuilder;
import org.bson.Document;

/** Cloud Storage's JSON API, as far as Cutline uses it, in memory. Like Google, it lets a name change once a second, and sends short pages. */
public final class GoogleStandIn implements Emulator {
    public static final String BUCKET = "gs://backups";
    static final String TOKEN = "cutline-test";

    private static final Pattern PATH = Pattern.compile("(?:/upload|/download)?/storage/v1/b/([^/]+)/o/?(.*)");
    private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");
    private static final int LONGEST_PAGE = 600;

    private record Reply(int status, byte[] body) {
        static Reply json(int status, Document body) {
            return new Reply(status, body.toJson().getBytes(UTF_8));
        }

        static Reply error(int status, String message) {
            return json(status, new Document("error", new Document("code", status).append("message", message)));
        }
    }

    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, Instant> changed = new HashMap<>();

    public GoogleStandIn() throws IOException {
        server.createContext("/", this::serve);
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    @Override
    public String endpoint() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(HttpExchange call) throws IOException {
        try (call) {
            Reply reply = answer(call, call.getRequestBody().readAllBytes());
            call.getResponseHeaders().add("Content-Type", "application/json");
            call.sendResponseHeaders(reply.status(), reply.body().length == 0 ? -1 : reply.body().length);
            call.getResponseBody().write(reply.body());
        }
    }

    private synchronized Reply answer(HttpExchange call, byte[] body) {
        Matcher path = PATH.matcher(call.getRequestURI().getPath());
        Map<String, String> query = new HashMap<>();
        new URIBuilder(call.getRequestURI())
                .getQueryParams()
                .forEach(parameter -> query.put(parameter.getName(), Strings.nullToEmpty(parameter.getValue())));
        if (!("Bearer " + TOKEN).equals(call.getRequestHeaders().getFirst("Authorization"))) {
            return Reply.error(401, "Invalid Credentials");
        }
        if (!path.matches() || !BUCKET.equals("gs://" + path.group(1))) {
            return Reply.error(404, "The specified bucket does not exist.");
        }
        String name = path.group(2);
        if (name.isEmpty()) {
            return call.getRequestMethod().equals("POST") ? insert(query, body) : list(query);
        }
        if (!objects.containsKey(name)) {
            return Reply.error(404, "No such object: backups/" + name);
        }
        return call.getRequestMethod().equals("DELETE")
                ? delete(name)
                : download(objects.get(name), call.getRequestHeaders().getFirst("Range"));
    }

    private Reply insert(Map<String, String> query, byte[] multipart) {
        String text = new String(multipart, ISO_8859_1);
        String boundary = text.substring(0, text.indexOf("\r\n"));
        List<byte[]> parts = Splitter.on("\r\n" + boundary)
                .splitToStream(text)
                .limit(2)
                .map(part -> part.substring(part.indexOf("\r\n\r\n") + 4).getBytes(ISO_8859_1))
                .toList();
        Document metadata = Document.parse(new String(parts.getFirst(), UTF_8));
        String name = metadata.getString("name");
        CRC32C crc = new CRC32C();
        crc.update(parts.getLast());
        String sum = Base64.getEncoder().encodeToString(Ints.toByteArray((int) crc.getValue()));
        if (!metadata.get("crc32c", sum).equals(sum)) {
            return Reply.error(400, "Provided CRC32C doesn't match calculated CRC32C.");
        }
        if (hasJustChanged(name)) {
            return tooSoon();
        }
        if ("0".equals(query.get("ifGenerationMatch")) && objects.containsKey(name)) {
            return Reply.error(412, "At least one of the pre-conditions you specified did not hold.");
        }
        objects.put(name, parts.getLast());
        changed.put(name, Instant.now());
        return Reply.json(200, describe(name));
    }

    private Reply delete(String name) {
        if (hasJustChanged(name)) {
            return tooSoon();
        }
        objects.remove(name);
        changed.put(name, Instant.now());
        return new Reply(204, new byte[0]);
    }

    private static Reply download(byte[] object, String range) {
        Matcher bounds = RANGE.matcher(String.valueOf(range));
        if (!bounds.matches()) {
            return new Reply(200, object);
        }
        int from = Integer.parseInt(bounds.group(1));
        int to = (int) Math.min(object.length, Long.parseLong(bounds.group(2)) + 1);
        return from < to
                ? new Reply(206, Arrays.copyOfRange(object, from, to))
                : Reply.error(416, "The requested range cannot be satisfied.");
    }

    private Reply list(Map<String, String> query) {
        int most = Math.min(LONGEST_PAGE, Integer.parseInt(query.getOrDefault("maxResults", "1000")));
        String first = query.getOrDefault("pageToken", query.getOrDefault("startOffset", ""));
        List<String> names = objects.tailMap(first).keySet().stream()
                .filter(name -> name.startsWith(query.getOrDefault("prefix", "")))
                .limit(most + 1L)
                .toList();
        Document page = new Document();
        if (!names.isEmpty()) {
            page.append("items", names.stream().limit(most).map(this::describe).toList());
        }
        return Reply.json(200, names.size() > most ? page.append("nextPageToken", names.getLast()) : page);
    }

    private Document describe(String name) {
        return new Document("name", name)
                .append("size", Integer.toString(objects.get(name).length))
                .append("timeCreated", changed.get(name).toString());
    }

    private boolean hasJustChanged(String name) {
        return changed.getOrDefault(name, Instant.EPOCH).plusSeconds(1).isAfter(Instant.now());
    }

    private static Reply tooSoon() {
        return Reply.error(429, "The object exceeded the rate limit for object mutation operations.");
    }
}
