package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Request.Method;
import cutline.restore.plan.Scope;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a failed restore leaves, and which restores may repair that. */
class StateTest {
    private static final int MORNING = 100;
    private static final int NOON = 200;

    @Test
    void afterAFailedSwitchOnlyALoadMayGoToAnotherTime() {
        Dirty left = failIn(Phase.SWITCHING, MORNING, null).dirty();

        assertThatThrownBy(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .hasMessageContaining("--method load");
        assertThatCode(() -> left.requireRepairedBy(request(NOON, Method.LOAD))).doesNotThrowAnyException();
        assertThatCode(() -> left.requireRepairedBy(request(MORNING, Method.REWIND)))
                .doesNotThrowAnyException();
    }

    @Test
    void thatOutlastsAnotherFailure() {
        Dirty left = failIn(Phase.CHANGING, NOON, failIn(Phase.SWITCHING, MORNING, null))
                .dirty();

        assertThatThrownBy(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .hasMessageContaining("--method load");
    }

    @Test
    void beforeTheSwitchNothingWasDropped() {
        Dirty left = failIn(Phase.CHANGING, MORNING, null).dirty();

        assertThatCode(() -> left.requireRepairedBy(request(NOON, Method.REWIND)))
                .doesNotThrowAnyException();
    }

    @Test
    void accountsThatMayBeHalfRestoredAreRepairedOnlyWithUsers() {
        Request withUsers = request(MORNING, Method.LOAD, true);
        Dirty left = failIn(Phase.SWITCHING, withUsers, null).dirty();

        assertThatThrownBy(() -> left.requireRepairedBy(request(MORNING, Method.LOAD)))
                .hasMessageContaining("--users");
        assertThatCode(() -> left.requireRepairedBy(withUsers)).doesNotThrowAnyException();
    }

    @Test
    void soAreThoseThatAnEarlierReleaseLeft() {
        Dirty left = asEarlierReleaseWrote(failIn(Phase.SWITCHING, request(MORNING, Method.LOAD, true), null), null);

        assertThatThrownBy(() -> left.requireRepairedBy(request(MORNING, Method.LOAD)))
                .hasMessageContaining("with --users");
    }

    @Test
    void anEarlierReleasesRestoreWithoutUsersIsRepairedWithout() {
        Dirty left = asEarlierReleaseWrote(failIn(Phase.SWITCHING, MORNING, null), null);

        assertThatCode(() -> left.requireRepairedBy(request(MORNING, Method.LOAD)))
                .doesNotThrowAnyException();
    }

    @Test
    void ifAnotherRestoreHasReplacedItsRequestTheRepairTakesUsers() {
        Dirty left = asEarlierReleaseWrote(failIn(Phase.SWITCHING, MORNING, null), "another");

        assertThatThrownBy(() -> left.requireRepairedBy(request(MORNING, Method.LOAD)))
                .hasMessageContaining("perhaps with --users");
        assertThatCode(() -> left.requireRepairedBy(request(MORNING, Method.LOAD, true)))
                .doesNotThrowAnyException();
    }

    /** Release 0.2.1's mark has no {@code users}. {@code laterRestore} has taken the row since, and changed nothing. */
    private static Dirty asEarlierReleaseWrote(State state, @Nullable String laterRestore) {
        BsonDocument row = Records.toDocument(state);
        Verify.verifyNotNull(row.getDocument("dirty").remove("users"));
        if (laterRestore != null) {
            row.put("operation", new BsonString(laterRestore));
        }
        return Verify.verifyNotNull(Records.fromDocument(row, State.class).dirty());
    }

    @Test
    void aCopyThatFailsWhileItRestoresAccountsSaysSo() {
        Scope copy = new Scope(List.of("shop.orders"), "shop.copy");
        Request request =
                new Request(ClusterTime.of(NOON, 0), null, copy, Method.LOAD, List.of(), true, false, true, List.of());

        assertThat(failIn(Phase.SWITCHING, request, null).verdict().toString())
                .contains("Users and roles may be partly restored")
                .doesNotContain("No existing data");
    }

    /** A leader began the span and died. Its successor met a client's write, and was asking for the block. */
    @Test
    void aFailureBeforeTheFirstChangeLeavesNoSpanOpen() {
        Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
        DirtySpans spans = new DirtySpans(control);
        spans.begin("restore", ClusterTime.of(NOON, 1));
        State cancelled = State.begin("restore", request(MORNING, Method.LOAD), Placement.NONE, null)
                .with(new State.Block(false, true, ClusterTime.of(NOON, 2), null))
                .in(Phase.BLOCKING)
                .cancelled("cancelled");

        TargetArchive.settle(control, cancelled);

        assertThat(new Rows<>(control.table(), DirtySpans.ROW, DirtySpans.Spans.class)
                        .value(Rows.ONLY)
                        .orElseThrow()
                        .spans())
                .noneMatch(DirtySpan::isOpen);
    }

    private static State failIn(Phase phase, int second, State previous) {
        return failIn(phase, request(second, Method.LOAD), previous);
    }

    private static State failIn(Phase phase, Request request, State previous) {
        return State.begin("restore" + request.time(), request, Placement.NONE, previous)
                .changing(new State.Frozen(1, 0, ClusterTime.MIN, false))
                .in(phase)
                .failed("an error", null);
    }

    private static Request request(int second, Method method) {
        return request(second, method, false);
    }

    private static Request request(int second, Method method, boolean users) {
        return new Request(
                ClusterTime.of(second, 0), null, Scope.EVERYTHING, method, List.of(), users, false, true, List.of());
    }
}
