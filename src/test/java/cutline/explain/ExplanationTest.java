package cutline.explain;

import static cutline.work.Cause.COMPUTING;
import static cutline.work.Cause.DISK;
import static cutline.work.Cause.OTHERS;
import static cutline.work.Cause.PEERS;
import static cutline.work.Cause.SERVER;
import static cutline.work.Cause.STORE;
import static cutline.work.WorkKind.BUILDING;
import static cutline.work.WorkKind.COPYING;
import static cutline.work.WorkKind.CUTTING;
import static cutline.work.WorkKind.RESTARTING;
import static cutline.work.WorkKind.WAITING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.hardware.Demand;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ExplanationTest {
    private final RecordedWork restore = new RecordedWork(Operation.Kind.RESTORE);
    private final RecordedWork backup = new RecordedWork(Operation.Kind.BACKUP);

    @Test
    void givesTheTableOfALargeRestore() {
        Explanation explanation = RecordedWork.largeRestore();

        assertThat(explanation.seconds()).isEqualTo(430);
        assertThat(explanation.limit())
                .isEqualTo(Limit.ofRestore(
                        Collections.nCopies(3, Hardware.unmeasured(2)),
                        new Demand(RecordedWork.BYTES, RecordedWork.BYTES / 2, 0)));
        assertThat(explanation.phases())
                .extracting(PhaseTimes::name)
                .containsExactly("starting", "building", "restarting", "staging", "switching");
        assertThat(explanation.phases()).contains(new PhaseTimes("building", 144, 0, 178, 236, 408));
        assertThat(explanation.sharesUntil()).isEqualTo(246);
        assertThat(explanation.shares().computing()).isCloseTo(171.5 / 246, within(0.01));
        assertThat(explanation.shares().total()).isCloseTo(1, within(1e-9));
        assertThat(explanation.last()).hasSize(144);
        assertThat(explanation.last().getFirst().why())
                .isEqualTo("it waited 4m40s for its disk, against 1.0s on the others");
    }

    @Test
    void theLastToRestartIsNotBlamedForTheOneThatKeptItWaiting() {
        restore.member("a-0")
                .then(BUILDING, COMPUTING, 20)
                .then(WAITING, OTHERS, 20)
                .then(RESTARTING, SERVER, 3)
                .end();
        restore.member("a-1")
                .then(BUILDING, COMPUTING, 20)
                .then(RESTARTING, SERVER, 3)
                .end();
        restore.member("a-2")
                .then(BUILDING, COMPUTING, 22)
                .then(BUILDING, DISK, 15)
                .then(RESTARTING, SERVER, 3)
                .end();

        assertThat(restore.endAt(45).last().getFirst())
                .extracting(Straggler::host, Straggler::cause, Straggler::seconds)
                .as("by what it lost to the others, though most of its time was computing")
                .containsExactly("a-2", DISK, 40.0);
    }

    @Test
    void whereAllAreSlowTheLastHasTheirCause() {
        backup.host("a-0", 0)
                .then(COPYING, STORE, 50)
                .then(COPYING, COMPUTING, 5)
                .end();
        backup.host("b-0", 0)
                .then(COPYING, STORE, 49)
                .then(COPYING, COMPUTING, 9)
                .end();
        backup.host("config-0", 0).then(CUTTING, SERVER, 60).end();

        assertThat(backup.endAt(60).last())
                .extracting(Straggler::host, Straggler::cause)
                .containsExactly(tuple("b-0", STORE), tuple("a-0", STORE));
    }

    @Test
    void aLeaderIsLastOnlyIfItTookFarLongerThanTheShards() {
        backup.host("a-0", 0).then(COPYING, COMPUTING, 5).end();
        backup.host("config-0", 0).then(CUTTING, SERVER, 60).end();

        assertThat(backup.endAt(60).last()).extracting(Straggler::host).containsExactly("config-0", "a-0");
    }

    @Test
    void aHolderThatFellSilentComesBeforeItsSuccessor() {
        backup.host("a-0", 0).then(COPYING, SERVER, 2).goOn(0.1);
        backup.host("a-1", 10).then(COPYING, SERVER, 20).end();
        backup.host("b-0", 0).then(COPYING, SERVER, 21).end();

        Explanation explanation = backup.endAt(31);

        assertThat(explanation.last())
                .extracting(Straggler::host, Straggler::cause, Straggler::seconds)
                .containsExactly(tuple("a-0", SERVER, 30.0), tuple("a-1", PEERS, 30.0), tuple("b-0", SERVER, 21.0));
        assertThat(explanation.last().getFirst().why())
                .isEqualTo("its agent was frozen or down for 29.0s, and a-1 took over");
    }

    @Test
    void aMemberThatNeverWroteIsNamedByItsPeers() {
        restore.member("a-0")
                .then(BUILDING, COMPUTING, 20)
                .then(RESTARTING, SERVER, 3)
                .end();
        restore.member("a-1")
                .then(BUILDING, COMPUTING, 20)
                .then(RESTARTING, SERVER, 3)
                .end();
        restore.member("config-0").then(WAITING, OTHERS, 40).end();

        assertThat(restore.endAt(40).hosts()).extracting(Straggler::host).containsExactly("a-2", "a-0", "a-1");
        assertThat(restore.endAt(40).last().getFirst().cause()).isEqualTo(SERVER);
    }

    @Test
    void aMemberThatWasDownForMuchOfItIsNotSaidToHaveComputed() {
        restore.member("a-0").then(BUILDING, COMPUTING, 200).end();
        restore.member("a-1", 300).then(BUILDING, COMPUTING, 200).end();
        restore.member("a-2").then(BUILDING, COMPUTING, 140).goOn(0.7);

        assertThat(restore.endAt(220).last())
                .extracting(Straggler::host, Straggler::cause, Straggler::why)
                .startsWith(
                        tuple("a-1", SERVER, "its agent was frozen or down for 3m40s"),
                        tuple("a-2", SERVER, "its agent was frozen or down for 1m20s"));
    }

    @Test
    void aMemberThatWasLeftBehindCountsWithTheEndAndKeepsItsBar() {
        restore.member("a-0").then(BUILDING, COMPUTING, 20).end();
        restore.member("a-1").then(BUILDING, COMPUTING, 21).end();
        restore.member("a-2").then(BUILDING, DISK, 80).end();

        Explanation explanation = restore.endAt(30);

        assertThat(explanation.phases()).contains(new PhaseTimes("building", 3, 0, 21, 30, 30));
        assertThat(explanation.last().getFirst())
                .extracting(
                        Straggler::host,
                        Straggler::cause,
                        Straggler::seconds,
                        late -> late.lane().finish())
                .containsExactly("a-2", DISK, 30.0, 80.0);
        assertThat(explanation.last().getFirst().causeSeconds()).isEqualTo(30);
    }

    @Test
    void whileItRunsTheOneWithMostLeftIsLast() {
        restore.at(30);
        restore.member("a-0").then(BUILDING, COMPUTING, 30).goOn(0.8);
        restore.member("a-1").then(BUILDING, STORE, 28).goOn(0.2);
        restore.member("a-2")
                .then(BUILDING, COMPUTING, 25)
                .then(WAITING, OTHERS, 5)
                .goOn(1);

        Explanation explanation = restore.at(32);

        assertThat(explanation.last())
                .extracting(Straggler::host, Straggler::cause, Straggler::seconds)
                .containsExactly(
                        tuple("a-1", STORE, 32.0), tuple("a-0", COMPUTING, 32.0), tuple("a-2", COMPUTING, 25.0));
        assertThat(explanation.phases().getLast().unfinished()).isEqualTo(2);
        assertThat(explanation.phases().getLast().timeOf(50)).isEmpty();
    }

    @Test
    void saysWhyThereIsNothingToExplain() {
        assertThat(backup.at(1).shares().total()).isEqualTo(1);
        assertThatThrownBy(() -> backup.endAt(5)).isInstanceOf(Refused.class).hasMessageContaining("earlier release");
        assertThatThrownBy(() -> new Explanations(backup.control).of("b7"))
                .isExactlyInstanceOf(Failure.class)
                .hasMessageContaining("no backup or restore 'b7'");
        assertThatThrownBy(() -> new RecordedWork(Operation.Kind.UNDO).at(1)).isInstanceOf(Refused.class);
    }
}
