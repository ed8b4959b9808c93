package cutline.restore.preview;

import com.google.common.collect.Comparators;
import cutline.control.AgentInfo;
import cutline.control.Builders;
import cutline.control.Machines;
import cutline.hardware.Demand;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.hardware.PeerRates;
import cutline.hardware.StoreRates;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How long one shard's members take to be filled, by whichever of their processors, disks and links is the
 * slowest. Unlike the {@link Limit#ofRestore limit}, it counts all the work that Cutline does.
 *
 * @param parts into how many they {@linkplain Builders#parts divide} a build
 */
public record FillRates(List<Hardware> members, int parts) {
    private static final double CORE_SECONDS_A_BYTE = 9.2e-9;
    private static final double CORE_SECONDS_AN_ENTRY = 0.68e-6;
    /** With more, writing the files holds a build back. */
    private static final int MOST_USEFUL_CORES = 20;

    /** Of building alone, what each member of a group still does itself: it receives, writes, and merges each index. */
    private static final double UNDIVIDED_SHARE = 0.25;

    /** From docs/sizing.md: a member fetches 390 GB for 750 GB of documents, and writes 480 GB of files. */
    static final double USUAL_STORED_SHARE = 390.0 / 750;

    public static final double FILES_FOR_A_STORED_BYTE = 480.0 / 390;

    private static final long USUAL_DOCUMENT_BYTES = 1000;
    private static final int USUAL_INDEXES = 3;

    /** A group that could replace a member with bad files reads only some of them back before the switch. */
    private static final int MEMBERS_THAT_CAN_SPARE_ONE = 3;

    private static final double SAMPLED_READ_BACK = 1.0 / 16;

    /** The server writes a document to its journal and its oplog as well as to its table. */
    private static final int WRITES_OF_A_LOAD = 3;
    /** A member that reads less than this many times faster alone is held back by its own link. */
    private static final double GAIN_OF_READING_ALONE = 1.25;

    /** Of the shard that {@code agents} stand beside. */
    public static FillRates of(Machines machines, Collection<AgentInfo> agents) {
        return agents.isEmpty()
                ? new FillRates(List.of(Hardware.USUAL), 1)
                : new FillRates(
                        agents.stream().map(agent -> machines.at(agent.host())).toList(),
                        Builders.of(machines, agents).parts());
    }

    static Demand demand(long rawBytes, double storedShare) {
        double stored = storedShare * (double) rawBytes;
        return new Demand(rawBytes, Math.round(stored), Math.round(FILES_FOR_A_STORED_BYTE * stored));
    }

    static double coreSeconds(Amount amount, int indexes) {
        return CORE_SECONDS_A_BYTE * amount.bytes() + CORE_SECONDS_AN_ENTRY * amount.documents() * indexes;
    }

    /** For ordinary data that takes {@code fileBytes} on a member's disk. */
    public Limit ofUsualFiles(long fileBytes) {
        long raw = Math.round((double) fileBytes / FILES_FOR_A_STORED_BYTE / USUAL_STORED_SHARE);
        return ofFiles(
                coreSeconds(new Amount(raw / USUAL_DOCUMENT_BYTES, raw), USUAL_INDEXES),
                demand(raw, USUAL_STORED_SHARE));
    }

    /** The same with disks and a store that never hold the processors up. */
    public FillRates byProcessorsAlone() {
        return new FillRates(
                members.stream()
                        .map(member -> new Hardware(member.cores(), member.coreSpeed(), null, null))
                        .toList(),
                parts);
    }

    public FillRates dividedInto(int otherParts) {
        return new FillRates(members, otherParts);
    }

    FillRates unmeasured() {
        return new FillRates(
                members.stream()
                        .map(member -> Hardware.unmeasured(member.cores()))
                        .toList(),
                parts);
    }

    /** Until a majority has its files. */
    Limit ofFiles(double coreSeconds, Demand demand) {
        return Limit.ofMajority(members, member -> Optional.of(ofFiles(member, coreSeconds, demand)))
                .orElseThrow();
    }

    /** What the disks and the store alone need for a load. Empty if neither has been measured. */
    Optional<Limit> ofLoad(Demand demand) {
        return Limit.ofMajority(members, member -> {
            List<Limit> limits = new ArrayList<>();
            Optional.ofNullable(member.disk())
                    .ifPresent(disk ->
                            limits.add(Limit.ofDisk(WRITES_OF_A_LOAD * demand.fileBytes(), disk.bytesPerSecond())));
            Optional.ofNullable(member.store())
                    .ifPresent(_ -> limits.add(Limit.ofStore(demand.storedBytes(), linkBytesPerSecond())));
            return limits.isEmpty() ? Optional.empty() : Optional.of(Limit.longest(limits));
        });
    }

    /** A member builds a stretch itself whenever that is sooner. */
    private Limit ofFiles(Hardware member, double coreSeconds, Demand demand) {
        return Comparators.min(
                ofFiles(member, coreSeconds, demand, 1),
                ofFiles(member, coreSeconds, demand, parts),
                Comparator.comparingDouble(Limit::seconds));
    }

    private Limit ofFiles(Hardware member, double coreSeconds, Demand demand, int builders) {
        long fetched = demand.storedBytes() / builders;
        long pulled = demand.fileBytes() - demand.fileBytes() / builders;
        List<Limit> limits = new ArrayList<>();
        double cores = Math.min(member.cores(), MOST_USEFUL_CORES) * member.speed();
        StoreRates store = member.store();
        // It sends as much as it pulls.
        double moving = member.secondsOfTraffic(fetched, 2 * pulled);
        double building = coreSeconds * (UNDIVIDED_SHARE + (1 - UNDIVIDED_SHARE) / builders);
        limits.add(Limit.ofProcessors(building, moving * cores, cores, member.cores()));
        Optional.ofNullable(member.disk())
                .ifPresent(disk -> limits.add(
                        Limit.ofDisk(demand.fileBytes(), disk.bytesPerSecond()).times(costOfReadingBack(disk))));
        if (store != null) {
            limits.add(Limit.ofStore(fetched, bytesPerSecond(store)));
        }
        if (pulled > 0) {
            ofLink(member, fetched, pulled).ifPresent(limits::add);
        }
        return Limit.longest(limits);
    }

    /** Peers that have not been timed are taken to be as far away as the store. */
    private Optional<Limit> ofLink(Hardware member, long fetched, long pulled) {
        long fromStore = member.store() == null ? 0 : linkBytesPerSecond();
        PeerRates peers = member.peers();
        long fromPeers = peers == null ? fromStore : peers.bytesPerSecond();
        // Peers that are far slower than the store are behind a link of their own.
        boolean isOneLink = GAIN_OF_READING_ALONE * fromPeers >= fromStore;
        return fromPeers == 0
                ? Optional.empty()
                : Optional.of(Limit.ofLink(isOneLink ? fetched + pulled : pulled, fromPeers));
    }

    /** As a factor of the time for writing. */
    private double costOfReadingBack(DiskRates disk) {
        double share = members.size() < MEMBERS_THAT_CAN_SPARE_ONE ? 1 : SAMPLED_READ_BACK;
        return 1 + share * ((double) disk.bytesPerSecond() / disk.checkedBytesPerSecond() - 1);
    }

    private long bytesPerSecond(StoreRates store) {
        long link = linkBytesPerSecond();
        long share = store.shareBytesPerSecond();
        if (link < GAIN_OF_READING_ALONE * share) {
            return share;
        }
        long ofGroup = share * store.readers();
        return Math.clamp(ofGroup / members.size(), 1, link);
    }

    private long linkBytesPerSecond() {
        return members.stream()
                .flatMap(member -> Stream.ofNullable(member.store()))
                .mapToLong(StoreRates::bestBytesPerSecond)
                .max()
                .orElseThrow();
    }
}
