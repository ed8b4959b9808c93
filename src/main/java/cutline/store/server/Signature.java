package cutline.store.server;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** A request's checked SigV4 signature. The signatures of a chunked body follow on from it. */
final class Signature {
    static final String CONTENT_HASH = "x-amz-content-sha256";
    private static final Pattern AUTHORIZATION = Pattern.compile(
            "AWS4-HMAC-SHA256 Credential=([^,]+)/(\\d{8}/[^/,]*/s3/aws4_request), ?SignedHeaders=([^,]+), ?Signature=(\\w+)");
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX");
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);
    private static final Escaper QUERY = new PercentEscaper("-_.~", false);

    private final byte[] signingKey;
    private final String timeAndScope;
    private String previous = "";

    private Signature(String secret, String time, String scope) {
        byte[] key = ("AWS4" + secret).getBytes(StandardCharsets.UTF_8);
        for (String part : Splitter.on('/').split(scope)) {
            key = hmac(key, part).asBytes();
        }
        signingKey = key;
        timeAndScope = time + "\n" + scope;
    }

    static Signature check(S3Request request, AwsCredentials credentials) {
        Matcher authorization = AUTHORIZATION.matcher(request.header("authorization"));
        if (!authorization.matches()) {
            throw S3Error.forbidden("AccessDenied", "requests must carry a SigV4 Authorization header");
        }
        if (!authorization.group(1).equals(credentials.accessKeyId())) {
            throw S3Error.forbidden("InvalidAccessKeyId", "the access key is not this server's");
        }
        String time = request.header("x-amz-date");
        requireRecent(time);
        Signature signature = new Signature(credentials.secretAccessKey(), time, authorization.group(2));
        signature.require(
                "AWS4-HMAC-SHA256", sha256(canonical(request, authorization.group(3))), authorization.group(4));
        return signature;
    }

    void checkChunk(byte[] chunk, String claimed) {
        require(
                "AWS4-HMAC-SHA256-PAYLOAD",
                previous + "\n" + sha256("") + "\n" + Hashing.sha256().hashBytes(chunk),
                claimed);
    }

    private void require(String algorithm, String subject, String claimed) {
        // HashCode compares in constant time.
        if (!hmac(signingKey, algorithm + "\n" + timeAndScope + "\n" + subject).equals(HashCode.fromString(claimed))) {
            throw S3Error.forbidden(
                    "SignatureDoesNotMatch", "the request was not signed with this server's secret key");
        }
        previous = claimed;
    }

    private static void requireRecent(String time) {
        try {
            if (Duration.between(TIME.parse(time, Instant::from), Instant.now())
                            .abs()
                            .compareTo(MAX_SKEW)
                    > 0) {
                throw S3Error.forbidden("RequestTimeTooSkewed", "the request's time is too far from the server's");
            }
        } catch (DateTimeParseException e) {
            throw S3Error.forbidden("AccessDenied", "the x-amz-date header is missing or malformed");
        }
    }

    private static String canonical(S3Request request, String signedHeaders) {
        String query = request.query().entrySet().stream()
                .map(parameter -> QUERY.escape(parameter.getKey()) + "=" + QUERY.escape(parameter.getValue()))
                .collect(Collectors.joining("&"));
        String headers = Splitter.on(';')
                .splitToStream(signedHeaders)
                .map(name -> name + ":" + CharMatcher.is(' ').trimAndCollapseFrom(request.header(name), ' ') + "\n")
                .collect(Collectors.joining());
        return String.join(
                "\n",
                request.http().getMethod(),
                request.http().getHttpURI().getPath(),
                query,
                headers,
                signedHeaders,
                request.header(CONTENT_HASH));
    }

    private static HashCode hmac(byte[] key, String text) {
        return Hashing.hmacSha256(key).hashString(text, StandardCharsets.UTF_8);
    }

    private static String sha256(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
