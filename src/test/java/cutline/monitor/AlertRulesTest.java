package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What promtool does not see: a rule that its test leaves out, or one on a metric that no agent serves. */
class AlertRulesTest {
    private static final String RULES = Folders.read(Path.of("packaging/prometheus/alerts.yml"));

    @Test
    void everyAlertIsTestedAndDocumented() {
        assertThat(Folders.read(Path.of("packaging/prometheus/alerts-test.yml")))
                .contains(inRules("alert: (\\w+)"));
        assertThat(Folders.read(Path.of("docs/monitoring.md"))).contains(inRules("alert: (\\w+)"));
    }

    @Test
    void everyMetricIsOneOfTheAgents() {
        assertThat(Folders.read(Path.of("src/main/java/cutline/monitor/Metrics.java")))
                .contains(inRules("cutline_(\\w+)").stream()
                        .map(name -> '"' + name + '"')
                        .toList());
    }

    private static List<String> inRules(String pattern) {
        return Pattern.compile(pattern)
                .matcher(RULES)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
