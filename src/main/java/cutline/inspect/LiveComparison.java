package cutline.inspect;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.collect.Table;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.client.model.Filters;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.InFlight;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.Fingerprint;
import cutline.fold.Folded;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Failovers;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.Reading;
import cutline.run.Cursor;
import cutline.selfcheck.CatalogComparison;
import cutline.selfcheck.MemberSnapshot;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Compares the fold with snapshot reads of the live cluster, byte for byte, and its indexes and options. A snapshot lasts five minutes, so each
 * piece of a collection is compared at a recent restorable time of its own. For one use.
 */
public final class LiveComparison {
    public static final long PIECE_BYTES = 256 << 20;

    private static final Duration TIME_STAYS_FRESH = Duration.ofSeconds(30);
    private static final Duration UNTIL_A_NEWER_TIME = Duration.ofSeconds(3);
    private static final Duration LONGEST_WAIT_FOR_THE_LOG = Duration.ofSeconds(30);
    private static final Set<String> CAUSED_BY_DDL =
            Set.of("SnapshotUnavailable", "QueryPlanKilled", "NamespaceNotFound", "MigrationConflict", "StaleConfig");
    private static final int TRIES = 3;
    private static final int PARTS_AT_ONCE = 4;

    /** Each is a scan on the primaries, which also serve clients. */
    private static final int RANGES_AT_ONCE = 4;

    /** A collection this small, or a database's list, costs little but its round trips. */
    private static final long SMALL_BYTES = 1 << 20;

    private static final int SMALL_AT_ONCE = 16;

    private final Archive archive;
    private final Server router;
    private final Clock clock;
    private final long pieceBytes;
    private final List<String> differences = Collections.synchronizedList(new ArrayList<>());
    private final List<String> skipped = Collections.synchronizedList(new ArrayList<>());
    private final LongAdder documents = new LongAdder();
    private final Map<Group, ClusterTime> differingGroups = new ConcurrentHashMap<>();
    private final boolean readsCapped;
    private volatile boolean complete = true;
    private ClusterAt recent;
    private Duration takenAt;

    /**
     * @param skipped what was not compared, and why
     * @param complete whether all of that is excluded, or was being changed by DDL
     */
    public record Result(long documents, List<String> differences, List<String> skipped, boolean complete) {}

    /** @param excused if there is nothing to compare, or DDL was changing it */
    private record Obstacle(String reason, boolean excused) {}

    public LiveComparison(Archive archive, Server router, Clock clock, long pieceBytes) {
        this.archive = archive;
        this.router = router;
        this.clock = clock;
        this.pieceBytes = pieceBytes;
        this.readsCapped = Failovers.read(() -> Release.of(router)).readsCappedAtSnapshot();
        this.recent = newest();
        this.takenAt = clock.uptime();
    }

    /** @param onCollection is called from several threads */
    public Result run(Consumer<String> onCollection) {
        compareCatalogs();
        Set<String> left = Failovers.read(this::namespaces);
        Parallel.forEach(SMALL_AT_ONCE, List.copyOf(left), namespace -> {
            MongoNamespace name = new MongoNamespace(namespace);
            if (isSmall(name)) {
                onCollection.accept(namespace);
                compareWithRetries(name, IdRange.ALL);
                left.remove(namespace);
            }
        });
        try (InFlight<Boolean> comparisons = new InFlight<>(RANGES_AT_ONCE, _ -> {})) {
            for (String namespace : left) {
                onCollection.accept(namespace);
                MongoNamespace name = new MongoNamespace(namespace);
                ClusterAt cluster = recent();
                if (cluster.isExcluded(name.getDatabaseName(), name.getCollectionName())) {
                    skipped.add(namespace + ": it is excluded");
                    continue;
                }
                Optional<CollectionAt> stored = find(cluster, name);
                boolean alone = stored.filter(found -> cluster.hasLargeDocuments(found.parts()))
                        .isPresent();
                for (IdRange range : stored.filter(this::hasSnapshots)
                        .map(found -> IdRange.cut(cluster, found, pieceBytes))
                        .orElse(List.of(IdRange.ALL))) {
                    comparisons.add(() -> compareWithRetries(name, range), true);
                    if (alone) {
                        comparisons.drain();
                    }
                }
            }
            comparisons.drain();
        }
        return new Result(
                documents.sum(),
                Ordering.natural().sortedCopy(differences),
                Ordering.natural().sortedCopy(skipped),
                complete);
    }

