package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.past.ChunkTable;
import cutline.past.CollectionAt;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.junit.jupiter.api.Test;

/** What the other groups remember of commands in the seconds that the shard "lost" has no log of. */
class MissedDefinitionsTest {
    static final UUID FIRST = new UUID(1, 1);
    private static final UUID SECOND = new UUID(1, 2);

    private final Map<UUID, CatalogEntry> peerBefore = new HashMap<>();
    private final Map<UUID, CatalogEntry> peerNow = new HashMap<>();
    private final List<ArrivedRange> arrived = new ArrayList<>();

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
    void anUnshardedCollectionThatMayOnlyHaveLostItsRoutingKeepsItsDocuments() {
        StoredRouting none = routing("lost", 1, Map.of());

        assertThat(today(alone("{unsplittable: true}"), none, entry("a", FIRST)))
                .containsExactly(entry("a", FIRST));
        assertThat(today(alone("{}"), none, entry("a", FIRST))).isEmpty();
    }

    @Test
    void whatMayBeARenameIntoAnotherDatabaseIsRefused() {
        assertRefused(
                "db.a may have been renamed to other.a",
                routing("peer", 1, Map.of(FIRST, "a"), "lost", "lost", "{unsplittable: true}"),
                routing("peer", 1, Map.of(SECOND, "a"), "lost", "lost", "{unsplittable: true, _id: 'other.a'}"),
                entry("a", FIRST));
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
    void aCollectionThatWasShardedThenGetsItsKeysIndexAndLosesThoseThatTheKeyForbids() {
        CatalogEntry own = entry("a", FIRST, "k", "u", "other");
        own.indexes().getLast().put("unique", BsonBoolean.TRUE);
        StoredRouting now = routing("lost", 1, Map.of(FIRST, "a"), "lost", "lost", "{unique: true}");

        assertThat(today(routing("lost", 1, Map.of()), now, own))
                .flatMap(CatalogEntry::indexes)
                .map(spec -> CatalogEntry.indexName(spec) + " " + Fields.flag(spec, "unique", false))
                .containsExactly("k_1 true", "other false");
    }

    @Test
    void aLongerKeyGetsItsIndexToo() {
        assertThat(today(alone("{}"), alone("{key: {k: 1, n: 1}}"), entry("a", FIRST, "k")))
                .flatMap(CatalogEntry::indexes)
                .map(CatalogEntry::indexName)
                .containsExactly("k", "k_1_n_1");
    }

    @Test
    void withItsFirstRangeItTakesTheDonorsIndexes() {
        peerBefore.put(FIRST, entry("a", FIRST, "k", "built"));
        peerNow.putAll(peerBefore);
        arrived.add(new ArrivedRange(FIRST, new BsonDocument(), new BsonDocument(), "peer", ClusterTime.MAX));

        assertThat(today(
                        routing("lost", 1, Map.of(FIRST, "a"), "peer", "peer", "{}"),
                        alone("{}"),
                        entry("a", FIRST, "k", "dropped")))
                .containsExactly(entry("a", FIRST, "k", "built"));
    }

    @Test
    void aPeerThatGotItsFirstRangeThenShowsWhatItHad() {
        peerNow.put(FIRST, entry("a", FIRST, "k", "built"));

        assertThat(today(alone("{}"), routing("lost", 1, Map.of(FIRST, "a")), entry("a", FIRST, "k", "dropped")))
                .containsExactly(entry("a", FIRST, "k", "built"));
    }

    @Test
    void aDefinitionThatOnlyTheRoutingHintsAtIsRefused() {
        assertRefused(
                "other buckets",
                alone("{timeseriesFields: {granularity: 'seconds'}}"),
                alone("{timeseriesFields: {granularity: 'hours'}}"),
                withOptions("{timeseries: {granularity: 'seconds'}}"));
        assertRefused(
                "a collation", routing("lost", 1, Map.of()), alone("{}"), withOptions("{collation: {locale: 'fr'}}"));
    }

    @Test
    void aViewThatACollectionHasReplacedIsRefused() {
        MissedViews views = new MissedViews(List.of(), Map.of(FIRST, entry("a", FIRST)));
        BsonDocument other = Fields.of("_id", "db.b", "viewOn", "c");

        assertThat(views.follow(other)).contains(other);
        assertThatThrownBy(() -> views.follow(Fields.of("_id", "db.a", "viewOn", "c")))
                .isInstanceOf(Refused.class);
    }

    private static CatalogEntry withOptions(String options) {
        return new CatalogEntry("db", "a", FIRST, BsonDocument.parse(options), List.of());
    }

    private static StoredRouting alone(String settings) {
        return routing("lost", 1, Map.of(FIRST, "a"), "lost", "lost", settings);
    }

    private void assertRefused(String words, StoredRouting before, StoredRouting now, CatalogEntry... stored) {
        assertThatThrownBy(() -> today(before, now, stored))
                .isInstanceOf(Refused.class)
                .hasMessageContaining(words);
    }

    private Collection<CatalogEntry> today(StoredRouting before, StoredRouting now, CatalogEntry... stored) {
        return new MissedDefinitions("lost", before, now, arrived, _ -> peerBefore, _ -> peerNow)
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
        return routing(primary, identity, sharded, "peer", "lost", "{}");
    }

    static StoredRouting routing(
            String primary,
            int identity,
            Map<UUID, String> sharded,
            String negative,
            String positive,
            String settings) {
        ChunkTable.Builder chunks = new ChunkTable.Builder();
        chunks.add(RawDocument.of(chunk(new BsonMinKey(), new BsonInt32(0), negative)));
        chunks.add(RawDocument.of(chunk(new BsonInt32(0), new BsonMaxKey(), positive)));
        ChunkTable table = chunks.build().orElseThrow();
        return new StoredRouting(
                Map.of("db", Fields.of("primary", primary, "version", Fields.of("uuid", identity))),
                Maps.transformValues(sharded, name -> {
                    BsonDocument listed = Fields.of("_id", "db." + name, "key", Fields.of("k", 1));
                    listed.putAll(BsonDocument.parse(settings));
                    return new CollectionAt.Sharding(listed, table, List.of());
                }));
    }

    static BsonDocument chunk(BsonValue min, BsonValue max, String shard) {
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
