package cutline.store;

import com.azure.core.http.HttpHeaderName;
import com.azure.core.http.HttpPipelineCallContext;
import com.azure.core.http.HttpResponse;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import com.azure.core.http.policy.HttpPipelineSyncPolicy;
import com.azure.core.util.ClientOptions;
import com.azure.identity.DefaultAzureCredentialBuilder;
import com.azure.storage.blob.BlobContainerClient;
import com.azure.storage.blob.BlobServiceClientBuilder;
import com.azure.storage.blob.BlobServiceVersion;
import com.azure.storage.common.StorageSharedKeyCredential;
import com.azure.storage.common.policy.RequestRetryOptions;
import com.azure.storage.common.policy.RetryPolicyType;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Function;
import org.apache.hc.core5.http.HttpHost;

/** How Microsoft's client is set up, from the variables that its {@code az} command reads. This sends no request. */
record AzureClients(Function<String, Optional<String>> variables) {
    static final String CONNECTION_STRING = "AZURE_STORAGE_CONNECTION_STRING";
    static final String ACCOUNT = "AZURE_STORAGE_ACCOUNT";
    static final String KEY = "AZURE_STORAGE_KEY";
    static final String SAS_TOKEN = "AZURE_STORAGE_SAS_TOKEN";

    private static final String AZURES_HOSTS = ".blob.core.windows.net";

    static {
        // The JDK would otherwise keep a proxy's password out of the request for a tunnel.
        System.getProperties().putIfAbsent("jdk.http.auth.tunneling.disabledSchemes", "");
    }

    BlobContainerClient container(StoreAddress address) {
        ProxyRoutes proxies = new ProxyRoutes(variables);
        BlobServiceClientBuilder builder = new BlobServiceClientBuilder()
                // The first that can start a listing at a key.
                .serviceVersion(BlobServiceVersion.V2026_02_06)
                .retryOptions(new RequestRetryOptions(RetryPolicyType.FIXED, 1, (Duration) null, null, null, null))
                .clientOptions(new ClientOptions().setApplicationId("app/" + HttpCalls.clientName()))
                .addPolicy(new WholeReplies())
                .addPolicy(new ProxyLogin(proxies))
                .httpClient(new JdkHttpClientBuilder(HttpClient.newBuilder().proxy(proxies.forJdk()))
                        // Listings wait on the SDK's own pool, and could leave no thread of it to read their replies.
                        .executor(Thread::startVirtualThread)
                        .readTimeout(HttpCalls.SILENCE)
                        .build());
        try {
            Optional<String> connection = variables.apply(CONNECTION_STRING);
            if (connection.isEmpty()) {
                logIn(builder, address);
            } else if (address.endpoint() == null) {
                builder.connectionString(connection.get());
            } else {
                String account =
                        builder.connectionString(connection.get()).buildClient().getAccountName();
                builder.endpoint(server(address, account).toString());
            }
            return builder.buildClient().getBlobContainerClient(address.container());
        } catch (IllegalArgumentException | IllegalStateException mayQuoteASecret) {
            throw unusable(
                    address,
                    "one of " + String.join(", ", CONNECTION_STRING, ACCOUNT, KEY, SAS_TOKEN)
                            + " is malformed. Copy it again from the storage account.");
        }
    }

    private void logIn(BlobServiceClientBuilder builder, StoreAddress address) {
        String account = variables.apply(ACCOUNT).orElseThrow(() -> noCredentials(address));
        URI server = server(address, account);
        builder.endpoint(server.toString());
        Optional<String> key = variables.apply(KEY);
        Optional<String> token = variables.apply(SAS_TOKEN);
        if (key.isPresent()) {
            byte[] _ = Base64.getDecoder().decode(key.get());
            builder.credential(new StorageSharedKeyCredential(account, key.get()));
        } else if (token.isPresent()) {
            URI _ = URI.create("?" + token.get());
            builder.sasToken(token.get());
        } else if (String.valueOf(server.getHost()).endsWith(AZURES_HOSTS)) {
            builder.credential(new DefaultAzureCredentialBuilder().build());
        } else {
            // Nobody asked for the host's identity, so its token goes to no other server.
            throw noCredentials(address);
        }
    }

    /** The client takes a server with a port for an emulator, which has the account in its path. */
    private static URI server(StoreAddress address, String account) {
        URI server = URI.create(address.endpoint() == null ? "https://" + account + AZURES_HOSTS : address.endpoint());
        return server.getPort() >= 0 && server.getPath().isEmpty() ? server.resolve("/" + account) : server;
    }

    private static StoreUnavailable noCredentials(StoreAddress address) {
        return unusable(
                address,
                "there are no credentials. Set " + ACCOUNT + " with " + KEY + " or " + SAS_TOKEN + ", or set "
                        + CONNECTION_STRING + ", for every agent and command.");
    }

    private static StoreUnavailable unusable(StoreAddress address, String cause) {
        return new StoreUnavailable(address.cannot("use any object", cause), null);
    }

    /** Without a length, a cut would pass for the end of an object or a listing. */
    private static final class WholeReplies extends HttpPipelineSyncPolicy {
        @Override
        protected HttpResponse afterReceivedResponse(HttpPipelineCallContext context, HttpResponse response) {
            HttpCalls.requireKnownEnd(
                    response.getStatusCode(), name -> response.getHeaderValue(HttpHeaderName.fromString(name)) != null);
            return response;
        }
    }

    /** The JDK's own way to log in would take over the store's refusals too. It sends this header to the proxy alone. */
    private static final class ProxyLogin extends HttpPipelineSyncPolicy {
        private final ProxyRoutes proxies;

        ProxyLogin(ProxyRoutes proxies) {
            this.proxies = proxies;
        }

        @Override
        protected void beforeSendingRequest(HttpPipelineCallContext context) {
            URL url = context.getHttpRequest().getUrl();
            proxies.proxyFor(new HttpHost(url.getProtocol(), url.getHost(), url.getPort()))
                    .map(URI::getUserInfo)
                    .map(login -> "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)))
                    .ifPresent(
                            header -> context.getHttpRequest().setHeader(HttpHeaderName.PROXY_AUTHORIZATION, header));
        }
    }
}
