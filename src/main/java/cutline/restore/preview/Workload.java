package cutline.restore.preview;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.math.Quantiles;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.LiveAgents;
import cutline.hardware.Demand;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.job.Measuring;
import cutline.restore.preview.Timing.Work;
import cutline.restore.protocol.Swap;
import cutline.restore.rewind.RewindPlanner;
import cutline.restore.schema.IndexKind;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/** Adds up each shard's work. Shards work side by side, so the busiest one sets the time. */
final class Workload {
    // For one shard, fitted to the runs in docs/performance.md, and between them where they differ. See
    // journal/forecast.md.
    private static final double LOADED_BYTES_PER_SECOND = 85e6;
    private static final double REWRITTEN_BYTES_PER_SECOND = 25e6;
    private static final double INDEXED_BYTES_PER_SECOND = 300e6;
    private static final double DECODED_BYTES_PER_SECOND = 300e6;

    /** The rate of a load is for so many indexes, that of {@code _id} among them. */
    private static final int INDEXES_IN_A_LOAD = 3;

    private static final double SECONDS_A_FURTHER_ENTRY = 1.5e-6;

    private static final int CORES_OF_A_KINDS_PRICE = 16;

    /** The other figures are for up to this many shards. */
    private static final int FEW_SHARDS = 2;
    /** How much later the last of many like shards ends, for each factor of e in their number. */
    private static final double STRAGGLING = 0.17;

    private static final double SECONDS_TO_START_A_SHARD = 0.15;
    private static final double SECONDS_TO_SWITCH_A_SHARD = 0.06;

    /** Looking a document up decodes its whole block. */
    private static final long BLOCK_BYTES = 32 << 10;

    private static final double SECONDS_A_SNAPSHOT_READ = 20e-6;

    /** Lookups that take less are not worth asking a primary about. */
    private static final double NOTABLE_SECONDS = 2;

    /** A document costs as much as this many more bytes of it would. */
    private static final long DOCUMENT_OVERHEAD_BYTES = 1000;

    // The config group has no part in an unsharded collection's staging or renaming.
    private static final double SECONDS_TO_STAGE_SHARDED = 0.15;
    private static final double SECONDS_TO_SWAP_SHARDED = 0.15;
    private static final double SECONDS_TO_SWAP = 0.002;

    // See journal/forecast.md#many-tables. A collection has a table, and one more for each index.
    private static final double SECONDS_TO_CREATE_A_TABLE = 0.007;
    private static final double SECONDS_TO_RESTART_WITH_A_TABLE = 0.003;
    private static final double SECONDS_TO_STAGE_AMONG_MANY = 0.05;
    private static final double SECONDS_TO_CREATE_A_DATABASE = 0.012;
    private static final double SECONDS_TO_DEFINE_A_VIEW = 0.012;
    private static final double SECONDS_TO_SET_A_ZONE_RANGE = 150e-6;

    // See journal/renames-together.md and journal/many-ranges.md.
    private static final double SECONDS_TO_SWAP_TOGETHER = 0.012;
    private static final double SECONDS_TO_LAY_OUT_A_RANGE = 170e-6;
    private static final double SECONDS_TO_SWAP_A_RANGE = 15e-6;

    /** Each damaged collection takes a lookup and a transaction of its own. */
    private static final double SECONDS_TO_VISIT = 0.005;

    private static final double SECONDS_TO_START = 2;
    private static final double SECONDS_TO_BEGIN_STAGING = 0.3;
    private static final double SECONDS_TO_BLOCK_AND_PROVE = 1;
    private static final double SECONDS_TO_BEGIN_BUILDING = 3;
    private static final double SECONDS_TO_RESTART = 3;

    private final Table<String, Work, Double> ofShards = HashBasedTable.create();
    private final Map<Work, Double> ofLeader = new EnumMap<>(Work.class);
    private final Map<String, Double> secondsLookingUp = new HashMap<>();
    private final Map<String, Double> secondsSparedBySnapshot = new HashMap<>();
    private final Map<String, Long> snapshotReads = new HashMap<>();
    private final Map<String, Long> rewrittenDocuments = new HashMap<>();
    private final Map<String, Long> stagedBytes = new HashMap<>();
    private final Map<String, Long> rewrittenBytes = new HashMap<>();

    private final Map<String, Double> coreSecondsWriting = new HashMap<>();
    private final Map<String, Long> writtenBytes = new HashMap<>();

    private final Map<String, Integer> writtenTables = new HashMap<>();
    private int stagedSharded;

    private final double slowness;
    private final Function<String, FillRates> ratesOfShard;
    private final double storedShare;

