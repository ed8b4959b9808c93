package cutline.rebuild.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.kit.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonMinKey;
import org.bson.BsonObjectId;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store has {@code db.c} with one range on each of the shards a and b. The log ends at second 100. */
class RoutingMendTest {
    private static final UUID OLD = UUID.randomUUID();
    private static final UUID NEW = UUID.randomUUID();
    private static final UUID MOVE = UUID.randomUUID();
    private static final ClusterTime NOW = at(200);

    private final Shard a = new Shard("a");
    private final Shard b = new Shard("b");
    private CollectionRouting inStore = routing("db.c", OLD, 50, 5, "a", "b");

    private static final class Shard {
        final String name;
        final Map<UUID, String> collections = new HashMap<>(Map.of(OLD, "db.c"));
        final Set<UUID> created = new HashSet<>();
        final Set<UUID> released = new HashSet<>();
        final Set<UUID> halfCached = new HashSet<>();
        final List<BsonDocument> databases = new ArrayList<>();
        final List<CollectionRouting> cached = new ArrayList<>();
        final List<Witness.Command> commands = new ArrayList<>();
        final List<Witness.Migration> migrations = new ArrayList<>();

        Shard(String name) {
            this.name = name;
        }

        void create(String namespace) {
            collections.put(NEW, namespace);
            created.add(NEW);
        }

        void led(String kind, String namespace, String row, boolean hasEnded) {
            commands.add(new Witness.Command(kind, namespace, BsonDocument.parse(row), at(101), hasEnded));
        }

        void gaveFirstRange(String to, int second, boolean isCommitted) {
            migrations.add(new Witness.Migration(MOVE, OLD, bound(0), bound(1), to, at(second), isCommitted));
        }

        Witness witness() {
            return new Witness(
                    name, collections, created, databases, cached, commands, migrations, released, halfCached);
        }
    }

    @Test
    void theNewestCacheWinsAndEveryVersionIsAboveWhatARouterMayHaveSeen() {
        a.cached.add(routing("db.c", OLD, 50, 4, "a", "a"));
        b.cached.add(routing("db.c", OLD, 50, 6, "b", "b"));

        assertThat(owners()).containsExactly("b", "b");
        assertThat(only().chunks().get())
                .allMatch(chunk -> chunk.getTimestamp("lastmod").getTime() == 1006);
    }

    @Test
    void aCommittedMigrationThatNoCacheShowsIsRefused() {
        a.gaveFirstRange("b", 101, true);

        assertRefused("moved to b");
    }

    @Test
    void anUndecidedMigrationStaysWithItsDonorOnlyIfItsRecipientCannotHaveServed() {
        a.gaveFirstRange("b", 101, false);
        assertThat(owners()).containsExactly("a", "b");

        b.released.add(MOVE);
        assertRefused("moved to b");

        b.released.clear();
        b.halfCached.add(OLD);
        assertRefused("moved to b");
    }

    /** Its oplog would show that, but a witness does not say it yet. Either shard then has the whole range. */
    @Test
    @ExpectedFailure(
            "a rebuild of the config group is refused if the group was lost just after it committed a migration")
    void aMigrationThatNoShardHasReadIsMendedIfItsRecipientTookNoWrite() {
        a.gaveFirstRange("b", 101, false);
        b.released.add(MOVE);

        assertThatCode(this::mend).doesNotThrowAnyException();
    }

    @Test
    void aRangeThatMovedBackIsNotLeftWhereItWasInBetween() {
        a.gaveFirstRange("b", 101, true);
        b.cached.add(routing("db.c", OLD, 50, 6, "b", "b"));
        b.gaveFirstRange("a", 102, false);
        assertThat(owners()).containsExactly("b", "b");

        b.gaveFirstRange("a", 103, true);
        assertRefused("moved to a");

        a.cached.add(routing("db.c", OLD, 50, 7, "a", "b"));
        assertThat(owners()).containsExactly("a", "b");
    }

    @Test
    void aRangeOnAShardThatTheStoreLacksIsRefused() {
        a.cached.add(routing("db.c", OLD, 50, 6, "added", "b"));

        assertRefused("has a range on added");
    }

    @Test
    void aRenameThatNoCacheShowsStartsANewGenerationAndTakesTheZones() {
        List.of(a, b).forEach(shard -> shard.collections.put(OLD, "db.d"));
        a.led("renameCollection", "db.c", "{}", true);

        assertThat(only().namespace()).isEqualTo("db.d");
        assertThat(only().generation()).isEqualTo(NOW.bson());
        assertThat(mend().tables().tags()).containsExactly(Fields.of("ns", "db.d"));
    }

    @Test
    void whatWasDroppedStaysSoWhateverTheCachesSay() {
        List.of(a, b).forEach(shard -> shard.collections.clear());
        b.cached.add(routing("db.c", OLD, 50, 6, "b", "b"));
        b.databases.addAll(List.of(database("db", "a", 10), database("older", "b", 5)));
        a.led("dropDatabase", "db", "{}", true);

        assertThat(mend().tables()).isEqualTo(new RoutingTables(List.of(), List.of(), List.of()));
    }

