package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotedIdsTest {
    @Test
    void aResultKeepsThemUntilSomethingIsForgotten() {
        Operations operations = new Control(new MemoryTable(new ManualClock()), new Silence()).operations();
        String reason = "choose " + QuotedIds.option("\"o'brien\"") + " or " + QuotedIds.option("7");
        operations.finish(new Result("r", Operation.Kind.RESTORE, false, null, reason, 0, 0));
        assertThat(operations.result("r").orElseThrow().reason()).contains("brien");

        operations.forgetQuotedIds();

        assertThat(operations.result("r").orElseThrow().reason()).isEqualTo("choose --id ... or --id ...");
    }

    @Test
    void theIdOfTwinsGoesToo() {
        assertThat(QuotedIds.removeFrom("a.b had a document with {\"_id\": {\"n\": 7}} on each of two shards"))
                .isEqualTo("a.b had a document with one _id on each of two shards");
    }
}
