package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.past.ChunkTable;
import cutline.past.CollectionAt;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;

/** What the other groups remember of commands in the seconds that the shard "lost" has no log of. */
class MissedDefinitionsTest {
    private static final UUID FIRST = new UUID(1, 1);
    private static final UUID SECOND = new UUID(1, 2);
    private static final ClusterTime LOG_END = ClusterTime.of(100, 0);

    private final Map<UUID, CatalogEntry> peerBefore = new HashMap<>();
    private final Map<UUID, CatalogEntry> peerNow = new HashMap<>();

    @Test
    void onlyWhatChangedOnAPeerIsTakenOver() {
        StoredRouting routing = routing("peer", 1, Map.of(FIRST, "a"));
        peerBefore.put(FIRST, entry("a", FIRST, "dropped", "onlyThere"));
        peerNow.put(FIRST, entry("a", FIRST, "onlyThere", "built").markedExcluded());

        assertThat(today(routing, routing, entry("a", FIRST, "dropped", "onlyHere")))
                .containsExactly(entry("a", FIRST, "onlyHere", "built"));
    }

    @Test
    void aRenameOverAnotherCollectionIsFollowed() {
        assertThat(today(
                        routing("peer", 1, Map.of(FIRST, "a", SECOND, "b")),
                        routing("peer", 1, Map.of(FIRST, "b")),
                        entry("a", FIRST),
                        entry("b", SECOND)))
                .containsExactly(entry("b", FIRST));
    }

    @Test
    void itsUnshardedCollectionsGoOnlyWithTheirDatabase() {
        StoredRouting before = routing("lost", 1, Map.of());
        assertThat(today(before, before, entry("a", FIRST))).containsExactly(entry("a", FIRST));
        assertThat(today(before, routing("lost", 2, Map.of()), entry("a", FIRST)))
                .isEmpty();
    }

    @Test
    void aNewCollectionThatNoPeerHasGetsItsShardKeysIndex() {
        assertThat(today(routing("lost", 1, Map.of()), routing("lost", 1, Map.of(FIRST, "a"))))
                .flatMap(CatalogEntry::indexes)
                .map(CatalogEntry::indexName)
                .containsExactly("_id_", "k_1");
    }

    @Test
    void documentsThatCameByAnotherWayThanAMigrationAreRefused() {
        assertRefused("movePrimary", routing("peer", 1, Map.of()), routing("lost", 1, Map.of()));
        assertRefused(
                "db.a was resharded", routing("peer", 1, Map.of(FIRST, "a")), routing("peer", 1, Map.of(SECOND, "a")));
        assertRefused(
                "db.a was resharded",
                routing("peer", 1, Map.of(FIRST, "a")),
                routing("peer", 1, Map.of(SECOND, "a")),
                entry("system.resharding." + FIRST, SECOND));
        peerBefore.put(FIRST, entry("a", FIRST));
        assertRefused(
                "db.a was resharded, moved", routing("peer", 1, Map.of()), routing("peer", 1, Map.of(SECOND, "a")));
    }

    @Test
    void aRangeComesFromTheLastShardToHaveHadIt() {
        assertThat(arrival("lost", 130, "third", 120, "lost", 110, "peer", 5)
                        .map(each -> each.donor() + each.at().seconds()))
                .contains("third130");
        assertThat(arrival("lost", 100, "peer", 5)).as("before its log ends").isEmpty();
        assertThat(arrival("lost", 130)).as("merged, and its own before").isEmpty();
    }

    @Test
    void aMergeThatHidesAMigrationIsRefused() {
        BsonDocument whole = chunk(new BsonMinKey(), new BsonMaxKey(), "lost").append("history", history("lost", 130));
        assertThatThrownBy(() -> ArrivedRange.of(whole, "lost", LOG_END, routing("peer", 1, Map.of(FIRST, "a"))))
                .isInstanceOf(Refused.class);
    }

    private static Optional<ArrivedRange> arrival(Object... owners) {
        BsonDocument chunk = chunk(new BsonInt32(0), new BsonMaxKey(), "lost").append("history", history(owners));
        return ArrivedRange.of(chunk, "lost", LOG_END, routing("peer", 1, Map.of(FIRST, "a")));
    }

    /** Pairs of a shard and a second, newest first. */
    private static BsonArray history(Object... owners) {
        return new BsonArray(Lists.transform(
                Lists.partition(List.of(owners), 2),
                pair -> Fields.of("shard", pair.getFirst(), "validAfter", new BsonTimestamp((int) pair.getLast(), 0))));
    }

    private void assertRefused(String words, StoredRouting before, StoredRouting now, CatalogEntry... stored) {
        assertThatThrownBy(() -> today(before, now, stored))
                .isInstanceOf(Refused.class)
                .hasMessageContaining(words);
    }

    private Collection<CatalogEntry> today(StoredRouting before, StoredRouting now, CatalogEntry... stored) {
        return new MissedDefinitions("lost", before, now, _ -> peerBefore, _ -> peerNow)
                .applyTo(List.of(stored))
                .values();
    }

    private static CatalogEntry entry(String name, UUID uuid, String... indexes) {
        return new CatalogEntry(
                "db",
                name,
                uuid,
                new BsonDocument(),
                Stream.of(indexes)
                        .map(index -> Fields.of("v", 2, "key", Fields.of(index, 1), "name", index))
                        .toList());
    }

    /** In each collection the peer owns the negative keys. */
    private static StoredRouting routing(String primary, int identity, Map<UUID, String> sharded) {
        ChunkTable.Builder chunks = new ChunkTable.Builder();
        chunks.add(RawDocument.of(chunk(new BsonMinKey(), new BsonInt32(0), "peer")));
        chunks.add(RawDocument.of(chunk(new BsonInt32(0), new BsonMaxKey(), "lost")));
        ChunkTable table = chunks.build().orElseThrow();
        return new StoredRouting(
                Map.of("db", Fields.of("primary", primary, "version", Fields.of("uuid", identity))),
                Maps.transformValues(
                        sharded,
                        name -> new CollectionAt.Sharding(
                                Fields.of("_id", "db." + name, "key", Fields.of("k", 1)), table, List.of())));
    }

    private static BsonDocument chunk(BsonValue min, BsonValue max, String shard) {
        return Fields.of(
                "uuid",
                FIRST,
                "min",
                Fields.of("k", min),
                "max",
                Fields.of("k", max),
                "shard",
                shard,
                "lastmod",
                new BsonTimestamp(1, 1));
    }
}
