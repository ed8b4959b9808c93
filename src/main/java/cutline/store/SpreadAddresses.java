package cutline.store;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;

/**
 * Gives each new connection a store's addresses in another order. The client takes the first that answers, so one slow front
 * end would otherwise serve all of a member's requests, the hedged ones too.
 */
record SpreadAddresses(DnsResolver names) implements DnsResolver {
    static final SpreadAddresses OF_SYSTEM = new SpreadAddresses(SystemDefaultDnsResolver.INSTANCE);

    /** After this a connection is not used again, so that the pool follows the store's addresses as they change. */
    static final Duration CONNECTION_LIFETIME = Duration.ofMinutes(1);

    /** The family that the system puts first stays first, as the other may have no route. */
    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
        List<InetAddress> addresses = new ArrayList<>(Arrays.asList(names.resolve(host)));
        int preferredLength = addresses.getFirst().getAddress().length;
        Collections.shuffle(addresses);
        addresses.sort(Comparator.comparing(address -> address.getAddress().length != preferredLength));
        return addresses.toArray(InetAddress[]::new);
    }

    @Override
    public String resolveCanonicalHostname(String host) throws UnknownHostException {
        return names.resolveCanonicalHostname(host);
    }
}
