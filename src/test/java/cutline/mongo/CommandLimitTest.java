package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.Failure;
import cutline.kit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandLimitTest {
    private static final Duration SPAN = Duration.ofMinutes(5);
    private static final Duration WEEK = Duration.ofDays(7);

    private final CommandLimit underTheBlock = new CommandLimit(SPAN, () -> true);

    @Test
    void aCommandIsGivenUpOnceItsSpanHasPassed() {
        assertThatCode(() -> underTheBlock.check("drop", SPAN)).doesNotThrowAnyException();

        assertThatThrownBy(() -> underTheBlock.check("drop", SPAN.plusSeconds(1)))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("has not answered drop");
    }

    @Test
    void butNotWhileTheLimitDoesNotApply() {
        assertThatCode(() -> new CommandLimit(SPAN, () -> false).check("drop", WEEK))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"createIndexes", "collMod", "dbHash"})
    @ExpectedFailure("A command that reads a whole collection has no time limit under the write block")
    void oneThatReadsAWholeCollectionIsGivenUpInTheEnd(String command) {
        assertThatThrownBy(() -> underTheBlock.check(command, WEEK)).isInstanceOf(Failure.class);
    }
}
