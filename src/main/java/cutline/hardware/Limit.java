package cutline.hardware;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.math.Quantiles;
import cutline.base.Units;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The least time that some hardware could need: each byte is fetched once, passes the two codecs once, and is written once
 * on each member. The processors also carry the traffic. A disk or a store that has not been measured sets no limit.
 *
 * @param bound the resource with its size, such as "a disk of 125 MB/s"
 */
public record Limit(double seconds, Resource resource, String bound) {
    /** Zstandard one way and Snappy the other, on a core of speed 1. See journal/measured-hardware.md. */
    private static final double CORE_SECONDS_A_BYTE = 3.8e-9;

    /** From this share of the processors' time on, the traffic is named. */
    private static final double NOTABLE_TRAFFIC = 0.2;

    private static final Ordering<Limit> BY_TIME = Ordering.from(Comparator.comparingDouble(Limit::seconds));

    public enum Resource {
        PROCESSOR,
        DISK,
        /** Or the way to it. */
        STORE,
        /** Into one member, from its peers and the store together. */
        LINK;

        public String label() {
            return Ascii.toLowerCase(name());
        }
    }

    /** One group's members, and what they must restore. */
    public record Part(List<Hardware> members, Demand demand) {}

    /**
     * Of groups that work side by side. They read one store, and among many probes of it some meet a bad moment. So no member is
     * taken to read it more slowly than the median of all.
     */
    public static Limit ofRestore(List<Part> groups) {
        List<StoreRates> rates = groups.stream()
                .flatMap(group -> group.members().stream())
                .flatMap(member -> Stream.ofNullable(member.store()))
                .toList();
        UnaryOperator<Hardware> raised = groups.size() < 2 || rates.isEmpty()
                ? UnaryOperator.identity()
                : withStoreOfAtLeast(Math.round(
                        Quantiles.median().compute(Lists.transform(rates, StoreRates::shareBytesPerSecond))));
        return longest(Lists.transform(
                groups, group -> ofRestore(group.members().stream().map(raised).toList(), group.demand())));
    }

    private static UnaryOperator<Hardware> withStoreOfAtLeast(long share) {
        return member -> {
            StoreRates own = member.store();
            return own == null
                    ? member
                    : member.withStore(new StoreRates(
                            Math.max(share, own.shareBytesPerSecond()),
                            own.readers(),
                            Math.max(share, own.bestBytesPerSecond()),
                            own.machineSecondsPerByte()));
        };
    }

    /** Until a majority of one group's {@code members} hold the data. They may divide the fetching and the codecs. */
    public static Limit ofRestore(List<Hardware> members, Demand demand) {
        List<Hardware> all = members.isEmpty() ? List.of(Hardware.USUAL) : members;
        List<Limit> limits = new ArrayList<>();
        limits.add(BY_TIME.min(ofBuilding(all, demand, all.size()), ofBuilding(all, demand, 1)));
        ofMajority(all, member -> ofFiles(member, demand)).ifPresent(limits::add);
        List<StoreRates> rates = all.stream()
                .flatMap(member -> Stream.ofNullable(member.store()))
                .toList();
        // Only one member is timed alone, and a group's links are taken to be alike.
        rates.stream()
                .map(StoreRates::bestBytesPerSecond)
                .max(Comparator.naturalOrder())
                .ifPresent(link -> limits.add(ofReceiving(demand.storedBytes(), link, rates, all)));
        return longest(limits);
    }

    /** Each member fetches and packs one of so many {@code parts}, pulls the others, and sends as much as it pulls. */
    private static Limit ofBuilding(List<Hardware> members, Demand demand, int parts) {
        long fetched = demand.storedBytes() / parts;
        long exchanged = 2 * (demand.storedBytes() - fetched);
        return ofProcessors(
                CORE_SECONDS_A_BYTE * demand.rawBytes() * members.size() / parts,
                members.stream()
                        .mapToDouble(member -> member.usualCores() * member.secondsOfTraffic(fetched, exchanged))
                        .sum(),
                members.stream().mapToDouble(Hardware::usualCores).sum(),
                members.stream().mapToInt(Hardware::cores).sum());
    }

    /** The group fetches each byte once, and each member receives them all, from the store or from its peers. */
    private static Limit ofReceiving(long bytes, long link, List<StoreRates> rates, List<Hardware> members) {
        long ofGroup = rates.stream()
                .mapToLong(each -> each.shareBytesPerSecond() * each.readers())
                .reduce(link, Math::max);
        long fromPeers = members.stream()
                .flatMap(member -> Stream.ofNullable(member.peers()))
                .map(PeerRates::bytesPerSecond)
                .reduce(0L, Math::max);
        if (fromPeers == 0) {
            return ofStore(bytes, link);
        }
        long ofMember = Math.max(link, fromPeers);
        return ofMember < ofGroup ? ofLink(bytes, ofMember) : ofStore(bytes, ofGroup);
    }

    /** For a full copy of one group, which {@code holder} makes alone. It is taken to send as fast as it fetches. */
    public static Limit ofBackup(Hardware holder, Demand demand) {
        List<Limit> limits = new ArrayList<>();
        limits.add(ofBuilding(List.of(holder), demand, 1));
        ofFiles(holder, demand).ifPresent(limits::add);
        Optional.ofNullable(holder.store())
                .ifPresent(rates -> limits.add(ofStore(demand.storedBytes(), rates.bestBytesPerSecond())));
        return longest(limits);
    }

    /** Groups work side by side. With none, it is no time at all. */
    public static Limit longest(Collection<Limit> limits) {
        return limits.isEmpty() ? new Limit(0, Resource.PROCESSOR, "the processors") : BY_TIME.max(limits);
    }

    /** The time of the last member that a majority needs. One for which {@code limit} is empty is taken to need none. */
    public static Optional<Limit> ofMajority(List<Hardware> members, Function<Hardware, Optional<Limit>> limit) {
        return members.stream()
                .flatMap(member -> limit.apply(member).stream())
                .sorted(BY_TIME.reverse())
                .skip((members.size() - 1) / 2)
                .findFirst();
    }

    /** {@code work} and {@code traffic} are in seconds of a core of speed 1. */
    public static Limit ofProcessors(double work, double traffic, double usualCores, int cores) {
        String also = traffic > NOTABLE_TRAFFIC * (work + traffic) ? " that the network's traffic also keeps busy" : "";
        return new Limit(
                (work + traffic) / usualCores, Resource.PROCESSOR, Units.count(cores, "processor core") + also);
    }

    public static Limit ofDisk(long bytes, long bytesPerSecond) {
        return new Limit(
                (double) bytes / bytesPerSecond, Resource.DISK, "a disk of " + Units.bytes(bytesPerSecond) + "/s");
    }

    public static Limit ofStore(long bytes, long bytesPerSecond) {
        return new Limit(
                (double) bytes / bytesPerSecond,
                Resource.STORE,
                "a way to the store of " + Units.bytes(bytesPerSecond) + "/s");
    }

    public static Limit ofLink(long bytes, long bytesPerSecond) {
        return new Limit(
                (double) bytes / bytesPerSecond,
                Resource.LINK,
                "a member's link of " + Units.bytes(bytesPerSecond) + "/s");
    }

    public Limit times(double factor) {
        return new Limit(seconds * factor, resource, bound);
    }

    private static Optional<Limit> ofFiles(Hardware member, Demand demand) {
        return Optional.ofNullable(member.disk()).map(disk -> ofDisk(demand.fileBytes(), disk.bytesPerSecond()));
    }
}
