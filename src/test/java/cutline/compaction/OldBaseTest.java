package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.inspect.TrialFold;
import cutline.lab.judge.Snapshot;
import cutline.lab.judge.Stored;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.store.Fixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real store in which release 0.1.0 compacted documents whose {@code _id} its fold had moved or lost. */
class OldBaseTest {
    private static final List<String> MENDED_ALONE = List.of("lostObjectIds", "untouched");
    private static final List<String> MENDED_FROM_THE_IMAGE = List.of("moved", "lostNumbers", "lostStrings");

    private final Fixture fixture = Fixture.named("0.1.0-moved-ids");
    private final Archive archive = new Archive(fixture.open());

    @Test
    void itsLogAndItsBaseGiveWhatTheServerHeld() throws IOException {
        assertThat(shard().sourcesAt(timeOf(compacted())).mayHoldWrongIds()).isTrue();
        for (Snapshot held : fixture.snapshots()) {
            assertHolds(held, MENDED_ALONE);
            assertHolds(held, MENDED_FROM_THE_IMAGE);
        }
    }

    @Test
    void onceTheImageHasExpiredOnlyWhatCannotBeMendedIsRefused() throws IOException {
        Snapshot held = compacted();
        expireTheImage();

        assertHolds(held, MENDED_ALONE);
        for (String name : MENDED_FROM_THE_IMAGE) {
            assertThatThrownBy(() -> summary(held, name))
                    .isInstanceOf(Unfoldable.class)
                    .hasMessageContainingAll("ids." + name, "lost its _id");
        }
        assertThatThrownBy(() -> TrialFold.run(ClusterAt.of(archive.view(), timeOf(held)), _ -> {}))
                .isInstanceOf(Unfoldable.class);
        assertThatThrownBy(this::compact).isInstanceOf(Unfoldable.class);
    }

    @Test
    void itsBaseIsWrittenAgainBeforeTheImageExpires() throws IOException {
        compact();
        expireTheImage();

        assertThat(shard().sourcesAt(timeOf(compacted())).mayHoldWrongIds()).isFalse();
        assertHolds(compacted(), MENDED_ALONE);
        assertHolds(compacted(), MENDED_FROM_THE_IMAGE);
    }

    private void compact() {
        GroupView shard = shard();
        LayersWriter layers = new LayersWriter(
                archive.layers(shard.group().id()).takeOver(shard.layersTail().token() + 1, "test"), () -> {});
        BaseWriter writer = new BaseWriter(archive, shard.group(), layers, CompactionJob.PIECE_BYTES);
        int steps = 0;
        while (writer.step()) {
            assertThat(++steps).isLessThan(10);
        }
    }

    private void expireTheImage() {
        String id = shard().group().id();
        archive.ledger()
                .update(ledger -> ledger.withBackups(ledger.backups().stream()
                        .map(backup -> backup.withBases(backup.bases().stream()
                                .filter(base -> !base.group().equals(id))
                                .toList()))
                        .toList()));
    }

    private void assertHolds(Snapshot held, List<String> names) {
        assertThat(names)
                .allSatisfy(name -> assertThat(summary(held, name))
                        .isEqualTo(Stored.summary(held.namespaces().get("ids." + name))));
    }

    private String summary(Snapshot at, String name) {
        ClusterAt cluster = ClusterAt.of(archive.view(), timeOf(at));
        CollectionAt collection = cluster.collection("ids", name).orElseThrow();
        return Stored.summary(
                collection.parts().stream()
                        .flatMap(part -> cluster.documents(collection, part).map(Folded::bytes).toList().stream())
                        .iterator(),
                false);
    }

    private GroupView shard() {
        return archive.view().groups().stream()
                .filter(group -> group.group().shard().equals("shard0"))
                .findAny()
                .orElseThrow();
    }

    private Snapshot compacted() throws IOException {
        return fixture.snapshot("compacted");
    }

    private static ClusterTime timeOf(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time());
    }
}
