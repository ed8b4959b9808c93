package cutline.store;

import com.google.common.base.Throwables;
import cutline.base.Parallel;
import java.util.Objects;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Puts the SDK's errors into words that an operator can act on. */
final class S3Errors {
    private S3Errors() {}

    static RuntimeException explain(StoreAddress address, String action, RuntimeException e) {
        if (e instanceof AbortedException) {
            return Parallel.cancelled();
        }
        String cause = e instanceof S3Exception answer ? answered(address, answer) : unanswered(e);
        return new StoreUnavailable("cannot " + action + " in " + address.describe() + ": " + cause, e);
    }

    private static String answered(StoreAddress address, S3Exception e) {
        String code = Objects.requireNonNullElse(e.awsErrorDetails().errorCode(), "");
        String said = Objects.requireNonNullElse(e.awsErrorDetails().errorMessage(), "no reason given");
        String advice = switch (code) {
            case "NoSuchBucket" ->
                "Create the bucket '" + address.bucket()
                        + "'. For 'cutline store serve', that is a folder in its --dir.";
            case "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken" ->
                "Check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials.";
            case "PermanentRedirect", "AuthorizationHeaderMalformed" ->
                "Set AWS_REGION to "
                        + e.awsErrorDetails()
                                .sdkHttpResponse()
                                .firstMatchingHeader("x-amz-bucket-region")
                                .orElse("the bucket's region")
                        + ".";
            case "InvalidObjectState" ->
                "The object is archived. Thaw it with 'aws s3api restore-object', and let no lifecycle rule archive this prefix.";
            case "RequestTimeTooSkewed" -> "Set this machine's clock.";
            default -> address.asOf() == null ? adviceFor(e.statusCode()) : adviceForVersions(e.statusCode());
        };
        return "the store answered " + (e.statusCode() + " " + code).strip() + " (" + said + "). " + advice;
    }

    private static String adviceFor(int status) {
        return switch (status) {
            case 401, 403 ->
                "The credentials must allow get, put, list and delete under this prefix. If the bucket's policy demands"
                        + " server-side encryption, set " + ServerEncryption.VARIABLE
                        + ". A KMS key needs kms:GenerateDataKey and kms:Decrypt.";
            case 407 -> "Put the proxy's USER:PASSWORD@ in HTTPS_PROXY or HTTP_PROXY.";
            case 507 -> "The store is full. Free some space, or shorten the retention.";
            case 429, 500, 502, 503, 504 -> "It is overloaded or failing; look at its own log.";
            default -> "Check that the endpoint is an S3 server with conditional writes.";
        };
    }

    private static String adviceForVersions(int status) {
        return switch (status) {
            case 401, 403 -> "For --as-of, the credentials must allow s3:ListBucketVersions and s3:GetObjectVersion.";
            case 501 -> "--as-of needs a bucket with versioning.";
            default -> adviceFor(status);
        };
    }

    private static String unanswered(RuntimeException e) {
        if (e instanceof StoreCredentials.Unavailable noCredentials) {
            return noCredentials.rawMessage();
        }
        if (Throwables.getCausalChain(e).stream().anyMatch(SSLException.class::isInstance)) {
            return "TLS failed (" + Throwables.getRootCause(e).getMessage() + "). If the store has a private"
                    + " authority, set AWS_CA_BUNDLE to its PEM file. If it speaks no TLS, write http:// in the endpoint.";
        }
        String reason = e instanceof ApiCallAttemptTimeoutException
                ? "timed out"
                : Throwables.getRootCause(e).getMessage();
        return "no answer (" + reason + "). Check that the store is running and that this machine can reach it.";
    }
}
