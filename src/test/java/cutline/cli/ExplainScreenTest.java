package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import cutline.explain.Explanation;
import cutline.explain.RecordedWork;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ExplainScreenTest {
    private final Explanation explanation = RecordedWork.largeRestore();

    @Test
    void fortyEightShardsFitOneScreen() {
        String screen = new ExplainScreen(explanation, false).toString();

        assertThat(screen.lines()).hasSizeLessThan(40).allMatch(line -> line.length() <= 120);
        assertThat(screen)
                .contains("took 7m10s", "set by 6 processor cores", "the 129 hosts that took less time")
                .containsPattern("building +144 +2m58s +3m56s +6m48s")
                .containsPattern("shard7-2 +6m53s +disk")
                .containsPattern("shard7-2 +shard7 +\\.#{56}r")
                .containsPattern("config-0 +config +s+S");
        assertThat(new ExplainScreen(explanation, true).toString()).contains("shard0-0");
    }

    @Test
    void itsJsonHasTheDocumentedFields() {
        BsonDocument json = ExplainJson.of(explanation);

        assertThat(json.keySet()).containsExactly("id", "seconds", "limitSeconds", "limit", "phases", "spent", "last");
        assertThat(json.getString("limit").getValue()).isEqualTo("processor");
        assertThat(json.getArray("phases").get(1))
                .isEqualTo(BsonDocument.parse("{name: 'building', half: 178.0, ninety: 236.0, last: 408.0}"));
        assertThat(json.getArray("last").getFirst())
                .isEqualTo(BsonDocument.parse("{host: 'shard7-2', cause: 'disk', seconds: 413.0}"));
        BsonDocument spent = json.getDocument("spent");
        assertThat(spent.keySet()).containsExactly("computing", "store", "peers", "disk", "server", "others");
        assertThat(spent.values().stream()
                        .mapToDouble(share -> share.asNumber().doubleValue())
                        .sum())
                .isCloseTo(1, within(1e-9));
    }
}