    Workload(int shards) {
        this(shards, 1, _ -> new FillRates(List.of(Hardware.USUAL), 1), FillRates.USUAL_STORED_SHARE);
    }

    /**
     * @param slowness see {@link Calibration#slowness}
     * @param storedShare of the documents' bytes, that the store holds them in
     */
    Workload(int shards, double slowness, Function<String, FillRates> ratesOfShard, double storedShare) {
        this.slowness = slowness;
        this.ratesOfShard = ratesOfShard;
        this.storedShare = storedShare;
        int further = Math.max(0, shards - FEW_SHARDS);
        ofLeader.put(Work.STARTING, SECONDS_TO_START + further * SECONDS_TO_START_A_SHARD);
        ofLeader.put(Work.SWITCHING, SECONDS_TO_BLOCK_AND_PROVE + further * SECONDS_TO_SWITCH_A_SHARD);
    }

    void load(String shard, Amount amount, List<BsonDocument> indexes) {
        add(shard, Work.LOADING, weight(amount) / LOADED_BYTES_PER_SECOND);
        add(
                shard,
                Work.INDEXING,
                SECONDS_A_FURTHER_ENTRY * amount.documents() * Math.max(0, indexes.size() - INDEXES_IN_A_LOAD)
                        + secondsOfCostly(amount, indexes));
        stagedBytes.merge(shard, amount.bytes(), Long::sum);
    }

    void write(String shard, Amount amount, List<BsonDocument> written, List<BsonDocument> serverBuilt) {
        double coreSeconds = FillRates.coreSeconds(amount, written.size());
        for (BsonDocument index : written) {
            coreSeconds += CORES_OF_A_KINDS_PRICE * IndexKind.of(index).secondsToWrite(amount.bytes());
        }
        coreSecondsWriting.merge(shard, coreSeconds, Double::sum);
        writtenBytes.merge(shard, amount.bytes(), Long::sum);
        writtenTables.merge(shard, 1 + written.size(), Integer::sum);
        add(shard, Work.INDEXING, secondsOfServerBuilds(amount, serverBuilt));
        stagedBytes.merge(shard, amount.bytes(), Long::sum);
    }

    /** Those beyond the one for each document and index that {@link #write} counts. */
    void writeEntries(String shard, long entries) {
        coreSecondsWriting.merge(shard, FillRates.coreSeconds(new Amount(entries, 0), 1), Double::sum);
    }

    /** After every {@link #write} of a restore of everything, which is what a drill builds. */
    void learnFrom(DrilledCosts drills) {
        coreSecondsWriting.replaceAll((shard, modelled) ->
                drills.coreSeconds(shard, writtenBytes.getOrDefault(shard, 0L)).orElse(modelled));
    }

    /** Given the amount of each shard. Writing them would take a tenth of that or less. */
    static Duration costOfLoading(Collection<Amount> amounts) {
        return longest(amounts, amount -> weight(amount) / LOADED_BYTES_PER_SECOND);
    }

    static Duration costOfServerBuilds(Collection<Amount> amounts, List<BsonDocument> indexes) {
        return longest(amounts, amount -> secondsOfServerBuilds(amount, indexes));
    }

    private static Duration longest(Collection<Amount> amounts, ToDoubleFunction<Amount> seconds) {
        return Duration.ofMillis(
                Math.round(1000 * amounts.stream().mapToDouble(seconds).max().orElse(0)));
    }

    private static double secondsOfServerBuilds(Amount amount, List<BsonDocument> indexes) {
        return indexes.size() * (weight(amount) / INDEXED_BYTES_PER_SECOND) + secondsOfCostly(amount, indexes);
    }

    /** The rates of a load and of a server's build are those of ordinary indexes. This is what other kinds add. */
    private static double secondsOfCostly(Amount amount, List<BsonDocument> indexes) {
        return indexes.stream()
                .map(IndexKind::of)
                .filter(kind -> kind != IndexKind.ORDINARY)
                .mapToDouble(kind -> kind.secondsFor(amount.bytes()))
                .sum();
    }

    /** What files cost on a shard whatever their size. After every {@link #write}. */
    void restart(String shard, int inTurn) {
        add(shard, Work.STARTING, SECONDS_TO_BEGIN_BUILDING);
        add(
                shard,
                Work.RESTARTING,
                inTurn * (SECONDS_TO_RESTART + writtenTables.getOrDefault(shard, 0) * SECONDS_TO_RESTART_WITH_A_TABLE));
    }

    void decode(String shard, long bytes) {
        add(shard, Work.READING_LOG, bytes / DECODED_BYTES_PER_SECOND);
    }

