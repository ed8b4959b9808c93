package cutline.store;

import java.net.URI;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** How the AWS SDK is set up. It leaves trying again to {@link StoreRetries}. */
final class S3Clients {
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
                .overrideConfiguration(calls -> calls.appId(HttpCalls.clientName())
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new HangUpAfterRefusal())
                        .addExecutionInterceptor(new WholeListings())
                        .apiCallAttemptTimeout(HttpCalls.WHOLE_READ_TIMEOUT));
        if (endpoint != null) {
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return builder.build();
    }
}
