package cutline.filebuild;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.filebuild.share.Bulletin;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a member may leave its repeats to a peer. */
class AuditTest {
    /** It has no collections, so no receiver is asked for their layout. */
    private static final StretchResult EMPTY = new StretchResult("build", List.of());

    private final Audit audit = new Audit(3, _ -> {});

    @Test
    void aRepeatVouchesOnlyForItsOwnBatch() {
        beginRepeat(1).end(EMPTY);
        audit.endBatch();

        assertThat(bulletin().hasChecked(batch(0, 4))).isTrue();
        assertThat(bulletin().hasChecked(batch(4, 8))).isFalse();
    }

    @Test
    void andForNoneWhileAnotherIsUnderWay() {
        beginRepeat(1).end(EMPTY);
        beginRepeat(2);

        assertThat(bulletin().hasChecked(batch(0, 4))).isFalse();
    }

    @Test
    void aRepeatThatEndsAfterItWasWaivedIsNotTakenForTheNext() {
        Destination.Delivery waived = beginRepeat(1);
        audit.waive();
        waived.end(EMPTY);
        assertThat(audit.isSettled()).isTrue();

        beginRepeat(5);
        assertThat(audit.isSettled()).isFalse();
    }

    private Destination.Delivery beginRepeat(int stretch) {
        audit.pulled(stretch, EMPTY, null);
        return audit.repeat(stretch, null);
    }

    private Bulletin bulletin() {
        byte[] none = {};
        return new Bulletin(
                "build", none, none, none, none, 0, 0, 1, false, audit.checked().toByteArray(), false, false);
    }

    private static BitSet batch(int from, int until) {
        BitSet stretches = new BitSet();
        stretches.set(from, until);
        return stretches;
    }
}
