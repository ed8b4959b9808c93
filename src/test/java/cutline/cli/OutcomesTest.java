package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Operation;
import cutline.control.Result;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class OutcomesTest {
    private final BsonDocument row = Records.toDocument(
            new Result("r1", Operation.Kind.RESTORE, false, null, "withdrawn", 0, 0, true, Refused.Kind.TIME));

    @Test
    void anAgentsRefusalKeepsItsKind() {
        assertThat(refusal()).isEqualTo("time");
    }

    @Test
    void anAgentOfAnEarlierReleaseGivesNoKind() {
        row.remove("refusal");
        assertThat(refusal()).isEqualTo("other");
    }

    private String refusal() {
        return Outcomes.json(Records.fromDocument(row, Result.class))
                .getString("refusal")
                .getValue();
    }
}
