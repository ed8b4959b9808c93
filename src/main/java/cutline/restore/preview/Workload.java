package cutline.restore.preview;

import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.restore.rewind.RewindPlanner;
import cutline.restore.schema.IndexKind;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;

/** Adds up each shard's work. Shards work side by side, so the busiest one sets the time. */
final class Workload {
    // For one shard, fitted to the runs in docs/performance.md, and between them where they differ. The choice of route
    // depends only on the ratios.
    private static final double LOADED_BYTES_PER_SECOND = 85e6;
    private static final double REWRITTEN_BYTES_PER_SECOND = 22e6;
    private static final double WRITTEN_BYTES_PER_SECOND = 850e6;
    private static final double INDEXED_BYTES_PER_SECOND = 300e6;
    private static final double DECODED_BYTES_PER_SECOND = 300e6;
    /** Looking a document up decodes its whole block. */
    private static final long BLOCK_BYTES = 32 << 10;
    /** A document costs as much as this many more bytes of it would. */
    private static final long DOCUMENT_OVERHEAD_BYTES = 1000;

    // The config group has no part in an unsharded collection's staging or renaming.
    private static final double SECONDS_TO_STAGE_SHARDED = 0.15;
    private static final double SECONDS_TO_SWAP_SHARDED = 0.15;
    private static final double SECONDS_TO_STAGE = 0.02;
    private static final double SECONDS_TO_SWAP = 0.002;

    /** Each damaged collection takes a lookup and a transaction of its own. */
    private static final double SECONDS_TO_VISIT = 0.005;

    private static final double SECONDS_TO_START = 2;
    private static final double SECONDS_TO_BEGIN_STAGING = 0.3;
    private static final double SECONDS_TO_BLOCK_AND_PROVE = 1;
    private static final double SECONDS_TO_BEGIN_BUILDING = 3;
    private static final double SECONDS_TO_RESTART = 3;
    private static final int MILLIS_IN_SECOND = 1000;

    private final Map<String, Double> secondsBeside = new HashMap<>();
    private final Map<String, Double> secondsLive = new HashMap<>();
    private final Map<String, Double> secondsLookingUp = new HashMap<>();
    private final Map<String, Long> rewrittenDocuments = new HashMap<>();
    private final Map<String, Long> stagedBytes = new HashMap<>();
    private final Map<String, Long> rewrittenBytes = new HashMap<>();
    private double secondsStaging;
    private double secondsSwapping;

    void load(String shard, Amount amount) {
        secondsBeside.merge(shard, weight(amount) / LOADED_BYTES_PER_SECOND, Double::sum);
        stagedBytes.merge(shard, amount.bytes(), Long::sum);
    }

    void write(String shard, Amount amount, int serverBuiltIndexes) {
        double seconds =
                weight(amount) * (1 / WRITTEN_BYTES_PER_SECOND + serverBuiltIndexes / INDEXED_BYTES_PER_SECOND);
        secondsBeside.merge(shard, seconds, Double::sum);
        stagedBytes.merge(shard, amount.bytes(), Long::sum);
    }

    /** How much longer it takes to load these than to write them, given the amount of each shard. */
    static Duration costOfLoading(Collection<Amount> amounts) {
        return duration(heaviest(amounts) * (1 / LOADED_BYTES_PER_SECOND - 1 / WRITTEN_BYTES_PER_SECOND));
    }

    static Duration costOfServerBuilds(Collection<Amount> amounts, List<BsonDocument> indexes) {
        return duration(heaviest(amounts) * indexes.size() / INDEXED_BYTES_PER_SECOND
                + amounts.stream()
                        .mapToDouble(amount -> secondsOfCostly(amount, indexes))
                        .max()
                        .orElse(0));
    }

    private static double heaviest(Collection<Amount> amounts) {
        return amounts.stream().mapToLong(Workload::weight).max().orElse(0);
    }

    /** The rates of a load and of a server's build are those of ordinary indexes. This adds what other kinds cost. */
    void buildCostly(String shard, Amount amount, List<BsonDocument> indexes) {
        secondsBeside.merge(shard, secondsOfCostly(amount, indexes), Double::sum);
    }

    void writeIndex(String shard, Amount amount, BsonDocument index) {
        secondsBeside.merge(shard, IndexKind.of(index).secondsToWrite(amount.bytes()), Double::sum);
    }

