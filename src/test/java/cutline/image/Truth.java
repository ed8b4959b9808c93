package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.hash.Hashing;
import com.mongodb.ConnectionString;
import cutline.archive.Base;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.NoOp;
import cutline.mongo.RawCursor;
import cutline.mongo.Release;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.oplog.OplogDecoder;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;

/** Compares a base, folded with the oplog, with what the server holds. The oplog must reach back to the base. */
final class Truth {
    private final Server server;
    private final ObjectStore store;
    private final Base base;

    private Truth(Server server, ObjectStore store, Base base) {
        this.server = server;
        this.store = store;
        this.base = base;
    }

    /** Checks the base's own time and the present. Writers must have stopped. */
    static void assertExact(Node primary, ObjectStore store, Base base) {
        try (Connector connector = new Connector(new ConnectionString(primary.uri()))) {
            Server server = connector.direct(primary.address());
            Truth truth = new Truth(server, store, base);
            ClusterTime now = NoOp.write(server);
            truth.compare(now, true);
            truth.compare(base.time(), false);
        }
    }

    private void compare(ClusterTime time, boolean isNow) {
        Map<String, BsonDocument> listed = new TreeMap<>();
        read("admin", BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}"), time, bytes -> {
            BsonDocument entry = new RawBsonDocument(bytes);
            if (entry.containsKey("md")
                    && Namespaces.isBackedUp(entry.getString("ns").getValue())) {
                listed.put(entry.getString("ns").getValue(), entry);
            }
        });
        try (Sorter log = logThrough(time);
                Cursor<Version> logged = log.sorted()) {
            Map<UUID, List<Digest>> folded = new HashMap<>();
            List<CatalogEntry> catalog = new ArrayList<>();
            fold(
                    logged,
                    time,
                    document -> {
                        if (document.key().collection().equals(Key.CATALOG)) {
                            catalog.add(CatalogEntry.fromBytes(document.bytes()));
                        } else {
                            folded.computeIfAbsent(document.key().collection(), _ -> new ArrayList<>())
                                    .add(new Digest(document.position(), hash(document.bytes())));
                        }
                    },
                    catalog);
            assertThat(catalog.stream().map(CatalogEntry::namespace).sorted().toList())
                    .isEqualTo(List.copyOf(listed.keySet()));
            for (CatalogEntry entry : catalog) {
                assertThat(entry).isEqualTo(CatalogEntry.fromListCatalog(listed.get(entry.namespace())));
                // 7.0 cannot read a capped collection in the past.
                if (isNow || !entry.isCapped() || Release.of(server).readsCappedAtSnapshot()) {
                    compare(entry, folded.getOrDefault(entry.uuid(), List.of()), isNow ? null : time);
                }
            }
        }
    }

    private void fold(Cursor<Version> logged, ClusterTime time, Consumer<Folded> visitor, List<CatalogEntry> catalog) {
        List<RunRef> runs = new Manifest(store, base.manifest()).runs();
        assertThat(runs)
                .allMatch(run ->
                        !run.oldest().isBefore(base.from()) && !run.newest().isAfter(base.time()));
        Fold fold = new Fold(base.from(), time);
        try (Cursor<Version> all = Cursor.merge(List.of(new RunReader(store).scan(runs, KeyRange.ALL), logged))) {
            PeekingIterator<Version> versions = Iterators.peekingIterator(all);
            fold.documents(within(versions, Key.CATALOG)).forEachRemaining(visitor);
            Set<UUID> alive = catalog.stream().map(CatalogEntry::uuid).collect(Collectors.toSet());
            fold.documents(Cursor.of(versions, () -> {})
                            .filter(version -> alive.contains(version.key().collection())))
                    .forEachRemaining(visitor);
        }
    }

    private static Cursor<Version> within(PeekingIterator<Version> versions, UUID collection) {
        List<Version> taken = new ArrayList<>();
        while (versions.hasNext() && versions.peek().key().collection().equals(collection)) {
            taken.add(versions.next());
        }
        return Cursor.of(taken);
    }

    private void compare(CatalogEntry entry, List<Digest> folded, ClusterTime time) {
        List<Long> expected = new ArrayList<>();
        read(
                entry.db(),
                new BsonDocument("find", new BsonString(entry.name())),
                time,
                bytes -> expected.add(hash(bytes)));
        Comparator<Digest> order =
                entry.isCapped() ? Comparator.comparing(Digest::position) : Comparator.comparingLong(Digest::hash);
        List<Long> actual = folded.stream().sorted(order).map(Digest::hash).toList();
        if (!entry.isCapped()) {
            expected.sort(Comparator.naturalOrder());
        }
        assertThat(actual.size()).as("documents in %s", entry.namespace()).isEqualTo(expected.size());
        assertThat(actual.equals(expected)).as("%s is exact", entry.namespace()).isTrue();
    }

    private Sorter logThrough(ClusterTime time) {
        Sorter sorter = new Sorter(64 << 20);
        BsonDocument span = new BsonDocument("$gte", base.from().bson()).append("$lte", time.bson());
        BsonDocument find =
                new BsonDocument("find", new BsonString("oplog.rs")).append("filter", new BsonDocument("ts", span));
        List<ClusterTime> times = new ArrayList<>();
        try (OplogDecoder decoder = new OplogDecoder(base.from())) {
            read("local", find, null, entry -> {
                times.add(new ClusterTime(RawDocument.of(entry).require("ts").longValue()));
                decoder.accept(entry, sorter::add);
            });
        }
        assertThat(times.getFirst()).as("the oplog reaches back to the base").isEqualTo(base.from());
        return sorter;
    }

    private void read(String db, BsonDocument command, ClusterTime time, Consumer<byte[]> visitor) {
        if (time != null) {
            command.append(
                    "readConcern",
                    new BsonDocument("level", new BsonString("snapshot")).append("atClusterTime", time.bson()));
        }
        try (RawCursor cursor = server.open(db, command)) {
            cursor.forEach(visitor);
        }
    }

    private static long hash(byte[] document) {
        return Hashing.farmHashFingerprint64().hashBytes(document).asLong();
    }

    private record Digest(Position position, long hash) {}
}
