package cutline.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import cutline.store.ObjectStore.Listed;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Replies that Amazon documents and that no local server gives. The mock reads no request's body. */
class AmazonRepliesTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final S3Store store = new S3Store(
            new StoreAddress(
                    "backups", "", "http://127.0.0.1:" + server.getAddress().getPort()),
            StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")));
    private final List<String> requests = new CopyOnWriteArrayList<>();

    private record Reply(int status, String body) {}

    AmazonRepliesTest() throws IOException {}

    @AfterEach
    void stop() {
        store.close();
        server.stop(0);
    }

    @Test
    void aRuleThatArchivesOldVersionsIsNoticed() {
        answer(request ->
                request.contains("lifecycle") ? new Reply(200, """
                        <LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><NoncurrentVersionTransition>
                        <NoncurrentDays>1</NoncurrentDays><StorageClass>DEEP_ARCHIVE</StorageClass>
                        </NoncurrentVersionTransition></Rule></LifecycleConfiguration>""") : new Reply(200, "<VersioningConfiguration/>"));

        assertThat(store.survey().protection().archives()).isTrue();
    }

    @Test
    void anArchivedObjectIsNotBlamedOnTheCredentials() {
        answer(_ -> new Reply(403, "<Error><Code>InvalidObjectState</Code></Error>"));

        assertThatThrownBy(() -> store.get("run")).hasMessageContaining("is archived");
    }

    @Test
    void aLargeUploadThatIsRefusedAtItsHeadersIsNoOutage() {
        answer(request -> request.startsWith("PUT")
                ? new Reply(412, "<Error><Code>PreconditionFailed</Code></Error>")
                : new Reply(200, """
                        <ListBucketResult><IsTruncated>false</IsTruncated>
                        <Contents><Key>run</Key><Size>0</Size></Contents></ListBucketResult>"""));

        assertThat(store.putIfAbsent("run", new byte[32 << 20])).isFalse();
    }

    @Test
    void anEarlierStoreDoesNotPageThroughTheVersionsOfTrialWrites() {
        String date =
                "<LastModified>2027-01-01T00:00:00Z</LastModified><IsLatest>true</IsLatest><VersionId>1</VersionId>";
        answer(request -> new Reply(
                200, request.contains("probe/~") || requests.size() > 10 ? """
                        <ListVersionsResult><IsTruncated>false</IsTruncated>
                        <Version><Key>withdrawn/1</Key><Size>1</Size>%s</Version></ListVersionsResult>""".formatted(date) : """
                        <ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>probe/agents</NextKeyMarker>
                        <NextVersionIdMarker>1</NextVersionIdMarker>
                        <DeleteMarker><Key>probe/agents</Key>%s</DeleteMarker></ListVersionsResult>""".formatted(date)));

        List<Listed> next = new EarlierStore(store, Instant.parse("2027-01-02T00:00:00Z")).listAfter("", "owner/~", 1);

        assertThat(next).map(Listed::key).containsExactly("withdrawn/1");
        assertThat(requests).hasSize(2);
    }

    private void answer(Function<String, Reply> replies) {
        server.createContext("/", (HttpExchange exchange) -> {
            try (exchange) {
                String request = exchange.getRequestMethod() + " "
                        + exchange.getRequestURI().getQuery();
                requests.add(request);
                Reply reply = replies.apply(request);
                byte[] body = reply.body().getBytes(UTF_8);
                exchange.sendResponseHeaders(reply.status(), body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }
}
