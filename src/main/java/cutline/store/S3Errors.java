package cutline.store;

import com.google.common.base.Throwables;
import cutline.base.Parallel;
import cutline.store.StoreUnavailable.Kind;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Sorts the SDK's errors by kind, and puts them into words that an operator can act on. */
final class S3Errors {
    /** 409 says that another call on the key interfered, not that the key exists. */
    private static final Set<Integer> PASSING_STATUSES = Set.of(409, 500, 502, 504);

    /** A server may echo a header, so its sentence is repeated only if no token or URL could be in it. */
    private static final Pattern PLAIN_WORDS = Pattern.compile("([A-Za-z][a-z]{0,14}[.,:]?( |$)){1,40}");

    private S3Errors() {}

    static RuntimeException explain(StoreAddress address, String action, RuntimeException e) {
        return explain(address, action, e, kindOf(e));
    }

    static RuntimeException explain(StoreAddress address, String action, RuntimeException e, Kind kind) {
        if (e instanceof AbortedException) {
            return Parallel.cancelled();
        }
        String cause = e instanceof S3Exception answer ? answered(address, answer) : unanswered(e);
        return new StoreUnavailable(kind, address.cannot(action, cause), new ClientError(e));
    }

    private static Kind kindOf(RuntimeException e) {
        if (!(e instanceof S3Exception answer)) {
            return e instanceof StoreCredentials.Unavailable ? Kind.LASTING : Kind.PASSING;
        }
        // MinIO says SlowDownRead and SlowDownWrite, and Amazon passes on the refusals of its key service with a 400.
        if (HttpCalls.kindOf(answer.statusCode()) == Kind.THROTTLED
                || answer.isThrottlingException()
                || codeOf(answer).startsWith("SlowDown")
                || codeOf(answer).endsWith("ThrottlingException")) {
            return Kind.THROTTLED;
        }
        if (codeOf(answer).equals("NoSuchBucket")) {
            return Kind.NO_SUCH_BUCKET;
        }
        // After a clock's skew, the SDK signs by the store's time.
        return PASSING_STATUSES.contains(answer.statusCode())
                        || answer.isRetryableException()
                        || answer.isClockSkewException()
                ? Kind.PASSING
                : Kind.LASTING;
    }

    private static String codeOf(S3Exception e) {
        return Objects.requireNonNullElse(e.awsErrorDetails().errorCode(), "");
    }

    private static String answered(StoreAddress address, S3Exception e) {
        String code = codeOf(e);
        String said = Objects.requireNonNullElse(e.awsErrorDetails().errorMessage(), "");
        String advice = switch (code) {
            case "NoSuchBucket" ->
                "Create the bucket '" + address.bucket()
                        + "'. For 'cutline store serve', that is a folder in its --dir.";
            case "ExpiredToken", "InvalidToken", "TokenRefreshRequired" ->
                "Write new credentials in ~/.aws/credentials, or restart with a new AWS_SESSION_TOKEN and its keys.";
            case "InvalidAccessKeyId", "SignatureDoesNotMatch" ->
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
        return "the store answered " + (e.statusCode() + " " + code).strip()
                + (PLAIN_WORDS.matcher(said).matches() ? " (" + said + ")" : "") + ". " + advice;
    }

    private static String adviceFor(int status) {
        return switch (status) {
            case 401, 403 ->
                "The credentials must allow get, put, list and delete under this prefix. If the bucket's policy demands"
                        + " server-side encryption, set " + ServerEncryption.VARIABLE
                        + ". A KMS key needs kms:GenerateDataKey and kms:Decrypt.";
            case 407 -> "Put the proxy's USER:PASSWORD@ in HTTPS_PROXY or HTTP_PROXY.";
            case 507 -> "The store is full. Free some space, or shorten the retention.";
            case 429, 500, 502, 503, 504 ->
                "It is overloaded or failing; look at its own log, or its provider's status page.";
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
            return "TLS failed (" + ClientError.reason(e) + "). If the store has a private"
                    + " authority, set AWS_CA_BUNDLE to its PEM file. If it speaks no TLS, write http:// in the endpoint.";
        }
        String reason = e instanceof ApiCallAttemptTimeoutException ? "timed out" : ClientError.reason(e);
        return HttpCalls.noAnswer(reason);
    }
}
