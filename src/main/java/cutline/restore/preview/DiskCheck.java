package cutline.restore.preview;

import cutline.base.Parallel;
import cutline.control.LiveAgents;
import cutline.restore.files.FilePlacement;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request.Method;
import cutline.restore.staging.ShardDisk;
import cutline.restore.staging.ShardDisk.Share;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one route asks of each shard's disks. Only the shards with the least to spare are sampled, as each checks its own later. */
final class DiskCheck {
    private static final int SHARDS_SAMPLED = 4;

    private final DesiredState desired;
    private final Sizes sizes;
    private final LiveAgents agents;
    private final FilePlacement placement;
    private final Map<String, Share> shares = new TreeMap<>();
    private final Map<String, Long> bytes = new HashMap<>();

    DiskCheck(DesiredState desired, Sizes sizes, LiveAgents agents, FilePlacement placement) {
        this.desired = desired;
        this.sizes = sizes;
        this.agents = agents;
        this.placement = placement;
    }

    void load(Planned collection) {
        placement.owners(collection).forEach(shard -> stage(collection, shard, true));
    }

    void stage(Planned collection, String shard, boolean loaded) {
        Share share = shareOf(shard);
        (loaded ? share.loaded() : share.written()).add(collection);
        desired.partsFor(collection, shard)
                .forEach(part -> bytes.merge(shard, sizes.of(part).bytes(), Long::sum));
    }

    void rewrite(String shard, long documentBytes) {
        Share share = shareOf(shard);
        shares.put(shard, new Share(shard, share.written(), share.loaded(), share.rewrittenBytes() + documentBytes));
        bytes.merge(shard, documentBytes, Long::sum);
    }

    /** Refuses if a member lacks the disk. */
    void require(Method method) {
        List<Share> tightest = shares.values().stream()
                .sorted(Comparator.comparingDouble(
                        share -> (double) roomFor(share).leastFreeBytes() / (1 + bytesOf(share))))
                .limit(SHARDS_SAMPLED)
                .toList();
        Parallel.forEach(SHARDS_SAMPLED, tightest, share -> roomFor(share).require(method));
    }

    /** On each member of the shard that gets the most. */
    long likelyBytes() {
        return shares.values().stream()
                .max(Comparator.comparingLong(this::bytesOf))
                .map(share -> roomFor(share).likelyBytes())
                .orElse(0L);
    }

    private Share shareOf(String shard) {
        return shares.computeIfAbsent(shard, _ -> new Share(shard, new ArrayList<>(), new ArrayList<>(), 0));
    }

    private long bytesOf(Share share) {
        return bytes.getOrDefault(share.shard(), 0L);
    }

    private ShardDisk roomFor(Share share) {
        return new ShardDisk(desired, agents, share);
    }
}
