package cutline.store;

import com.google.api.client.http.HttpRequestInitializer;
import com.google.api.client.http.apache.v5.Apache5HttpTransport;
import com.google.api.client.json.gson.GsonFactory;
import com.google.api.services.storage.Storage;
import com.google.api.services.storage.StorageScopes;
import com.google.auth.http.HttpCredentialsAdapter;
import com.google.auth.oauth2.GoogleCredentials;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.util.TimeValue;

/** How Google's client for its JSON API is set up. This sends no request. */
record GoogleClients(Function<String, Optional<String>> variables) {
    static final String ACCESS_TOKEN = "CLOUDSDK_AUTH_ACCESS_TOKEN";

    private static final String CREDENTIALS_FILE = "GOOGLE_APPLICATION_CREDENTIALS";
    private static final int CONNECTIONS = 512;

    Storage create(StoreAddress address) {
        ProxyRoutes proxies = new ProxyRoutes(variables);
        Apache5HttpTransport transport = new Apache5HttpTransport(HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setMaxConnPerRoute(CONNECTIONS)
                        .setMaxConnTotal(CONNECTIONS)
                        .setDnsResolver(SpreadAddresses.OF_SYSTEM)
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setTimeToLive(TimeValue.of(SpreadAddresses.CONNECTION_LIFETIME))
                                .build())
                        .build())
                .setRoutePlanner(proxies)
                .setDefaultCredentialsProvider(proxies)
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .build());
        Supplier<HttpRequestInitializer> login = Suppliers.memoize(() -> login(address));
        Storage.Builder builder = new Storage.Builder(transport, GsonFactory.getDefaultInstance(), request -> {
                    try {
                        login.get().initialize(request.setReadTimeout((int) HttpCalls.SILENCE.toMillis()));
                    } catch (IOException e) {
                        throw noCredentials(address, e);
                    }
                })
                .setApplicationName("app/" + HttpCalls.clientName());
        Optional.ofNullable(address.endpoint()).ifPresent(builder::setRootUrl);
        return builder.build();
    }

    private HttpRequestInitializer login(StoreAddress address) {
        Optional<String> token = variables.apply(ACCESS_TOKEN);
        if (token.isPresent()) {
            return request -> request.getHeaders().setAuthorization("Bearer " + token.get());
        }
        boolean isGoogles = address.endpoint() == null
                || String.valueOf(URI.create(address.endpoint()).getHost()).endsWith(".googleapis.com");
        if (!isGoogles && variables.apply(CREDENTIALS_FILE).isEmpty()) {
            // An emulator needs none. Nobody asked for the host's identity, so its token goes to no other server.
            return _ -> {};
        }
        try {
            return new HttpCredentialsAdapter(
                    GoogleCredentials.getApplicationDefault().createScoped(StorageScopes.DEVSTORAGE_READ_WRITE));
        } catch (IOException e) {
            throw noCredentials(address, e);
        }
    }

    private static StoreUnavailable noCredentials(StoreAddress address, IOException e) {
        return new StoreUnavailable(
                StoreUnavailable.Kind.PASSING,
                address.cannot(
                        "use any object",
                        "there are no credentials (" + ClientError.reason(e) + "). Check " + CREDENTIALS_FILE + "."),
                new ClientError(e));
    }
}