    @Test
    void aDatabaseThatWasMadeAgainHasItsNewPrimaryShard() {
        List.of(a, b).forEach(shard -> shard.collections.clear());
        a.led("dropDatabase", "db", "{}", true);
        b.create("db.plain");
        assertRefused("db.plain is new on b");

        b.databases.add(database("db", "b", 102));
        assertThat(mend().tables().databases()).containsExactly(database("db", "b", 102));
    }

    @Test
    void aNewCollectionWithNoCacheIsUnshardedOnlyIfItsPrimaryShardAloneHasIt() {
        a.create("db.new");
        a.led("createCollection", "db.new", "{shardKey: {k: 1}}", true);
        assertThat(mend().changes()).singleElement().asString().contains("Run shardCollection again");

        b.create("db.new");
        assertRefused("db.new is new on b");

        b.cached.add(routing("db.new", NEW, 101, 1, "a", "b"));
        assertThat(mend().changes()).containsExactly("db.new was sharded.");
    }

    @Test
    void aMovedCollectionThatWasShardedTakesItsDefinitionFromTheCache() {
        BsonDocument moved = inStore.entry().clone();
        moved.putAll(Fields.of("unsplittable", true, "unique", false, "noBalance", true));
        inStore = CollectionRouting.of(
                moved, List.of(inStore.chunks().get().getFirst().append("max", bound(2))));
        a.led("createCollection", "db.c", "{shardKey: {k: 1}}", true);
        assertThat(mend().changes()).singleElement().asString().contains("Run shardCollection again");

        CollectionRouting sharded = routing("db.c", OLD, 101, 2, "a", "b");
        sharded.entry().putAll(Fields.of("unique", true, "noBalance", false));
        b.cached.add(sharded);
        assertThat(only().entry())
                .doesNotContainKey("unsplittable")
                .containsAllEntriesOf(Fields.of("unique", true, "noBalance", true));
        assertThat(mend().changes()).containsExactly("db.c was sharded.");

        sharded.entry().putAll(Fields.of("unsplittable", true));
        assertRefused("has several ranges, but is not sharded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"movePrimary", "reshardCollection", "refineCollectionShardKey", "aLaterReleasesCommand"})
    void anyOtherCommandIsRefusedUnlessItIsStillAtItsStart(String kind) {
        a.led(kind, "db.c", "{phase: 'unset'}", false);
        assertThat(mend().changes()).isEmpty();

        a.led(kind, "db.c", "{}", true);
        assertRefused(kind + " on db.c ended after");
    }

    @Test
    void aCommandThatMayHaveChangedTheRoutingAndHasNotEndedIsRefused() {
        a.led("renameCollection", "db.c", "{phase: 'unblockCRUD'}", false);

        assertRefused("in the middle of renameCollection on db.c");
    }

    private void assertRefused(String reason) {
        assertThatThrownBy(this::mend).isInstanceOf(Refused.class).hasMessageContaining(reason);
    }

    private List<String> owners() {
        return only().chunks().get().stream()
                .map(chunk -> Fields.text(chunk, "shard"))
                .toList();
    }

    private CollectionRouting only() {
        List<CollectionRouting> collections = mend().tables().collections();
        assertThat(collections).hasSize(1);
        return collections.getFirst();
    }

    private RoutingMend.Mended mend() {
        RoutingTables stored =
                new RoutingTables(List.of(database("db", "a", 10)), List.of(inStore), List.of(Fields.of("ns", "db.c")));
        return new RoutingMend(stored, List.of(a.witness(), b.witness()), at(100), NOW).run();
    }

    private static CollectionRouting routing(String namespace, UUID uuid, int since, int version, String... owners) {
        BsonDocument entry =
                Fields.of("_id", namespace, "uuid", uuid, "timestamp", at(since).bson());
        entry.putAll(Fields.of("key", Fields.of("k", 1), "lastmodEpoch", new BsonObjectId()));
        return CollectionRouting.of(
                entry,
                IntStream.range(0, 2)
                        .mapToObj(i -> Fields.of("min", bound(i), "max", bound(i + 1), "shard", owners[i])
                                .append("lastmod", new BsonTimestamp(version, i)))
                        .toList());
    }

    private static BsonDocument bound(int number) {
        return Fields.of("k", List.of(new BsonMinKey(), 0, new BsonMaxKey()).get(number));
    }

    private static BsonDocument database(String name, String primary, int since) {
        return Fields.of(
                "_id",
                name,
                "primary",
                primary,
                "version",
                Fields.of("timestamp", at(since).bson()));
    }

    private static ClusterTime at(int second) {
        return ClusterTime.of(second, 1);
    }
}
