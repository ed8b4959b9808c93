package cutline.sim;

import cutline.archive.Archive;
import cutline.chain.Chain;
import cutline.control.Lease;
import cutline.job.HeldLease;
import cutline.store.ObjectStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Promise 2. Once a takeover shows in the lease, the store takes nothing new from an earlier holder of that chain. */
final class OnlyTheCurrentHolder {
    private final World world;
    private final Map<String, Long> shownTokens = new HashMap<>();
    private final Map<String, byte[]> earlierContents = new HashMap<>();

    OnlyTheCurrentHolder(World world) {
        this.world = world;
    }

    void leaseWritten(Lease lease) {
        // A holder with nothing to copy seals nothing, and its backup names no chunk of that chain.
        if (lease.active() != null && lease.active().equals(lease.claimed()) && hasChain(lease)) {
            shownTokens.merge(folderOf(lease), lease.active().token(), Math::max);
        }
    }

    void created(String key, byte[] bytes, HeldLease writer) {
        byte[] earlier = earlierContents.put(key, bytes);
        if (writer == null || !key.startsWith(folderOf(writer.lease()) + "/")) {
            return;
        }
        boolean harmless = bytes.length == 0 || Arrays.equals(earlier, bytes) || isSealThatDisplacesNobody(key, writer);
        long shown = shownTokens.getOrDefault(folderOf(writer.lease()), 0L);
        Violation.unless(
                writer.token() >= shown || harmless,
                this,
                "the store took %s from token %d after token %d had taken over",
                key,
                writer.token(),
                shown);
    }

    /** One that landed where a link had been deleted, or that closes the chain of a backup that has ended. */
    private boolean isSealThatDisplacesNobody(String key, HeldLease writer) {
        String tail = world.store.list(folderOf(writer.lease()) + Chain.LINKS, 1).stream()
                .map(ObjectStore.Listed::key)
                .findFirst()
                .orElse("");
        return key.contains(Chain.LINKS)
                && Chain.isSeal(world.store, key)
                && (!key.equals(tail)
                        || world.archive.outcome(writer.lease().job()).isPresent());
    }

    private boolean hasChain(Lease lease) {
        return lease.isStanding() || lease.progress().note().equals("copying");
    }

    private String folderOf(Lease lease) {
        String group = lease.group().id();
        return switch (lease.job()) {
            case Lease.LOG -> world.archive.log(group).folder();
            case Lease.COMPACTION -> world.archive.layers(group).folder();
            default -> Archive.imageFolder(lease.job(), group);
        };
    }
}
