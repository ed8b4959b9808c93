package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Unexamined;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.compaction.ModelGroup;
import cutline.run.Cursor;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;

class RegularCollectionsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final UUID FIRST = Runs.collection(0);

    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 20);

    @Test
    void nothingIsKnownWithoutAnImageOfThisEpoch() {
        assertThat(ofNewHolder().contains(FIRST, PATIENCE)).isFalse();
        group.done("first", group.copy("first", 2));
        group.advance(5, 50);
        assertThat(ofNewHolder().contains(FIRST, PATIENCE)).isTrue();
        group.moveInAGap();
        assertThat(ofNewHolder().contains(Runs.collection(1), PATIENCE)).isFalse();
    }

    @Test
    void anIrregularDocumentInTheImageCounts() {
        group.done("first", group.copy("first", 2, version(99, Kind.IMAGE, "{_id: 99, a: 1, a: 2}")));
        assertThat(ofNewHolder().contains(FIRST, PATIENCE)).isFalse();
    }

    @Test
    void soDoesOneThatAnEarlierHolderLoggedAlsoOnceARestoreByFilesHasMovedIt() {
        group.done("first", group.copy("first", 2));
        group.unsetUnexamined(99, "a: 1, a: 2");
        assertThat(ofNewHolder().contains(FIRST, PATIENCE)).isFalse();
        group.restore("restore", group.snapshot(), () -> {});
        assertThat(ofNewHolder().contains(Runs.collection(1), PATIENCE)).isFalse();
    }

    @Test
    void andOneThatThisHolderSeesAfterTheStoreHasAnswered() {
        group.done("first", group.copy("first", 2));
        RegularCollections regular = ofNewHolder();
        regular.accept(version(1, Kind.DIFF, "{u: {x: {a: 1, b: 2}}}"));
        assertThat(regular.contains(FIRST, PATIENCE)).isTrue();
        regular.accept(version(1, Kind.DIFF, "{u: {x: {a: 1, a: 2}}}"));
        assertThat(regular.contains(FIRST, PATIENCE)).isFalse();
    }

    @Test
    void aStoreThatFailsSparesNoLook() {
        RegularCollections regular = new RegularCollections(() -> {
            throw new IllegalStateException("away");
        });
        assertThat(regular.contains(FIRST, PATIENCE)).isFalse();
        assertThat(regular.contains(FIRST, Duration.ZERO)).isFalse();
    }

    /** There is no member, so a read would fail. */
    @Test
    void aFloodOnARegularCollectionIsNotReadBackAndIsLeftForTheSearch() {
        group.done("first", group.copy("first", 2));
        List<Version> flood = IntStream.rangeClosed(1, 2 * AmbiguousUpdates.UPDATES_IN_A_FLOOD)
                .mapToObj(id -> version(id, Kind.DIFF, "{d: {a: false}}"))
                .toList();
        Map<UUID, Unexamined> unexamined = new HashMap<>();
        try (AmbiguousUpdates ambiguous = new AmbiguousUpdates(() -> null, () -> null, ofNewHolder(), PATIENCE)) {
            for (int id = 1; id <= flood.size(); id++) {
                ambiguous.accept(flood.get(id - 1), "db.c", RawDocument.of(Runs.document(id)));
            }
            assertThat(ambiguous.endSlice(unexamined).apply(Cursor.of(flood)).toList())
                    .isEqualTo(flood);
        }
        assertThat(unexamined.values())
                .containsExactly(new Unexamined(
                        FIRST, flood.getFirst().time(), flood.getLast().time()));
    }

    private RegularCollections ofNewHolder() {
        return RegularCollections.of(
                archive,
                ModelGroup.PLAIN,
                archive.log("g").tail().state().openEpoch().orElseThrow());
    }

    private Version version(int id, Kind kind, String body) {
        ClusterTime time =
                kind == Kind.IMAGE ? group.now() : ClusterTime.of(group.now().seconds() + 1, id);
        return new Version(
                Runs.documentKey(0, id),
                time,
                0,
                kind,
                RawDocument.of(RawBsonDocument.parse(body)).copy());
    }
}
