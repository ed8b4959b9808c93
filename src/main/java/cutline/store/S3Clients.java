package cutline.store;

import com.google.common.base.Throwables;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import javax.net.ssl.TrustManager;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** How the AWS SDK is set up. */
final class S3Clients {
    private static final int MAX_CONNECTIONS = 200;
    private static final int MAX_ATTEMPTS = 4;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    private S3Clients() {}

    /** Amazon's instance and container roles are asked for only when the store is Amazon's. */
    static AwsCredentialsProvider standardCredentials(StoreAddress address) {
        return address.endpoint() == null
                ? DefaultCredentialsProvider.builder().build()
                : AwsCredentialsProviderChain.of(
                        SystemPropertyCredentialsProvider.create(),
                        EnvironmentVariableCredentialsProvider.create(),
                        ProfileCredentialsProvider.create());
    }

    static S3Client create(StoreAddress address, AwsCredentialsProvider credentials) {
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(credentials)
                .region(region())
                .putAuthScheme(new HeaderSigning())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .httpClientBuilder(connections(address))
                .overrideConfiguration(calls -> calls.appId(clientName())
                        .retryStrategy(retries())
                        .addExecutionInterceptor(new HangUpAfterRefusal())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT));
        String endpoint = address.endpoint();
        if (endpoint != null) {
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return builder.build();
    }

    private static Apache5HttpClient.Builder connections(StoreAddress address) {
        Apache5HttpClient.Builder http = Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTIONS)
                .connectionTimeout(CONNECT_TIMEOUT)
                .connectionAcquisitionTimeout(SILENCE_TIMEOUT)
                .socketTimeout(SILENCE_TIMEOUT)
                .expectContinueEnabled(false);
        String endpoint = address.endpoint();
        boolean plainHttp = endpoint != null && endpoint.startsWith("http://");
        // Reading the system's certificates is a good part of a short command's time.
        return plainHttp ? http.tlsTrustManagersProvider(() -> new TrustManager[0]) : http;
    }

    /** Goes in the User-Agent header, so that a store's access log tells processes apart. */
    private static String clientName() {
        return "cutline-" + ProcessHandle.current().pid();
    }

    private static Region region() {
        return new AwsRegionProviderChain(
                        new SystemSettingsRegionProvider(), new AwsProfileRegionProvider(), () -> Region.US_EAST_1)
                .getRegion();
    }

    /** 409 says that another call on the key interfered, not that the key exists. A listing that is cut short is bad XML. */
    private static RetryStrategy retries() {
        return AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(MAX_ATTEMPTS)
                .circuitBreakerEnabled(false)
                .retryOnException(
                        e -> e instanceof S3Exception s3 && s3.statusCode() == HttpURLConnection.HTTP_CONFLICT)
                .retryOnException(
                        e -> Throwables.getCausalChain(e).stream().anyMatch(XMLStreamException.class::isInstance))
                .build();
    }
}
