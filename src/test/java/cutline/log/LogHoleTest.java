package cutline.log;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.LogState;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The bucket is put back to the moment of a backup, three links ago. */
class LogHoleTest {
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 10);
    private final Chain<LogState, RunRef> log = archive.log(PLAIN.id());
    private long kept;
    private LogState inTheBucket = LogState.EMPTY;

    @BeforeEach
    void write() {
        model.done("first", model.copy("first", 1));
        kept = log.tail().index();
        inTheBucket = log.tail().state();
        while (log.tail().index() < kept + 3) {
            model.advance(2, 1);
        }
    }

    @Test
    void theLinkOfAHolderThatDiedAsItLandedIsRemoved() {
        loseLinksBefore(log.tail().index());

        assertThat(takeOver().state()).isEqualTo(inTheBucket);
        assertThat(log.between(0, log.tail())).hasSize((int) kept + 2);
    }

    @Test
    void soIsASealThatLandsBeyondTheHole() {
        List<Runnable> once =
                new ArrayList<>(List.of(() -> loseLinksBefore(log.tail().index())));

        ChainWriter<LogState, RunRef> writer = LogHole.takeOverBefore(archive, PLAIN, chain -> {
            ChainWriter<LogState, RunRef> sealed = chain.takeOver(9, "successor");
            once.forEach(Runnable::run);
            once.clear();
            return sealed;
        });

        assertThat(writer.state()).isEqualTo(inTheBucket);
    }

    @Test
    void aLinkThatADoneBackupNeedsStays() {
        model.done("second", model.copy("second", 1));
        LogState whole = log.tail().state();
        archive.store().delete(log.linkKey(log.tail().index() - 1));

        assertThat(takeOver().state()).isEqualTo(whole);
    }

    @Test
    void soDoesALogThatHasGoneOnBeyondItsHole() {
        LogState whole = log.tail().state();
        archive.store().delete(log.linkKey(kept + 1));

        assertThat(takeOver().state()).isEqualTo(whole);
    }

    private void loseLinksBefore(long index) {
        LongStream.range(kept + 1, index).forEach(lost -> archive.store().delete(log.linkKey(lost)));
    }

    private ChainWriter<LogState, RunRef> takeOver() {
        return LogHole.takeOverBefore(archive, PLAIN, chain -> chain.takeOver(9, "successor"));
    }
}