    private boolean isSmall(MongoNamespace name) {
        ClusterAt cluster = recent();
        return !cluster.isExcluded(name.getDatabaseName(), name.getCollectionName())
                && find(cluster, name)
                        .filter(found -> found.parts().stream()
                                        .mapToLong(cluster::estimateBytes)
                                        .sum()
                                <= Math.min(SMALL_BYTES, pieceBytes))
                        .isPresent();
    }

    /** After {@link #run}: the groups that hold what differs, and a time at which it did. */
    public Map<Group, ClusterTime> differingGroups() {
        return differingGroups;
    }

    /** Only what differs at two times counts, as a router may show a DDL command half done. */
    private void compareCatalogs() {
        Table<Group, UUID, String> earlier = null;
        Obstacle obstacle = new Obstacle("", false);
        for (int attempt = 0; attempt <= TRIES; attempt++) {
            if (attempt > 0) {
                refreshLater();
            }
            try {
                ClusterAt cluster = recent();
                Table<Group, UUID, String> found = Failovers.read(() -> catalogDifferences(cluster));
                if (earlier != null || found.isEmpty()) {
                    for (Table.Cell<Group, UUID, String> each : found.cellSet()) {
                        if (earlier != null && earlier.contains(each.getRowKey(), each.getColumnKey())) {
                            differences.add("in " + each.getRowKey().name() + ", " + each.getValue());
                            differingGroups.put(each.getRowKey(), cluster.time());
                        }
                    }
                    return;
                }
                earlier = found;
            } catch (MongoException | MissingObject e) {
                obstacle = e instanceof MongoCommandException refusal
                        ? obstacleOf(refusal)
                        : new Obstacle(String.valueOf(e.getMessage()), false);
            }
        }
        skip("indexes and options", obstacle);
    }

    private void skip(String what, Obstacle obstacle) {
        skipped.add(what + ": " + obstacle.reason());
        if (!obstacle.excused()) {
            complete = false;
        }
    }

    private static Obstacle obstacleOf(MongoCommandException refusal) {
        return new Obstacle(refusal.getErrorMessage(), CAUSED_BY_DDL.contains(refusal.getErrorCodeName()));
    }

    private Table<Group, UUID, String> catalogDifferences(ClusterAt cluster) {
        Map<String, Group> groups = Maps.uniqueIndex(cluster.groups(), Group::shard);
        BsonString leading = new BsonString(cluster.groups().getFirst().shard());
        Map<Group, CatalogComparison> comparisons = new HashMap<>();
        new MemberSnapshot(router, cluster.time()).listCatalog(listing -> {
            Group group = groups.get(listing.getString("shard", leading).getValue());
            if (group != null) {
                comparisons
                        .computeIfAbsent(group, _ -> new CatalogComparison(cluster.group(group.shard())))
                        .add(listing);
            }
        });
        Table<Group, UUID, String> found = HashBasedTable.create();
        comparisons.forEach((group, comparison) -> found.row(group)
                .putAll(Maps.transformValues(comparison.differences(), CatalogComparison.Difference::sentence)));
        return found;
    }

