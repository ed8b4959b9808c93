package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.monitor.BigCluster;
import cutline.monitor.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageJsonTest {
    @Test
    void thePageSaysWhatFailedButNotWhy() {
        Status status = new BigCluster()
                .afterFailedRestore()
                .broken(7, "cannot read { email: \"alice@example.com\" }")
                .status();

        assertThat(StatusJson.of(status).toJson()).contains("alice@example.com", "lost its majority");
        assertThat(PageJson.of(status, List.of()))
                .contains("The last restore failed", "a new image of shard7")
                .doesNotContain("alice", "lost its majority");
    }

    @Test
    void aStandbyShowsWhichShardHoldsItBackButThePageNotWhy() {
        Status status = new BigCluster().standingBy("cannot insert alice").status();

        assertThat(new StatusScreen(status).brief())
                .contains("held back by first: cannot insert alice")
                .containsPattern("!!shard0 +1m ?30s");
        assertThat(PageJson.of(status, List.of()))
                .contains("held back by first")
                .doesNotContain("alice");
    }
}
