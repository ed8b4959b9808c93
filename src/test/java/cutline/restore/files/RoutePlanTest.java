package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.Records;
import cutline.restore.files.RoutePlan.Load;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RoutePlanTest {
    @Test
    void anAmendmentAddsLoadsAndKeepsEachFirstReason() {
        UUID tiny = new UUID(0, 1);
        UUID refused = new UUID(0, 2);
        RoutePlan fixed = new RoutePlan(List.of(new Load("it is tiny", true, List.of(tiny))));

        RoutePlan amended = Records.fromBytes(Records.toBytes(fixed), RoutePlan.class)
                .amendedBy(List.of(new Load("it was refused", false, List.of(refused, tiny))));

        assertThat(amended.reasons()).isEqualTo(Map.of(tiny, "it is tiny", refused, "it was refused"));
    }
}
