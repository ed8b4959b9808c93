package cutline.store;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a store is. It holds no secret.
 *
 * @param prefix has no slash at either end, and may be empty
 * @param profile the AWS profile with which each host opens it; null for the host's usual settings
 * @param asOf the second at whose end a versioned bucket is read; null for the present
 */
public record StoreAddress(
        String bucket,
        String prefix,
        @Nullable String endpoint,
        @Nullable String profile,
        @Nullable Instant asOf) {
    /** Typed as an endpoint, it means none. */
    public static final String AMAZON = "aws";

    private static final Pattern URL = Pattern.compile("(?i:s3)://+([^/]+)(.*)");
    private static final Pattern BUCKET = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
    private static final Pattern LOOPBACK = Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?/*");

    public StoreAddress(String bucket, String prefix, @Nullable String endpoint) {
        this(bucket, prefix, endpoint, null, null);
    }

    /** Throws {@link IllegalArgumentException}, with a message for the person who typed it. */
    public static StoreAddress parse(String url, @Nullable String endpoint) {
        Matcher parts = URL.matcher(url.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "'" + url + "' is not a store address. Write s3://BUCKET/PREFIX, and"
                            + " give a server other than Amazon's with --endpoint. To use a folder, run 'cutline store serve'.");
        }
        String bucket = parts.group(1);
        if (!BUCKET.matcher(bucket).matches()) {
            throw new IllegalArgumentException("the store address does not start with a bucket's name. Write"
                    + " s3://BUCKET/PREFIX; a host goes in --endpoint, and credentials in the AWS variables.");
        }
        List<String> folders = Splitter.on('/').omitEmptyStrings().splitToList(parts.group(2));
        if (folders.contains(".") || folders.contains("..")) {
            throw new IllegalArgumentException("the prefix in '" + url + "' may not have '.' or '..' as a folder.");
        }
        boolean amazon = endpoint == null || endpoint.isBlank() || Ascii.equalsIgnoreCase(endpoint.strip(), AMAZON);
        return new StoreAddress(
                bucket, String.join("/", folders), amazon ? null : endpoint(Objects.requireNonNull(endpoint)));
    }

    private static String endpoint(String typed) {
        String text = typed.strip().toLowerCase(Locale.ROOT);
        if (text.contains("@")) {
            throw new IllegalArgumentException("the endpoint may not hold credentials. Put them in the AWS variables.");
        }
        if (!text.contains("://")) {
            text = (LOOPBACK.matcher(text).matches() ? "http://" : "https://") + text;
        }
        text = CharMatcher.is('/').trimTrailingFrom(text);
        String advice = "'" + typed + "' is not an endpoint. Write http://HOST:PORT or https://HOST, with no path.";
        try {
            URI uri = new URI(text);
            if (uri.getHost() == null || !text.matches("https?://[^/?#]+") || uri.getPort() > Character.MAX_VALUE) {
                throw new IllegalArgumentException(advice);
            }
            return text;
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(advice, e);
        }
    }

    static boolean isAmazons(URI server) {
        return String.valueOf(server.getHost()).endsWith(".amazonaws.com");
    }

    public StoreAddress withProfile(@Nullable String name) {
        return new StoreAddress(bucket, prefix, endpoint, name, asOf);
    }

    public StoreAddress withAsOf(@Nullable Instant second) {
        return new StoreAddress(bucket, prefix, endpoint, profile, second);
    }

    /** Another endpoint alone is taken to be the same store at a new address. */
    public boolean isSameFolder(StoreAddress other) {
        return bucket.equals(other.bucket) && prefix.equals(other.prefix);
    }

    /** What every key of the store starts with. */
    String root() {
        return prefix.isEmpty() ? "" : prefix + "/";
    }

    /** The address with its endpoint, for messages. */
    public String describe() {
        return this + (endpoint == null ? "" : " at " + endpoint) + (asOf == null ? "" : " as of " + asOf);
    }

    /** The message for a call to this store that failed. */
    String cannot(String action, String cause) {
        return "cannot " + action + blame() + cause;
    }

    /** Whether {@code reason}, which may have come from another agent, quotes a failed call to this store. */
    public boolean isBlamedIn(String reason) {
        return reason.contains(blame());
    }

    private String blame() {
        return " in " + describe() + ": ";
    }

    @Override
    public String toString() {
        return "s3://" + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
    }
}
