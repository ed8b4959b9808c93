package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.DocumentValues;
import org.junit.jupiter.api.Test;

class ResultTest {
    @Test
    void aRefusalKeepsTheIdsThatWereAskedForUntilSomethingIsForgotten() {
        Operations operations = new Control(new MemoryTable(new ManualClock()), new Silence()).operations();
        String reason = "choose " + DocumentValues.idOption("\"o'brien\"") + " or " + DocumentValues.idOption("7");
        operations.finish(new Result("r", Operation.Kind.RESTORE, false, null, reason, 0, 0));
        assertThat(operations.result("r").orElseThrow().reason()).contains("brien");

        operations.forgetQuotedIds();

        assertThat(operations.result("r").orElseThrow().reason()).isEqualTo("choose --id ... or --id ...");
    }
}
