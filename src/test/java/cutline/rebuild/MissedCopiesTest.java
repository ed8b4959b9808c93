package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** The shard "lost" has stored {@code db.a}. The rows are as MongoDB 8.0 and 8.3 write them. */
class MissedCopiesTest {
    private static final UUID SOURCE = MissedDefinitionsTest.FIRST;
    private static final UUID COPY = new UUID(1, 2);
    private static final StoredRouting UNTRACKED = new StoredRouting(Map.of(), Map.of());

    private final List<BsonDocument> changelog = new ArrayList<>();
    private List<CatalogEntry> stored = List.of(entry(SOURCE));
    private List<CatalogEntry> today = List.of();
    private StoredRouting before = UNTRACKED;
    private StoredRouting now = UNTRACKED;

    @Test
    void aDroppedCollectionThatHadGoneToAnotherDatabaseIsRefused() {
        rename("db.a", "db.b");
        rename("db.other", "fresh.other");
        assertAccepted();

        rename("db.b", "fresh.c");
        assertRefused("db.a was renamed to fresh.c");
    }

    @Test
    void thatRenameLosesNothingIfTheOriginalIsKeptOrLayElsewhere() {
        rename("db.a", "fresh.a");
        today = stored;
        assertAccepted();

        today = List.of();
        before = tracked(SOURCE, "a", "peer");
        assertAccepted();
    }

    @Test
    void aMoveThatAnUntrackingHidesIsRefused() {
        before = tracked(SOURCE, "a", "peer");
        reshard();
        note("peer", "untrackCollection.end", "db.a", Fields.of());
        assertAccepted();

        rename("db.a", "db.b");
        note("lost", "untrackCollection.end", "db.b", Fields.of());
        assertRefused("db.a was resharded or moved");

        stored = List.of(entry(COPY));
        today = stored;
        assertAccepted();
    }

    @Test
    void soIsOneThatARenameHides() {
        reshard();
        rename("db.a", "db.b");
        now = tracked(COPY, "b", "peer");
        assertAccepted();

        today = stored;
        assertRefused("db.a was resharded or moved");

        today = List.of();
        now = tracked(COPY, "b", "lost");
        assertRefused("db.a was resharded or moved");
    }

    @Test
    void aReshardThatWasAbortedCopiedNothing() {
        reshard();
        now = tracked(SOURCE, "a", "lost");
        today = stored;

        assertAccepted();
    }

    @Test
    void aDatabaseThatCameToItIsRefusedWhateverFollowed() {
        note("peer", "movePrimary.commit", "other", Fields.of("from", "peer", "to", "third"));
        assertAccepted();

        note("third", "movePrimary.commit", "other", Fields.of("from", "third", "to", "lost"));
        assertRefused("movePrimary moved the database other");
    }

    private void rename(String from, String to) {
        note("lost", "renameCollection.end", from, Fields.of("source", from, "destination", to));
    }

    private void reshard() {
        note(
                "config",
                "resharding.coordinator.transition",
                "db.a",
                Fields.of("newState", "done", "collectionUUID", SOURCE.toString(), "reshardingUUID", COPY.toString()));
    }

    private void note(String shard, String what, String namespace, BsonDocument details) {
        changelog.add(Fields.of("shard", shard, "what", what, "ns", namespace, "details", details));
    }

    private void assertAccepted() {
        assertThatCode(this::check).doesNotThrowAnyException();
    }

    private void assertRefused(String words) {
        assertThatThrownBy(this::check).isInstanceOf(Refused.class).hasMessageContaining(words);
    }

    private void check() {
        new MissedCopies("lost", before, now, changelog)
                .requireNoneMatters(stored, Maps.uniqueIndex(today, CatalogEntry::uuid));
    }

    private static StoredRouting tracked(UUID uuid, String name, String owner) {
        return MissedDefinitionsTest.routing("lost", 1, Map.of(uuid, name), owner, owner, "{unsplittable: true}");
    }

    private static CatalogEntry entry(UUID uuid) {
        return new CatalogEntry("db", "a", uuid, new BsonDocument(), List.of());
    }
}
