package cutline.store;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import cutline.base.Refused;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.hc.client5.http.auth.AuthScope;
import org.apache.hc.client5.http.auth.Credentials;
import org.apache.hc.client5.http.auth.CredentialsProvider;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.impl.DefaultSchemePortResolver;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;

/**
 * Follows HTTPS_PROXY, HTTP_PROXY and NO_PROXY as AWS's command does. The SDK reads one variable whatever a request's
 * scheme, and takes no domain or network in NO_PROXY.
 */
final class ProxyRoutes extends DefaultRoutePlanner implements CredentialsProvider {
    private static final List<String> SCHEMES = List.of("https", "http");

    private final Function<String, Optional<String>> variables;

    ProxyRoutes(Function<String, Optional<String>> variables) {
        super(null);
        this.variables = variables;
    }

    @Override
    protected @Nullable HttpHost determineProxy(HttpHost target, @Nullable HttpContext context) {
        return proxyFor(target).map(HttpHost::create).orElse(null);
    }

    /** The same routes for the JDK's client. */
    ProxySelector forJdk() {
        return new ProxySelector() {
            @Override
            public List<Proxy> select(URI target) {
                return List.of(proxyFor(HttpHost.create(target))
                        .map(proxy -> new Proxy(
                                Proxy.Type.HTTP,
                                InetSocketAddress.createUnresolved(
                                        proxy.getHost(),
                                        DefaultSchemePortResolver.INSTANCE.resolve(HttpHost.create(proxy)))))
                        .orElse(Proxy.NO_PROXY));
            }

            @Override
            public void connectFailed(URI target, SocketAddress proxy, IOException e) {
                // There is no other route to try.
            }
        };
    }

    Optional<URI> proxyFor(HttpHost target) {
        boolean direct = Splitter.on(CharMatcher.anyOf(", "))
                .omitEmptyStrings()
                .splitToStream(Ascii.toLowerCase(variable("no_proxy").orElse("")))
                .anyMatch(entry -> covers(entry, target));
        return direct ? Optional.empty() : proxyFor(target.getSchemeName());
    }

    /** Only for a proxy, and never for a server that asks. */
    @Override
    public @Nullable Credentials getCredentials(AuthScope asker, @Nullable HttpContext context) {
        return SCHEMES.stream()
                .flatMap(scheme -> proxyFor(scheme).stream())
                .filter(proxy -> proxy.getUserInfo() != null
                        && Ascii.equalsIgnoreCase(proxy.getHost(), asker.getHost())
                        && (proxy.getPort() < 0 || proxy.getPort() == asker.getPort()))
                .map(proxy -> Splitter.on(':').limit(2).splitToList(proxy.getUserInfo()))
                .map(login -> new UsernamePasswordCredentials(
                        login.getFirst(), (login.size() > 1 ? login.getLast() : "").toCharArray()))
                .findFirst()
                .orElse(null);
    }

    private Optional<URI> proxyFor(String scheme) {
        String name = scheme + "_proxy";
        return variable(name).map(text -> {
            try {
                return new URI(text.contains("://") ? text : "http://" + text).parseServerAuthority();
            } catch (URISyntaxException wrong) {
                // The value may hold a password.
                throw new Refused(Ascii.toUpperCase(name) + " is not an address like http://HOST:PORT."
                        + " Percent-encode any user name and password in it.");
            }
        });
    }

    private Optional<String> variable(String lowerCase) {
        return variables.apply(lowerCase).or(() -> variables.apply(Ascii.toUpperCase(lowerCase)));
    }

    private static boolean covers(String entry, HttpHost target) {
        String host = Ascii.toLowerCase(CharMatcher.anyOf("[]").trimFrom(target.getHostName()));
        if (entry.contains("/")) {
            return isInNetwork(host, entry);
        }
        String domain = "." + CharMatcher.anyOf("*.").trimLeadingFrom(entry);
        return entry.equals("*")
                || ("." + host).endsWith(domain)
                || ("." + host + ":" + target.getPort()).endsWith(domain);
    }

    private static boolean isInNetwork(String host, String network) {
        String first = network.substring(0, network.indexOf('/'));
        Integer bits = Ints.tryParse(network.substring(first.length() + 1));
        if (bits == null || !InetAddresses.isInetAddress(host) || !InetAddresses.isInetAddress(first)) {
            return false;
        }
        byte[] address = InetAddresses.forString(host).getAddress();
        byte[] start = InetAddresses.forString(first).getAddress();
        return address.length == start.length
                && new BigInteger(1, address).xor(new BigInteger(1, start)).bitLength()
                        <= address.length * Byte.SIZE - bits;
    }
}
