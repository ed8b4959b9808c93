package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.compaction.Compactor;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An epoch ends at 20 and the next runs from 50 to 60. A slice with a change at 25 is stored after that. */
class LatePartTest {
    private static final Group GROUP = new Group("g", "set", "set", Group.Role.REPLICA_SET);

    private final Archive archive = new Archive(new MemoryStore());
    private final ChainWriter<LogState, RunRef> log = archive.log(GROUP.id()).takeOver(1, "log");
    private RunRef slice;
    private long lateLink;

    @BeforeEach
    void fillTheGapAfterAllElseIsMerged() {
        log.commit(log.state().with(new Epoch(1, at(10), at(20), List.of(), "a gap"), null, 0), List.of(), List.of());
        runOnTo(60);
        archive.layers(GROUP.id())
                .takeOver(1, "compaction")
                .commit(Layers.EMPTY.absorbing(log.tail().index() + 1, at(60), List.of()), List.of(), List.of());
        slice = log.put(RunWriter.write(
                List.of(Runs.version(Runs.documentKey(0, 1), 25, Version.Kind.INSERT, Runs.document(1)))));
        log.commit(
                log.state().withLate(1, new LatePart(at(30), List.of(), null, at(60)), slice.storedBytes()),
                List.of(slice),
                List.of(slice.object()));
        lateLink = log.tail().index();
        runOnTo(70);
    }

    @Test
    void itsTimesAreCoveredAndItsSliceIsFound() {
        assertThat(view().isLogWhole(at(10), at(30))).isTrue();
        assertThat(view().isLogWhole(at(10), at(31))).isFalse();
        assertThat(view().logRuns(at(10), at(30)).all()).containsExactly(slice);
    }

    @Test
    void aReaderThatKnowsNothingOfItSeesTheEpochEndWhereItDid() {
        assertThat(view().log().epochs().getFirst().settled()).isEqualTo(at(20));
    }

    @Test
    void itsLossFailsItsTimesAndNoEarlierOnes() {
        String link = archive.log(GROUP.id()).linkKey(lateLink);
        List.of(link, slice.object()).forEach(archive.store()::delete);

        assertThat(view().logRuns(at(10), at(30)).all())
                .extracting(RunRef::object)
                .containsExactly(link);
        assertThat(view().logRuns(at(10), at(20)).all()).isEmpty();
    }

    /** It may hold a document that has been erased since, and that must leave the store with its own time. */
    @Test
    void itsSliceExpiresWithoutWaitingForThoseThatWereStoredBesideIt() {
        RunRef current = log.put(RunWriter.write(
                List.of(Runs.version(Runs.documentKey(0, 2), 75, Version.Kind.INSERT, Runs.document(2)))));
        log.commit(
                log.state().with(new Epoch(2, at(50), at(80), List.of(), null), null, 0),
                List.of(current),
                List.of(current.object()));

        new Compactor(archive, GROUP, 2).mergeLog();

        assertThat(view().logRuns(at(10), at(30)).all())
                .extracting(RunRef::oldest)
                .containsExactly(at(25));
        assertThat(view().layers().expiring(List.of(), at(50)).layers())
                .extracting(Layer::oldest)
                .containsExactly(at(75));
    }

    private void runOnTo(long time) {
        log.commit(log.state().with(new Epoch(2, at(50), at(time), List.of(), null), null, 0), List.of(), List.of());
    }

    private GroupView view() {
        return archive.group(GROUP, archive.contents());
    }

    private static ClusterTime at(long time) {
        return new ClusterTime(time);
    }
}
