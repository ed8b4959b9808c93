package cutline.control;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.KeepPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRulesTest {
    private static final int LAST_RELEASES_WRITER = 1;

    private final Rows<BackupRules> rows = new Control(new MemoryTable(new ManualClock()), new Silence()).ruleRows();

    @Test
    void theLastReleaseMayRewriteTheRulesOnlyWhileTheyProtectNothing() {
        BackupRules rules = BackupRules.NONE.protecting("prod").storing(KeepPolicy.NONE, List.of("shop.carts"));

        assertThat(leastWriterOnceSaved(rules)).isGreaterThan(LAST_RELEASES_WRITER);
        assertThat(leastWriterOnceSaved(rules.protecting(null))).isLessThanOrEqualTo(LAST_RELEASES_WRITER);
    }

    private int leastWriterOnceSaved(BackupRules rules) {
        rows.put(Rows.ONLY, rules);
        return rows.get(Rows.ONLY).orElseThrow().leastWriter();
    }
}
