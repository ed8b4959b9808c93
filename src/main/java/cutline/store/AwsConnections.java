package cutline.store;

import com.google.common.base.Throwables;
import cutline.base.Refused;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.TrustManager;
import nl.altindag.ssl.pem.util.PemUtils;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.http.SdkHttpService;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/** The HTTP client for a store. The SDK also makes one by this class's name, for its own calls to STS and SSO. */
public final class AwsConnections implements SdkHttpService {
    private static final int MAX_CONNECTIONS = 200;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

    /** With no region, those calls would ask the instance for one, and then pass over a configured endpoint. */
    static void useForCredentials() {
        System.setProperty(SdkSystemSetting.SYNC_HTTP_SERVICE_IMPL.property(), AwsConnections.class.getName());
        System.setProperty(
                SdkSystemSetting.AWS_REGION.property(),
                StoreProfile.read(null).region().id());
    }

    @Override
    public Apache5HttpClient.Builder createHttpClientBuilder() {
        return trusting(StoreProfile.read(null));
    }

    static Apache5HttpClient.Builder trusting(StoreProfile profile) {
        Apache5HttpClient.Builder http = builder();
        profile.certificateAuthorities()
                .map(AwsConnections::authorities)
                .ifPresent(trust -> http.tlsTrustManagersProvider(() -> trust));
        return http;
    }

    /** Reading the system's certificates is a good part of a short command's time. */
    static Apache5HttpClient.Builder withoutTls() {
        return builder().tlsTrustManagersProvider(() -> new TrustManager[0]);
    }

    private static Apache5HttpClient.Builder builder() {
        ProxyRoutes proxies = new ProxyRoutes(StoreProfile::variable);
        return Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTIONS)
                .connectionTimeout(CONNECT_TIMEOUT)
                .connectionAcquisitionTimeout(SILENCE_TIMEOUT)
                .socketTimeout(SILENCE_TIMEOUT)
                .dnsResolver(SpreadAddresses.OF_SYSTEM)
                .connectionTimeToLive(SpreadAddresses.CONNECTION_LIFETIME)
                .expectContinueEnabled(false)
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useEnvironmentVariableValues(false)
                        .useSystemPropertyValues(false)
                        .build())
                .httpRoutePlanner(proxies)
                .credentialsProvider(proxies);
    }

    private static TrustManager[] authorities(Path file) {
        try {
            return new TrustManager[] {PemUtils.loadTrustMaterial(file)};
        } catch (RuntimeException e) {
            throw new Refused("AWS_CA_BUNDLE, or ca_bundle in the AWS profile, names " + file
                    + ", which is not a readable PEM file of certificates: " + Throwables.getRootCause(e));
        }
    }
}