    void lookUp(String shard, long keys, Amount among) {
        secondsLookingUp.merge(shard, secondsToLookUp(keys, among), Double::sum);
    }

    private static double secondsToLookUp(long keys, Amount among) {
        return Math.min(keys * BLOCK_BYTES, among.bytes()) / DECODED_BYTES_PER_SECOND;
    }

    /** For a {@link #lookUp} that the primary's snapshot could take over. */
    void mayReadFromSnapshot(String shard, long keys, Amount among) {
        secondsSparedBySnapshot.merge(shard, secondsToLookUp(keys, among), Double::sum);
        snapshotReads.merge(shard, keys, Long::sum);
    }

    /** Shards are set up alike, so only the one with the most to gain is asked. A snapshot is read before writes are blocked. */
    void useSnapshotsIf(Predicate<String> hasSnapshot) {
        if (secondsSparedBySnapshot.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(most -> most.getValue() >= NOTABLE_SECONDS && hasSnapshot.test(most.getKey()))
                .isPresent()) {
            secondsSparedBySnapshot.forEach((shard, seconds) -> secondsLookingUp.merge(shard, -seconds, Double::sum));
            snapshotReads.forEach((shard, keys) -> add(shard, Work.READING_LOG, keys * SECONDS_A_SNAPSHOT_READ));
        }
    }

    /** After every {@link #lookUp} and {@link #rewrite}. */
    void placeLookups(boolean wholeCluster) {
        secondsLookingUp.forEach((shard, seconds) -> {
            boolean live = wholeCluster && rewrittenDocuments.getOrDefault(shard, 0L) >= RewindPlanner.MANY_KEYS;
            add(shard, live ? Work.REWRITING : Work.READING_LOG, seconds);
        });
    }

    void rewrite(String shard, Amount amount) {
        if (amount.documents() > 0) {
            rewrittenDocuments.merge(shard, amount.documents(), Long::sum);
            rewrittenBytes.merge(shard, amount.bytes(), Long::sum);
            add(shard, Work.REWRITING, SECONDS_TO_VISIT + weight(amount) / REWRITTEN_BYTES_PER_SECOND);
        }
    }

    void buildInPlace(String shard, Duration price) {
        add(shard, Work.REWRITING, price.toMillis() / 1000.0);
    }

    void stage(boolean sharded, int indexes) {
        ofLeader.putIfAbsent(Work.STAGING, SECONDS_TO_BEGIN_STAGING);
        ofLeader.merge(Work.STAGING, (1 + indexes) * SECONDS_TO_CREATE_A_TABLE, Double::sum);
        if (sharded) {
            stagedSharded++;
            ofLeader.merge(
                    Work.STAGING,
                    stagedSharded < Swap.MANY ? SECONDS_TO_STAGE_SHARDED : SECONDS_TO_STAGE_AMONG_MANY,
                    Double::sum);
        }
        swap(sharded);
    }

    void createDatabases(long databases) {
        ofLeader.merge(Work.STAGING, databases * SECONDS_TO_CREATE_A_DATABASE, Double::sum);
    }

    void defineView() {
        ofLeader.merge(Work.SWITCHING, SECONDS_TO_DEFINE_A_VIEW, Double::sum);
    }

    void setZones(int ranges) {
        ofLeader.merge(Work.SWITCHING, ranges * SECONDS_TO_SET_A_ZONE_RANGE, Double::sum);
    }

    /** For a sharded collection that was given to {@link #stage}. */
    void layOut(int ranges) {
        ofLeader.merge(Work.STAGING, ranges * SECONDS_TO_LAY_OUT_A_RANGE, Double::sum);
        ofLeader.merge(Work.SWITCHING, ranges * SECONDS_TO_SWAP_A_RANGE, Double::sum);
    }

    /** So many of the sharded collections that were given to {@link #stage} are not renamed one by one after all. */
    void renameTogether(long collections) {
        ofLeader.merge(Work.SWITCHING, collections * (SECONDS_TO_SWAP_TOGETHER - SECONDS_TO_SWAP_SHARDED), Double::sum);
    }

    /** A rename or drop. */
    void swap(boolean sharded) {
        ofLeader.merge(Work.SWITCHING, sharded ? SECONDS_TO_SWAP_SHARDED : SECONDS_TO_SWAP, Double::sum);
    }