    /** The live names too, so that a collection which the store lacks altogether is noticed. Threads may share the set. */
    private Set<String> namespaces() {
        Set<String> namespaces = new ConcurrentSkipListSet<>();
        recent.collections().forEach(collection -> namespaces.add(collection.namespace()));
        List<String> databases =
                ImmutableList.copyOf(Iterables.filter(router.client().listDatabaseNames(), Namespaces::isUserDatabase));
        Parallel.forEach(SMALL_AT_ONCE, databases, db -> {
            for (String name :
                    router.client().getDatabase(db).listCollectionNames().filter(Filters.eq("type", "collection"))) {
                if (Namespaces.isUserCollection(db, name)) {
                    namespaces.add(db + "." + name);
                }
            }
        });
        return namespaces;
    }

    /** DDL makes the server refuse older snapshots, or answer them from the wrong shards, so those get a newer time. */
    private void compareWithRetries(MongoNamespace name, IdRange range) {
        Optional<Obstacle> obstacle = compareOnce(name, range);
        for (int attempt = 1; attempt < TRIES && obstacle.isPresent(); attempt++) {
            refreshLater();
            obstacle = compareOnce(name, range);
        }
        obstacle.ifPresent(last -> skip(name + range.describe(), last.excused() ? last : explained(last, name)));
    }

    private Obstacle explained(Obstacle obstacle, MongoNamespace name) {
        try {
            return ddlSince(recent(), name).map(ddl -> new Obstacle(ddl, true)).orElse(obstacle);
        } catch (MongoException | MissingObject alsoUnreadable) {
            return obstacle;
        }
    }

