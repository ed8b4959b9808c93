package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.LatePart;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A turn that fills a gap in the log heeds no erasure that is recorded after its start, so {@code forget} must notice one. */
class ForgetBesideAFillTest {
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 5);
    private List<LatePart> before = List.of();

    @BeforeEach
    void beginToFill() {
        group.done("first", group.copy("first", 1));
        store(filledTo(group.now().next()));
        before = ForgetCommand.lateParts(archive);
    }

    @Test
    void aTurnThatEndsAfterTheErasureIsNoticed() {
        Runnable turnEnds = () -> store(filledTo(group.now().next().next()));

        assertThat(ForgetCommand.wasFilledSince(before, archive, turnEnds)).isTrue();
    }

    @Test
    void soIsTheLastTurn() {
        Runnable turnEnds = () -> store(filledTo(group.now().next().next()).closed());

        assertThat(ForgetCommand.wasFilledSince(before, archive, turnEnds)).isTrue();
    }

    @Test
    void aFillThatEndsWithNothingMoreIsNoObstacle() {
        Runnable givesUp = () -> store(before.getFirst().closed());

        assertThat(ForgetCommand.wasFilledSince(before, archive, givesUp)).isFalse();
    }

    private LatePart filledTo(ClusterTime time) {
        return new LatePart(time, List.of(), new LogPosition(time, 1, 1, time), group.now());
    }

    private void store(LatePart late) {
        Chain<LogState, RunRef> log = archive.log(ModelGroup.PLAIN.id());
        ChainWriter<LogState, RunRef> holder = log.takeOver(log.tail().token() + 1, "filler");
        holder.commit(
                holder.state().withLate(holder.state().epochs().getFirst().number(), late, 0), List.of(), List.of());
    }
}
