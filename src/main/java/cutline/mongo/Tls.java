package cutline.mongo;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.mongodb.ConnectionString;
import com.mongodb.connection.SslSettings;
import cutline.base.Failure;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import nl.altindag.ssl.SSLFactory;
import nl.altindag.ssl.pem.util.PemUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The PEM files that a URI names, as mongosh and the MongoDB tools read them. The Java driver ignores these options. */
public final class Tls {
    private static final String AUTHORITY = "tlsCAFile";
    private static final String IDENTITY = "tlsCertificateKeyFile";
    private static final String PASSWORD = "tlsCertificateKeyFilePassword";

    /** Checking all the same is stricter than asked, so this one only earns a warning. */
    private static final String UNCHECKED = "tlsAllowInvalidCertificates";

    private static final List<String> ACCEPTED = List.of(
            "tls",
            "ssl",
            AUTHORITY,
            IDENTITY,
            PASSWORD,
            UNCHECKED,
            "tlsAllowInvalidHostnames",
            "sslInvalidHostNameAllowed");

    public static final String ADVICE = "It always checks certificates, and reads no revocation list. It takes tls, "
            + AUTHORITY + ", " + IDENTITY + ", " + PASSWORD + " and tlsAllowInvalidHostnames.";

    private final @Nullable SSLContext context;

    private Tls(@Nullable SSLContext context) {
        this.context = context;
    }

    /** Naming a file turns TLS on, unless the URI turns it off. Throws {@link Failure} if a file cannot be used. */
    public static Tls of(ConnectionString uri) {
        Map<String, String> options = options(uri);
        if (Boolean.parseBoolean(options.get(Ascii.toLowerCase(UNCHECKED)))) {
            LoggerFactory.getLogger(Tls.class).warn("{} has no effect: certificates are always checked", UNCHECKED);
        }
        String authority = options.get(Ascii.toLowerCase(AUTHORITY));
        String identity = options.get(Ascii.toLowerCase(IDENTITY));
        if ((authority == null && identity == null) || Boolean.FALSE.equals(uri.getSslEnabled())) {
            return new Tls(null);
        }
        return new Tls(Pem.context(authority, identity, options.getOrDefault(Ascii.toLowerCase(PASSWORD), "")));
    }

    /** A TLS option that would have no effect, or not the one that its name promises. */
    public static Optional<String> unsupportedOption(ConnectionString uri) {
        return options(uri).entrySet().stream()
                .filter(option ->
                        option.getKey().startsWith("tls") || option.getKey().startsWith("ssl"))
                .filter(option -> ACCEPTED.stream().noneMatch(name -> Ascii.equalsIgnoreCase(name, option.getKey())))
                .filter(option -> !option.equals(Map.entry("tlsinsecure", "false")))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Left to itself, the driver checks a certificate against whatever name reverse DNS gives for an address. */
    static List<InetAddress> resolveKeepingName(String host) throws UnknownHostException {
        List<InetAddress> addresses = new ArrayList<>();
        for (InetAddress address : InetAddress.getAllByName(host)) {
            addresses.add(InetAddress.getByAddress(host, address.getAddress()));
        }
        return addresses;
    }

    public void applyTo(SslSettings.Builder settings) {
        if (context != null) {
            settings.enabled(true).context(context);
        }
    }

    private static Map<String, String> options(ConnectionString uri) {
        String text = uri.getConnectionString();
        int query = text.indexOf('?');
        Map<String, String> options = new HashMap<>();
        for (String option : Splitter.on(CharMatcher.anyOf("&;")).split(query < 0 ? "" : text.substring(query + 1))) {
            List<String> sides = Splitter.on('=').limit(2).splitToList(option);
            // A plus sign in a path or a password is not a space.
            options.put(
                    Ascii.toLowerCase(sides.getFirst()),
                    URLDecoder.decode(sides.getLast().replace("+", "%2B"), StandardCharsets.UTF_8));
        }
        return options;
    }

    /** A class of its own, so that a process which uses no such file never loads the library. */
    private static final class Pem {
        static SSLContext context(@Nullable String authority, @Nullable String identity, String password) {
            SSLFactory.Builder factory = SSLFactory.builder();
            if (authority == null) {
                factory.withDefaultTrustMaterial();
            } else {
                factory.withTrustMaterial(Pem.<X509ExtendedTrustManager>load(
                        AUTHORITY, authority, "certificates", PemUtils::loadTrustMaterial));
            }
            if (identity != null) {
                String content = "a certificate and its key (an encrypted key needs the right " + PASSWORD + ")";
                factory.withIdentityMaterial(Pem.<X509ExtendedKeyManager>load(
                        IDENTITY,
                        identity,
                        content,
                        file -> PemUtils.loadIdentityMaterial(file, password.toCharArray())));
            }
            return factory.build().getSslContext();
        }

        private static <T> T load(String option, String name, String content, Function<Path, T> reader) {
            Path file = Path.of(name).toAbsolutePath();
            if (!Files.isReadable(file)) {
                throw new Failure(option + " names " + file + ", which is missing or may not be read by this user");
            }
            try {
                return reader.apply(file);
            } catch (RuntimeException e) {
                throw new Failure(
                        option + " names " + file + ", which should be a PEM file with " + content + ": "
                                + Throwables.getRootCause(e).getMessage(),
                        e);
            }
        }
    }
}
