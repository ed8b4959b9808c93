package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.job.Faults;
import cutline.mongo.Creatable;
import cutline.mongo.Rejected;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.TtlRules;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;

/** Gives the copies their sources' indexes. It builds in the background, as one build can take hours. */
public final class IndexUpkeep implements AutoCloseable {
    private static final int BUILDS_AT_ONCE = 3;
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(2);

    /** A drop of another index, or an election, may abort a build that is sound. */
    private static final int MOST_FAILURES = 3;

    private final MirrorContext context;
    private final ExecutorService builders =
            Executors.newFixedThreadPool(BUILDS_AT_ONCE, Thread.ofVirtual().factory());
    private final Map<UUID, Build> builds = new HashMap<>();
    private final ListMultimap<UUID, String> refusals = ArrayListMultimap.create();

    private record Build(String namespace, List<BsonDocument> specs, Future<Optional<String>> refusal) {}

    IndexUpkeep(MirrorContext context) {
        this.context = context;
    }

    static boolean isSecondary(BsonDocument spec) {
        return !CatalogEntry.indexName(spec).equals(CatalogEntry.ID_INDEX);
    }

    /**
     * What an index is built without, and gets at a promotion by {@code collMod}. That cannot give a time series' index or a
     * text index its expiry. The write block keeps those from removing anything.
     */
    public static BsonDocument lateSettings(CatalogEntry source, BsonDocument spec) {
        BsonDocument late = new BsonDocument();
        if (spec.isNumber(TtlRules.SECONDS) && spec.getDocument("key").size() == 1 && !source.isTimeSeries()) {
            late.put(
                    TtlRules.SECONDS,
                    new BsonInt64(spec.getNumber(TtlRules.SECONDS).longValue()));
        }
        Stream.of("prepareUnique", "hidden")
                .filter(flag -> Fields.flag(spec, flag, false))
                .forEach(flag -> late.put(flag, BsonBoolean.TRUE));
        return late;
    }

    /** The secondary indexes that a copy of {@code source} has. */
    public static List<BsonDocument> specsOf(CatalogEntry source) {
        List<BsonDocument> specs = source.indexes().stream()
                .filter(IndexUpkeep::isSecondary)
                .map(spec -> Creatable.index(spec, source.options()))
                .toList();
        specs.forEach(spec -> spec.keySet().removeAll(lateSettings(source, spec).keySet()));
        return specs;
    }

    /** The commands that drop what {@code copy} has or is building, and {@code source} lacks. */
    public static List<BsonDocument> surplus(MirrorCopy copy, CatalogEntry source) {
        List<BsonDocument> wanted = specsOf(source);
        return Stream.concat(copy.building().stream(), copy.entry().indexes().stream())
                .filter(spec -> isSecondary(spec) && !isAmong(spec, wanted))
                .map(spec -> copy.edit("dropIndexes", Fields.of("index", CatalogEntry.indexName(spec))))
                .toList();
    }

    private static boolean isAmong(BsonDocument spec, List<BsonDocument> others) {
        return others.stream()
                .anyMatch(other -> CatalogEntry.indexName(other).equals(CatalogEntry.indexName(spec))
                        && Definitions.sameIndex(other, spec));
    }

    /** Starts to build what {@code copy} lacks, unless a build is running there. It joins one that an earlier holder began. */
    public void complete(MirrorCopy copy, CatalogEntry source) {
        List<BsonDocument> missing = specsOf(source).stream()
                .filter(spec -> !isAmong(spec, copy.entry().indexes()))
                .toList();
        if (missing.isEmpty()) {
            refusals.removeAll(copy.uuid());
        } else {
            builds.computeIfAbsent(
                    copy.uuid(),
                    _ -> new Build(source.namespace(), missing, builders.submit(() -> build(copy, missing))));
        }
    }

    private Optional<String> build(MirrorCopy copy, List<BsonDocument> specs) {
        try {
            new Indexes(context.primary(), copy.name(), copy.uuid()).build(specs);
            return Optional.empty();
        } catch (Rejected | MongoException e) {
            context.clock().sleep(AFTER_A_FAILURE);
            return Optional.of(Faults.describe(e)).filter(_ -> e instanceof Rejected);
        }
    }

    /** Forgets the builds that have ended. True if there were any, so that the shard's catalog has to be read again. */
    public boolean reap() {
        List<UUID> ended = List.copyOf(
                Maps.filterValues(builds, build -> build.refusal().isDone()).keySet());
        for (UUID collection : ended) {
            Parallel.await(requireNonNull(builds.remove(collection)).refusal()).ifPresent(refusal -> {
                List<String> latest = refusals.get(collection);
                if (latest.size() == MOST_FAILURES) {
                    latest.removeFirst();
                }
                latest.add(refusal);
            });
        }
        return !ended.isEmpty();
    }

    public boolean isBuilding(UUID collection) {
        return builds.containsKey(collection);
    }

    /** Such a build refuses no write, and fails at its end if two documents then share a value. */
    boolean isBuildingUnique(MirrorCopy copy) {
        return Stream.concat(
                        copy.building().stream(),
                        Stream.ofNullable(builds.get(copy.uuid())).flatMap(build -> build.specs().stream()))
                .anyMatch(spec -> Fields.flag(spec, "unique", false));
    }

    /** Empty if no build is running. */
    public Optional<String> due() {
        List<String> names =
                builds.values().stream().map(Build::namespace).sorted().toList();
        return lastingRefusal()
                .or(() ->
                        Optional.of("building indexes on " + Units.some(names)).filter(_ -> !names.isEmpty()));
    }

    /** Describes a build that the server has refused again and again. */
    public Optional<String> lastingRefusal() {
        return builds.entrySet().stream()
                .filter(build -> refusals.get(build.getKey()).size() == MOST_FAILURES)
                .map(build -> "cannot build an index of " + build.getValue().namespace() + ": "
                        + refusals.get(build.getKey()).getLast())
                .findFirst();
    }

    /** The server goes on with its builds. */
    @Override
    public void close() {
        builders.shutdownNow();
    }
}
