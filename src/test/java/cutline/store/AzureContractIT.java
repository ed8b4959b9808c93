package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.azure.storage.blob.sas.BlobContainerSasPermission;
import com.azure.storage.blob.sas.BlobServiceSasSignatureValues;
import com.google.common.base.Throwables;
import com.sun.net.httpserver.HttpServer;
import cutline.kit.Lab;
import cutline.store.server.Fault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AzureContractIT extends CloudContract {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Azurite azurite;

    @BeforeAll
    static void start() {
        azurite = LAB.closing(new Azurite(LAB.newFolder()));
    }

    @Override
    StoreAddress bucket() {
        return StoreAddress.parse(Azurite.CONTAINER, azurite.endpoint() + "/" + Azurite.ACCOUNT);
    }

    @Override
    ObjectStore client(StoreAddress address) {
        return new AzureStore(address, Azurite.clients(Azurite.CREDENTIALS));
    }

    @Override
    Fault throttling() {
        return new Fault.Answer(503, "ServerBusy");
    }

    @Test
    void takesASharedAccessSignature() {
        String token = Azurite.clients(Azurite.CREDENTIALS)
                .container(bucket())
                .generateSas(new BlobServiceSasSignatureValues(
                        OffsetDateTime.now(ZoneOffset.UTC).plusHours(1), BlobContainerSasPermission.parse("rl")));
        ObjectStore reader = with(Map.of(AzureClients.ACCOUNT, Azurite.ACCOUNT, AzureClients.SAS_TOKEN, token));

        assertThat(reader.list("none/")).isEmpty();
        assertThatThrownBy(() -> reader.putIfAbsent("key", new byte[1]))
                .hasMessageContainingAll("403", "credentials")
                .hasMessageNotContaining("sig=");
    }

    @Test
    void theAddressesEndpointComesBeforeAConnectionStrings() {
        String text = "DefaultEndpointsProtocol=http;AccountName=%s;AccountKey=%s;BlobEndpoint=%s/%s"
                .formatted(Azurite.ACCOUNT, Azurite.KEY, proxy.endpoint(), Azurite.ACCOUNT);

        assertThat(with(Map.of(AzureClients.CONNECTION_STRING, text)).list("none/"))
                .isEmpty();
        assertThat(proxy.exchanges()).isEmpty();
    }

    @Test
    void malformedCredentialsAreNamedAndNotQuoted() {
        assertThatThrownBy(() -> with(Map.of(AzureClients.ACCOUNT, Azurite.ACCOUNT, AzureClients.KEY, "hunter2!"))
                        .list(""))
                .isInstanceOf(StoreUnavailable.class)
                .hasMessageContaining(AzureClients.KEY)
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"sv=2022-11-02&sig=hunter2\"", "sv=2022-11-02\\&sig=hunter2"})
    void aTokenThatFitsIntoNoUrlIsNotQuoted(String token) {
        Throwable thrown =
                catchThrowable(() -> with(Map.of(AzureClients.ACCOUNT, Azurite.ACCOUNT, AzureClients.SAS_TOKEN, token))
                        .list(""));

        assertThat(Throwables.getStackTraceAsString(thrown))
                .contains("is malformed")
                .doesNotContain("hunter2");
    }

    @Test
    void aTimeoutAtTheAccountsLimitIsThrottlingToo() {
        proxy.inject(_ -> true, new Fault.Answer(500, "OperationTimedOut"), StoreRetries.TRIES + 1);

        assertThat(store.putIfAbsent("key", new byte[1])).isTrue();
    }

    @Test
    void obeysTheProxyVariable() throws IOException {
        List<String> logins = new CopyOnWriteArrayList<>();
        HttpServer gate =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", call -> {
                    logins.add(call.getRequestHeaders().getFirst("Proxy-Authorization"));
                    call.sendResponseHeaders(403, -1);
                    call.close();
                });
        Map<String, String> variables = new HashMap<>(Azurite.CREDENTIALS);
        variables.put(
                "HTTP_PROXY", "http://ann:pw@127.0.0.1:" + gate.getAddress().getPort());
        gate.start();
        try {
            assertThatThrownBy(() -> with(variables).list("")).isInstanceOf(StoreUnavailable.class);
        } finally {
            gate.stop(0);
        }

        assertThat(logins).containsExactly("Basic YW5uOnB3");
    }

    private ObjectStore with(Map<String, String> variables) {
        return new AzureStore(bucket(), Azurite.clients(variables));
    }
}
