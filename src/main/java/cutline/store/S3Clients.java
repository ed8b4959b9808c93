package cutline.store;

import com.google.common.base.Throwables;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** How the AWS SDK is set up. */
final class S3Clients {
    private static final int MAX_ATTEMPTS = 4;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    private S3Clients() {}

    static S3Client create(StoreAddress address, AwsCredentialsProvider credentials, StoreProfile profile) {
        String endpoint = address.endpoint();
        boolean plainHttp = endpoint != null && endpoint.startsWith("http://");
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(credentials)
                .region(profile.region())
                .putAuthScheme(new HeaderSigning())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .httpClientBuilder(plainHttp ? AwsConnections.withoutTls() : AwsConnections.trusting(profile))
                .overrideConfiguration(calls -> calls.appId(clientName())
                        .retryStrategy(retries())
                        .addExecutionInterceptor(new HangUpAfterRefusal())
                        .addExecutionInterceptor(new WholeListings())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT));
        if (endpoint != null) {
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return builder.build();
    }

    /** Goes in the User-Agent header, so that a store's access log tells processes apart. */
    private static String clientName() {
        return "cutline-" + ProcessHandle.current().pid();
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