    /** A shard's worker keeps the documents that it will put back in temporary files. Any of its agents may be that. */
    void requireTemporaryDisk(LiveAgents agents) {
        rewrittenBytes.forEach((shard, needed) -> agents
                .in(group -> group.shard().equals(shard))
                .all()
                .stream()
                .mapToLong(agent -> agent.abilities().temporaryBytes())
                .map(free -> free == 0 ? Long.MAX_VALUE : free) // It has not measured that yet.
                .max()
                .ifPresent(free -> {
                    if (free < needed) {
                        throw new Refused("a rewind needs about " + Units.bytes(needed) + " of temporary disk on "
                                + shard + ", and no agent there has more than " + Units.bytes(free));
                    }
                }));
    }

    Map<String, Long> rewrittenBytes() {
        return rewrittenBytes;
    }

    long diskBytes() {
        return stagedBytes.values().stream().max(Long::compare).orElse(0L);
    }

    Timing timing() {
        Map<Work, Double> seconds = new EnumMap<>(ofLeader);
        Stream.of(ofBusiest(Work::isLive), ofBusiest(work -> !work.isLive()))
                .forEach(path -> path.forEach((work, time) -> seconds.merge(work, time, Double::sum)));
        return new Timing(seconds);
    }

    /** Empty unless the hardware has been measured, and there is enough to fill for that to matter. */
    Optional<HardwareBound> hardwareBound() {
        Limit least = Limit.ofRestore(stagedBytes.keySet().stream()
                .map(shard -> new Limit.Part(rates(shard).members(), demand(stagedBytes(shard))))
                .toList());
        return stagedBytes.keySet().stream()
                .filter(shard -> !rates(shard).equals(rates(shard).unmeasured()))
                .flatMap(shard -> Stream.concat(writing(shard).stream(), slowedLoading(shard).stream())
                        .map(filling -> new HardwareBound(shard, filling, least)))
                .max(Comparator.comparingDouble(bound -> bound.filling().seconds()));
    }

    private Map<Work, Double> secondsOf(String shard) {
        Map<Work, Double> seconds = new HashMap<>(ofShards.row(shard));
        writing(shard).ifPresent(limit -> seconds.put(Work.WRITING, limit.seconds()));
        slowedLoading(shard).ifPresent(limit -> seconds.put(Work.LOADING, limit.seconds()));
        return seconds;
    }

    private Optional<Limit> writing(String shard) {
        return Optional.ofNullable(coreSecondsWriting.get(shard))
                .map(coreSeconds -> rates(shard).ofFiles(coreSeconds, demand(writtenBytes.getOrDefault(shard, 0L))));
    }

    /** Empty if the server is slower than its disk and the store, as it usually is. */
    private Optional<Limit> slowedLoading(String shard) {
        return rates(shard)
                .ofLoad(demand(stagedBytes(shard) - writtenBytes.getOrDefault(shard, 0L)))
                .filter(limit -> limit.seconds() > ofShards.row(shard).getOrDefault(Work.LOADING, 0.0));
    }

    /** So that the route of a small restore does not turn on how busy a machine was when it was measured. */
    private FillRates rates(String shard) {
        FillRates measured = ratesOfShard.apply(shard);
        return stagedBytes(shard) < Measuring.TELLING_BYTES ? measured.unmeasured() : measured;
    }

    private long stagedBytes(String shard) {
        return stagedBytes.getOrDefault(shard, 0L);
    }

    private Demand demand(long rawBytes) {
        return FillRates.demand(rawBytes, storedShare);
    }

    /**
     * Machines differ, so any shard with nearly as much to do may be the last. The busiest may be so only because its machines were
     * found to be slow, so that allowance is added to the usual one, and not to it.
     */
    private Map<Work, Double> ofBusiest(Predicate<Work> counted) {
        List<Timing> shards = ofShards.rowKeySet().stream()
                .map(shard -> new Timing(Maps.filterKeys(secondsOf(shard), counted::test)))
                .toList();
        Timing busiest =
                shards.stream().max(Comparator.comparing(Timing::total)).orElse(Timing.NONE);
        List<Long> rivals = shards.stream()
                .map(shard -> shard.total().toMillis())
                .filter(millis -> 2 * millis > busiest.total().toMillis())
                .toList();
        if (rivals.size() <= FEW_SHARDS) {
            return busiest.seconds();
        }
        double last =
                Quantiles.median().compute(rivals) * (1 + STRAGGLING * Math.log((double) rivals.size() / FEW_SHARDS));
        double straggling = Math.max(1, last / busiest.total().toMillis());
        return Maps.transformValues(busiest.seconds(), seconds -> seconds * straggling);
    }

    private void add(String shard, Work work, double seconds) {
        ofShards.row(shard).merge(work, work.isByServer() ? seconds * slowness : seconds, Double::sum);
    }

    private static long weight(Amount amount) {
        return amount.bytes() + amount.documents() * DOCUMENT_OVERHEAD_BYTES;
    }
}
