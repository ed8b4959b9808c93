package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class SpreadAddressesTest {
    private static final String NAME = "127.0.0.1";

    @Test
    void newConnectionsGoToEveryAddressOfAName() throws IOException {
        List<InetAddress> addresses = addresses("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4");
        Set<InetAddress> asked = ConcurrentHashMap.newKeySet();
        List<HttpServer> servers = new ArrayList<>();
        try (SdkHttpClient client =
                AwsConnections.withoutTls().dnsResolver(spreading(addresses)).build()) {
            int port = 0;
            for (InetAddress address : addresses) {
                HttpServer server = HttpServer.create(new InetSocketAddress(address, port), 0, "/", exchange -> {
                    asked.add(address);
                    exchange.getResponseHeaders().add("Connection", "close");
                    exchange.sendResponseHeaders(204, -1);
                    exchange.close();
                });
                servers.add(server);
                server.start();
                port = server.getAddress().getPort();
            }
            SdkHttpRequest request = SdkHttpRequest.builder()
                    .method(SdkHttpMethod.GET)
                    .uri(URI.create("http://" + NAME + ":" + port + "/"))
                    .build();

            for (int call = 0; call < 100; call++) {
                client.prepareRequest(
                                HttpExecuteRequest.builder().request(request).build())
                        .call();
            }
        } finally {
            servers.forEach(server -> server.stop(0));
        }

        assertThat(asked).containsExactlyInAnyOrderElementsOf(addresses);
    }

    @Test
    void theOtherFamilyStaysLast() throws IOException {
        List<InetAddress> addresses = addresses("127.0.0.1", "::1", "127.0.0.2");

        for (int call = 0; call < 50; call++) {
            assertThat(spreading(addresses).resolve(NAME)).hasSize(3).endsWith(addresses.get(1));
        }
    }

    private static SpreadAddresses spreading(List<InetAddress> addresses) {
        InMemoryDnsResolver names = new InMemoryDnsResolver();
        names.add(NAME, addresses.toArray(InetAddress[]::new));
        return new SpreadAddresses(names);
    }

    private static List<InetAddress> addresses(String... literals) {
        return Stream.of(literals).map(InetAddresses::forString).toList();
    }
}
