package cutline.store;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import cutline.base.NewerRelease;
import cutline.base.OldWording;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a store is. It holds no secret.
 *
 * @param bucket empty unless it is on S3. A release that knows only S3 then sends no request, and keeps the address whole
 * @param prefix on S3 it has no slash at either end, and may be empty. Of another kind of store it is the whole URL
 * @param profile the AWS profile with which each host opens it; null for the host's usual settings
 * @param asOf the second at whose end a versioned bucket is read; null for the present
 * @param landmarks prefixes of keys that the store meant has, and that another at the same address lacks; null takes any store
 */
public record StoreAddress(
        String bucket,
        String prefix,
        @Nullable String endpoint,
        @Nullable String profile,
        @Nullable Instant asOf,
        @Nullable List<String> landmarks) {
    /** Typed as an endpoint, it means none. */
    public static final String AMAZON = "aws";

    private static final Pattern BUCKET = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");
    /** A signed URL's query, a connection string, or a web address with a login. */
    private static final Pattern CREDENTIALS = Pattern.compile("[?;].*=|(?i)^\\s*https?://[^/]*@");

    private static final Pattern LOOPBACK = Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?/*");

    public StoreAddress(String bucket, String prefix, @Nullable String endpoint) {
        this(bucket, prefix, endpoint, null, null, null);
    }

    /** Throws {@link IllegalArgumentException}, with a message for the person who typed it. */
    public static StoreAddress parse(String url, @Nullable String endpoint) {
        // It comes first, as the other messages quote what was typed.
        if (CREDENTIALS.matcher(url).find() || (endpoint != null && endpoint.contains("="))) {
            throw new IllegalArgumentException(
                    "a store's address and endpoint may hold no query or credentials. Put those in that cloud's variables.");
        }
        Scheme scheme = Scheme.of(url).orElseThrow(() -> notAnAddress(url));
        String path = url.strip().substring(scheme.toString().length());
        List<String> names = Splitter.on('/').omitEmptyStrings().splitToList(path);
        if (names.isEmpty()) {
            throw notAnAddress(url);
        }
        String server = endpoint == null || endpoint.isBlank() || Ascii.equalsIgnoreCase(endpoint.strip(), AMAZON)
                ? null
                : endpoint(endpoint, scheme);
        if (scheme == Scheme.FILE && (!path.startsWith("/") || server != null)) {
            throw new IllegalArgumentException("a folder has no host or endpoint, and its path starts at the root."
                    + " Write file:///FOLDER, with three slashes.");
        }
        if (scheme != Scheme.FILE && !BUCKET.matcher(names.getFirst()).matches()) {
            throw new IllegalArgumentException("the store address does not start with a bucket's name. Write "
                    + scheme.form() + "; a host goes in --endpoint, and credentials in that cloud's variables.");
        }
        if (names.contains(".") || names.contains("..")) {
            throw new IllegalArgumentException("the prefix in '" + url + "' may not have '.' or '..' as a folder.");
        }
        return scheme == Scheme.S3
                ? new StoreAddress(names.getFirst(), String.join("/", names.subList(1, names.size())), server)
                : new StoreAddress("", scheme + (scheme == Scheme.FILE ? "/" : "") + String.join("/", names), server);
    }

    private static IllegalArgumentException notAnAddress(String url) {
        return new IllegalArgumentException("'" + url + "' is not a store address. Write "
                + Stream.of(Scheme.values()).map(Scheme::form).collect(Collectors.joining(" or "))
                + ". A server of your own, such as 'cutline store serve', goes in --endpoint.");
    }

    private static String endpoint(String typed, Scheme scheme) {
        String text = typed.strip().toLowerCase(Locale.ROOT);
        if (text.contains("@")) {
            throw new IllegalArgumentException(
                    "the endpoint may not hold credentials. Put them in that cloud's variables.");
        }
        if (!text.contains("://")) {
            text = (LOOPBACK.matcher(text).matches() ? "http://" : "https://") + text;
        }
        text = CharMatcher.is('/').trimTrailingFrom(text);
        String advice = "'" + typed + "' is not an endpoint. Write http://HOST:PORT or https://HOST, with no path.";
        // Azure's emulator is named with its account.
        String account = scheme == Scheme.AZURE ? "(:\\d+/[a-z0-9]+)?" : "";
        try {
            URI uri = new URI(text);
            if (uri.getHost() == null
                    || !text.matches("https?://[^/?#]+" + account)
                    || uri.getPort() > Character.MAX_VALUE) {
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
        return new StoreAddress(bucket, prefix, endpoint, name, asOf, landmarks);
    }

    public StoreAddress withAsOf(@Nullable Instant second) {
        return new StoreAddress(bucket, prefix, endpoint, profile, second, landmarks);
    }

    public StoreAddress withLandmarks(@Nullable List<String> prefixes) {
        return new StoreAddress(bucket, prefix, endpoint, profile, asOf, prefixes);
    }

    /** Another endpoint alone is taken to be the same store at a new address. */
    public boolean isSameFolder(StoreAddress other) {
        return bucket.equals(other.bucket) && prefix.equals(other.prefix);
    }

    public Scheme scheme() {
        return bucket.isEmpty()
                ? Scheme.of(prefix)
                        .orElseThrow(() -> new NewerRelease("the address " + prefix, "an unknown kind of store"))
                : Scheme.S3;
    }

    /** The endpoint to use with {@code url} if none is typed. A forgotten one must not send data and credentials to a cloud. */
    public @Nullable String endpointFor(String url) {
        return Scheme.of(url).equals(Scheme.of(toString())) ? endpoint : null;
    }

    /** Of a {@code file://} address. */
    Path folder() {
        return Path.of(path());
    }

    /** The bucket of any cloud. */
    String container() {
        return path().split("/", 2)[0];
    }

    /** What every key of the store starts with, in its bucket. */
    String root() {
        String path = path() + "/";
        return path.substring(path.indexOf('/') + 1);
    }

    private String path() {
        return toString().substring(scheme().toString().length());
    }

    /** The address with its endpoint, for messages. */
    public String describe() {
        return this + (endpoint == null ? "" : " at " + endpoint) + (asOf == null ? "" : " as of " + asOf);
    }

    StoreUnavailable.FailedCall cannot(String action, String cause) {
        return new StoreUnavailable.FailedCall("cannot " + action + OldWording.blaming(describe()) + cause);
    }

    @Override
    public String toString() {
        return bucket.isEmpty() ? prefix : Scheme.S3 + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
    }
}