    private static double secondsOfCostly(Amount amount, List<BsonDocument> indexes) {
        return indexes.stream()
                .map(IndexKind::of)
                .filter(kind -> kind != IndexKind.ORDINARY)
                .mapToDouble(kind -> kind.secondsFor(amount.bytes()))
                .sum();
    }

    /** What files cost on a shard whatever their size. */
    void restart(String shard, int inTurn) {
        secondsBeside.merge(shard, SECONDS_TO_BEGIN_BUILDING + inTurn * SECONDS_TO_RESTART, Double::sum);
    }

    void decode(String shard, long bytes) {
        secondsBeside.merge(shard, bytes / DECODED_BYTES_PER_SECOND, Double::sum);
    }

    void lookUp(String shard, long keys, Amount among) {
        secondsLookingUp.merge(
                shard, Math.min(keys * BLOCK_BYTES, among.bytes()) / DECODED_BYTES_PER_SECOND, Double::sum);
    }

    /** After every {@link #lookUp} and {@link #rewrite}. */
    void placeLookups(boolean wholeCluster) {
        secondsLookingUp.forEach((shard, seconds) -> {
            if (wholeCluster && rewrittenDocuments.getOrDefault(shard, 0L) >= RewindPlanner.MANY_KEYS) {
                secondsLive.merge(shard, seconds, Double::sum);
            } else {
                secondsBeside.merge(shard, seconds, Double::sum);
            }
        });
    }

    void rewrite(String shard, Amount amount) {
        if (amount.documents() > 0) {
            rewrittenDocuments.merge(shard, amount.documents(), Long::sum);
            rewrittenBytes.merge(shard, amount.bytes(), Long::sum);
            secondsLive.merge(shard, SECONDS_TO_VISIT + weight(amount) / REWRITTEN_BYTES_PER_SECOND, Double::sum);
        }
    }

    void buildInPlace(String shard, Duration price) {
        secondsLive.merge(shard, (double) price.toMillis() / MILLIS_IN_SECOND, Double::sum);
    }

    void stage(boolean sharded) {
        secondsStaging += sharded ? SECONDS_TO_STAGE_SHARDED : SECONDS_TO_STAGE;
        swap(sharded);
    }

    /** A rename or drop. */
    void swap(boolean sharded) {
        secondsSwapping += sharded ? SECONDS_TO_SWAP_SHARDED : SECONDS_TO_SWAP;
    }

    /** A shard's worker keeps the documents that it will put back in temporary files. Any of its agents may be that. */
    void requireTemporaryDisk(LiveAgents agents) {
        rewrittenBytes.forEach((shard, needed) -> agents
                .in(group -> group.shard().equals(shard))
                .all()
                .stream()
                .map(AgentInfo::abilities)
                .mapToLong(abilities -> abilities == null ? 0 : abilities.temporaryBytes())
                .map(free -> free == 0 ? Long.MAX_VALUE : free) // It has not measured that yet.
                .max()
                .ifPresent(free -> {
                    if (free < needed) {
                        throw new Refused("a rewind needs about " + Units.bytes(needed) + " of temporary disk on "
                                + shard + ", and no agent there has more than " + Units.bytes(free));
                    }
                }));
    }

    long stagedBytes(String shard) {
        return stagedBytes.getOrDefault(shard, 0L);
    }

    long diskBytes() {
        return stagedBytes.values().stream().max(Long::compare).orElse(0L);
    }

    /** While live data is changing. */
    Duration live() {
        return duration(SECONDS_TO_BLOCK_AND_PROVE + secondsSwapping + busiest(secondsLive));
    }

    Duration total() {
        double staging = secondsStaging == 0 ? 0 : SECONDS_TO_BEGIN_STAGING + secondsStaging;
        return live().plus(duration(SECONDS_TO_START + staging + busiest(secondsBeside)));
    }

    private static long weight(Amount amount) {
        return amount.bytes() + amount.documents() * DOCUMENT_OVERHEAD_BYTES;
    }

    private static double busiest(Map<String, Double> seconds) {
        return seconds.values().stream().max(Double::compare).orElse(0.0);
    }

    private static Duration duration(double seconds) {
        return Duration.ofMillis(Math.round(seconds * MILLIS_IN_SECOND));
    }
}
