package cutline.rebuild;

import com.google.common.collect.Lists;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.bson.ShardKey;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.mongo.Endpoint;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.Version;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * Reads an {@link ArrivedRange} from its donor's log. The store is in order of id, so the ids come first: each of those
 * documents is still on the donor as an orphan, where the shard key's index finds it, or its delete is in the donor's log.
 *
 * @param awaitLog returns once that healthy group's log has reached that time
 */
record Donors(HealthyGroups groups, StoredGroups stored, ClusterTime anchor, BiConsumer<String, ClusterTime> awaitLog) {
    /** Beyond it the ids would take too much memory, and their lookups would read most of the collection anyway. */
    private static final int MOST_IDS = 1_000_000;

    private static final int IDS_IN_A_LOOKUP = 4096;
    private static final long PIECE_BYTES = 256 << 20;
    private static final int READS_AT_ONCE = 4;

    /** {@code visitor} is called by several threads. */
    void visit(ArrivedRange range, BsonDocument shardKey, Consumer<Folded> visitor) {
        awaitLog.accept(range.donor(), anchor);
        Optional<List<Key>> ids = possibleIds(range, shardKey);
        GroupAt donor = stored.at(range.donor(), range.at());
        KeyRange whole = KeyRange.of(range.collection());
        List<Supplier<Cursor<Folded>>> readings = ids.isPresent()
                ? Lists.transform(Lists.partition(ids.get(), IDS_IN_A_LOOKUP), some -> () -> donor.lookup(some))
                : Lists.transform(
                        whole.cutAt(donor.splitPoints(whole, PIECE_BYTES)), piece -> () -> donor.documents(piece));

        ShardKey key = ShardKey.of(shardKey);
        Predicate<byte[]> inRange = range.keys();
        Parallel.forEach(READS_AT_ONCE, readings, reading -> {
            try (Cursor<Folded> documents = reading.get()) {
                documents
                        .filter(each -> inRange.test(key.ofDocument(each.bytes())))
                        .forEachRemaining(visitor);
            }
        });
    }

    /** In order. Empty if the donor and its log cannot account for them all. */
    private Optional<List<Key>> possibleIds(ArrivedRange range, BsonDocument shardKey) {
        Endpoint donor = groups.primaryOf(range.donor());
        NavigableSet<Key> ids = new TreeSet<>();
        Consumer<Key> add = id -> {
            if (ids.size() <= MOST_IDS) {
                ids.add(id);
            }
        };
        boolean wasListed = listOrphans(donor, range, shardKey, add);

        ClusterTime listed = donor.awaitMajority();
        awaitLog.accept(range.donor(), listed);
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        if (!wasListed || !stored.view(range.donor()).isLogWhole(range.at(), listed)) {
            return Optional.empty();
        }
        Set<Key> dropped = new HashSet<>();
        deletesSince(range, catalog, dropped::add);
        deletesSince(range, KeyRange.of(range.collection()), add);
        return dropped.contains(Key.ofCatalogEntry(range.collection())) || ids.size() > MOST_IDS
                ? Optional.empty()
                : Optional.of(List.copyOf(ids));
    }

    /** At level majority, as a delete that is rolled back never reaches the log. */
    private boolean listOrphans(Endpoint donor, ArrivedRange range, BsonDocument shardKey, Consumer<Key> add) {
        Optional<CatalogEntry> entry = stored.at(range.donor(), anchor).collection(range.collection());
        Optional<BsonDocument> find = entry.flatMap(known -> range.findIn(known, shardKey));
        find.ifPresent(command -> {
            command.putAll(Fields.of("projection", Fields.of("_id", 1), "readConcern", Fields.of("level", "majority")));
            donor.scan(
                    entry.orElseThrow().db(), command, id -> add.accept(Key.of(range.collection(), SortKey.ofId(id))));
        });
        return find.isPresent();
    }

    private void deletesSince(ArrivedRange range, KeyRange keys, Consumer<Key> visitor) {
        stored.notes(range.donor(), keys, range.at(), version -> {
            if (version.kind() == Version.Kind.DELETE && version.time().isAfter(range.at())) {
                visitor.accept(version.key());
            }
        });
    }
}
