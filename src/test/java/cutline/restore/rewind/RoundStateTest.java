package cutline.restore.rewind;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.restore.rewind.RoundState.Writes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundStateTest {
    @ParameterizedTest
    @CsvSource({
        // round, load ordered, rewritten earlier, damaged, rewrite begun
        "3, false, false, true, false, QUIETING",
        "3, false, false, false, false, QUIETING", // Every shard must be sealed, even if nothing is wrong.
        "3, false, false, true, true, REWRITING",
        "4, false, true, false, false, CONFIRMING",
        "4, true, true, false, false, SURVEYING",
        "4, false, true, true, false, QUIETING",
        "8, false, true, false, false, CONFIRMING",
        "8, false, true, true, false, WATCHING",
        "8, false, false, false, false, FAILED"
    })
    void aRoundIsJudgedByItsRows(
            int round, boolean load, boolean rewritten, boolean damaged, boolean begun, RoundState next) {
        assertThat(new RoundState.Facts(round, load, rewritten, damaged, begun, Writes.BLOCKED).verdict())
                .isEqualTo(next);
    }

    @ParameterizedTest
    @CsvSource({
        // writes, rewritten earlier, damaged, rewrite begun
        "TO_BE_BLOCKED, false, true, false, QUIETING", // The long round comes before the block.
        "BEING_OUTRUN, true, true, false, QUIETING",
        "TO_BE_BLOCKED, true, true, false, BLOCKING",
        "TO_BE_BLOCKED, true, false, false, BLOCKING", // Its clients may be writing to what is loaded.
        "TO_BE_BLOCKED, true, true, true, REWRITING",
        "OPEN, true, true, false, BLOCKING",
        "OPEN, true, false, false, CONFIRMING"
    })
    void amongClientsOnlyTheLastRoundIsBlocked(
            Writes writes, boolean rewritten, boolean damaged, boolean begun, RoundState next) {
        assertThat(new RoundState.Facts(4, false, rewritten, damaged, begun, writes).verdict())
                .isEqualTo(next);
    }

    @Test
    void tasksKeepTheNamesThatOlderAgentsRead() {
        assertThat(Task.rewrite(12).name()).isEqualTo("rewrite (round 12)");
        assertThat(Task.named("survey (round 3)")).isEqualTo(Task.survey(3));
    }
}
