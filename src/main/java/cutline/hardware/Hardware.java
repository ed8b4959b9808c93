package cutline.hardware;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One member's machine. What has not been measured is null.
 *
 * @param cores that its agent may use
 * @param coreSpeed of each while all are busy, where 1 is that of the machines in docs/performance.md
 */
public record Hardware(
        int cores,
        @Nullable Double coreSpeed,
        @Nullable DiskRates disk,
        @Nullable StoreRates store,
        @Nullable PeerRates peers) {
    public Hardware(int cores, @Nullable Double coreSpeed, @Nullable DiskRates disk, @Nullable StoreRates store) {
        this(cores, coreSpeed, disk, store, null);
    }

    /** For a member of which nothing is known. */
    public static final Hardware USUAL = unmeasured(8);

    public static Hardware unmeasured(int cores) {
        return new Hardware(cores, null, null, null);
    }

    /** How many of the usual cores it is worth. */
    public double usualCores() {
        return cores * speed();
    }

    public double speed() {
        return Objects.requireNonNullElse(coreSpeed, 1.0);
    }

    /**
     * For how long that traffic keeps the whole machine busy. A way that has not been measured is taken to cost as the other.
     *
     * @param peerBytes sent and received together
     */
    public double secondsOfTraffic(long storeBytes, long peerBytes) {
        double toPeers = peers == null ? 0 : peers.machineSecondsPerByte();
        double toStore = store == null ? toPeers : store.machineSecondsPerByte();
        return toStore * storeBytes + (peers == null ? toStore : toPeers) * peerBytes;
    }

    public boolean isMeasured(Limit.Resource resource) {
        return switch (resource) {
            case PROCESSOR -> coreSpeed != null;
            case DISK -> disk != null;
            case STORE -> store != null;
            case LINK -> peers != null;
        };
    }

    public Hardware withStore(@Nullable StoreRates other) {
        return new Hardware(cores, coreSpeed, disk, other, peers);
    }

    public Hardware receiving(@Nullable PeerRates fromPeers) {
        return new Hardware(cores, coreSpeed, disk, store, fromPeers);
    }

    /** With {@code other}'s figures where it has none of its own. */
    public Hardware orElse(Hardware other) {
        return new Hardware(
                cores,
                coreSpeed == null ? other.coreSpeed : coreSpeed,
                disk == null ? other.disk : disk,
                store == null ? other.store : store,
                peers == null ? other.peers : peers);
    }
}
