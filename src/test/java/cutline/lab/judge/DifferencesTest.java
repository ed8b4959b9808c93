package cutline.lab.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;

class DifferencesTest {
    private static final Snapshot FREE = with(Map.of());

    @Test
    void aBanOnAnUnshardedCollectionMayBeLostButNotGained() {
        Snapshot banned = with(Map.of(Snapshot.IDLE_BAN, "forbidden"));

        assertThat(banned.differencesTo(FREE)).isEmpty();
        assertThat(FREE.differencesTo(banned)).hasSize(1);
    }

    @Test
    void aBanOnAShardedCollectionCountsBothWays() {
        Snapshot banned = with(Map.of(Snapshot.MIGRATIONS, "forbidden"));

        assertThat(banned.differencesTo(FREE)).hasSize(1);
        assertThat(FREE.differencesTo(banned)).hasSize(1);
    }

    private static Snapshot with(Map<String, String> facts) {
        return new Snapshot(new BsonTimestamp(1, 1), Map.of("a.b", new Contents(facts, 0, 0, "", "", List.of())));
    }
}