    /** Returns what kept it from an answer, if anything did. */
    private Optional<Obstacle> compareOnce(MongoNamespace name, IdRange range) {
        try {
            ClusterAt cluster = recent();
            if (cluster.isExcluded(name.getDatabaseName(), name.getCollectionName())) {
                return Optional.of(new Obstacle("it is excluded", true));
            }
            Optional<String> difference =
                    find(cluster, name).map(this::hasSnapshots).orElse(true)
                            ? compare(cluster, name, range).flatMap(_ -> {
                                awaitTransactions(name, range, cluster.time());
                                return compare(cluster, name, range);
                            })
                            : compareUntimed(name);
            Optional<String> ddl = difference.flatMap(_ -> ddlSince(cluster, name));
            if (ddl.isEmpty() && difference.isPresent()) {
                differences.add(difference.get());
                find(cluster, name).stream()
                        .flatMap(collection -> collection.parts().stream())
                        .flatMap(part -> cluster.groups().stream()
                                .filter(group -> group.shard().equals(part.shard())))
                        .forEach(group -> differingGroups.put(group, cluster.time()));
            }
            return ddl.map(reason -> new Obstacle(reason, true));
        } catch (MongoCommandException e) {
            if (e.getCode() == ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            return Optional.of(obstacleOf(e));
        } catch (MongoSocketReadTimeoutException e) { // A DDL command holds reads back while it commits.
            return Optional.of(new Obstacle("the cluster did not answer in time", false));
        } catch (MissingObject | LogBehind e) { // Compaction has replaced it, or the agents are away.
            return Optional.of(new Obstacle(String.valueOf(e.getMessage()), false));
        }
    }

    private boolean hasSnapshots(CollectionAt collection) {
        return readsCapped
                || !collection.options().getBoolean("capped", BsonBoolean.FALSE).getValue();
    }

    private Optional<String> compareUntimed(MongoNamespace name) {
        UntimedComparison.Result result = Failovers.read(new UntimedComparison(router, name, this::reaching)::run);
        documents.add(result.equal());
        return result.differing() == 0
                ? Optional.empty()
                : Optional.of(name + " differs: " + Units.count(result.differing(), "document version")
                        + " on one side only");
    }

    /** The newest stored time, once that is no earlier than {@code time}. */
    private ClusterAt reaching(ClusterTime time) {
        Duration start = clock.uptime();
        while (recent().time().isBefore(time)) {
            if (clock.since(start).compareTo(LONGEST_WAIT_FOR_THE_LOG) > 0) {
                throw new LogBehind();
            }
            refreshLater();
        }
        return recent();
    }

    private static final class LogBehind extends Failure {
        LogBehind() {
            super("the stored log does not reach the present");
        }
    }

    /** The store shows a DDL command as whole or absent, and a router may show it half done. Ask after the read. */
    private Optional<String> ddlSince(ClusterAt cluster, MongoNamespace name) {
        Optional<String> command = cluster.ddlInFlight(name.getDatabaseName(), name.getCollectionName());
        if (command.isPresent()) {
            return command.map(operation -> "it was in the middle of " + operation);
        }
        return cluster.isSharded() && Failovers.read(() -> Incarnation.hasChangedSince(cluster.time(), router, name))
                ? Optional.of("it has been dropped, renamed, sharded or moved since the newest restorable time")
                : Optional.empty();
    }

    private Optional<String> compare(ClusterAt cluster, MongoNamespace name, IdRange range) {
        Fingerprint live = Failovers.read(() -> read(name, range, cluster.time()));
        Fingerprint folded = find(cluster, name)
                .map(collection -> fold(cluster, collection, range))
                .orElse(Fingerprint.NOTHING);
        if (live.equals(folded)) {
            documents.add(live.documents());
            return Optional.empty();
        }
        return Optional.of("%s%s differs at %s: the cluster has %d documents, and the store gives %s"
                .formatted(
                        name,
                        range.describe(),
                        cluster.time().describe(),
                        live.documents(),
                        live.documents() == folded.documents() ? "as many with other content" : folded.documents()));
    }

    private static Fingerprint fold(ClusterAt cluster, CollectionAt collection, IdRange range) {
        Function<Part, Fingerprint> ofPart = part -> {
            try (Cursor<Folded> cursor = cluster.documents(collection, part, range.keysIn(part.uuid()))) {
                return Fingerprint.of(
                        visitor -> cursor.forEachRemaining(document -> visitor.accept(document.bytes())), false);
            }
        };
        return collection.parts().size() == 1
                ? ofPart.apply(collection.parts().getFirst())
                : Parallel.map(PARTS_AT_ONCE, collection.parts(), ofPart).stream()
                        .reduce(Fingerprint.NOTHING, Fingerprint::plus);
    }

    private Fingerprint read(MongoNamespace name, IdRange range, ClusterTime time) {
        BsonDocument snapshot = Server.snapshotAt(time);
        BsonDocument find =
                new BsonDocument("find", new BsonString(name.getCollectionName())).append("readConcern", snapshot);

        try (RawCursor cursor = router.open(name.getDatabaseName(), range.limit(find))) {
            return Fingerprint.of(cursor::forEach, false);
        }
    }

    /**
     * Only a cursor's first batch waits for a prepared transaction; later ones give the old document. A filter that
     * matches nothing makes the whole range the first batch.
     */
    private void awaitTransactions(MongoNamespace name, IdRange range, ClusterTime time) {
        BsonDocument find = Fields.of("find", name.getCollectionName(), "readConcern", Server.snapshotAt(time));
        range.limit(find).putIfAbsent("filter", Fields.of("no such field", UUID.randomUUID()));
        Failovers.read(() -> router.open(name.getDatabaseName(), find)).close();
    }

    private static Optional<CollectionAt> find(ClusterAt cluster, MongoNamespace name) {
        return cluster.collection(name.getDatabaseName(), name.getCollectionName());
    }

    private synchronized ClusterAt recent() {
        if (clock.since(takenAt).compareTo(TIME_STAYS_FRESH) > 0) {
            refresh();
        }
        return recent;
    }

    private void refreshLater() {
        clock.sleep(UNTIL_A_NEWER_TIME);
        refresh();
    }

    private synchronized void refresh() {
        recent = newest();
        takenAt = clock.uptime();
    }

    private ClusterAt newest() {
        return Reading.lastLogged(archive).orElseThrow();
    }
}
