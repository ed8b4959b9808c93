package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.monitor.BigCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusScreenTest {
    private final BigCluster cluster = new BigCluster();

    @Test
    void fortyEightShardsFitOnOneScreenEvenWithTrouble() {
        List<String> screen = screen(cluster.lagging(17, 250).withAgents(5, 2).backingUp());

        assertThat(screen)
                .hasSizeLessThanOrEqualTo(23)
                .allSatisfy(line -> assertThat(line).hasSizeLessThanOrEqualTo(80));
        IntStream.range(0, 48)
                .forEach(i -> assertThat(String.join("\n", screen)).contains("shard" + i + " "));
    }

    @Test
    void aHealthyClusterSaysSoFirst() {
        assertThat(screen(cluster.lagging(3, 12)).getFirst()).isEqualTo("Nothing needs attention.");
    }

    @Test
    void aClusterWithoutAStoreIsToldToRecoverBeforeItsInit() {
        assertThat(String.join(" ", screen(cluster.withoutStore())))
                .containsSubsequence("has no store", "cutline init", "--from", "first");
    }

    @Test
    void aRestoreThatBlocksWritesComesFirst() {
        assertThat(screen(cluster.switching()).getFirst()).contains("writes are blocked while restore r1 runs");
    }

    @Test
    void aCopyIsShownAndNeedsAttentionOnceItHasMissedANight() {
        assertThat(screen(cluster.withCopyBehind(24)))
                .startsWith("Nothing needs attention.")
                .anyMatch(line -> line.matches("Copy +s3://offsite/prod trails by 1d"));
        assertThat(screen(cluster.withCopyBehind(26)).getFirst()).contains("!", "trails by 1d2h");
    }

    @Test
    void laggardsLeadWorstFirstAndTakeOneLine() {
        IntStream.range(0, 20).forEach(i -> cluster.lagging(i, 60 + i));

        assertThat(screen(cluster.withAgents(40, 2)).getFirst())
                .startsWith("!!")
                .containsSubsequence("shard19 (1m19s)", "shard18", "17 more");
    }

    @Test
    void namesTheGroupThatABackupWaitsFor() {
        assertThat(screen(cluster.lagging(9, 15).cuttingSince(10)).getFirst())
                .contains("waits for the log of shard9 (15s).");
    }

    @Test
    void aBrokenLogIsAProblemThoughItsLagIsSmall() {
        assertThat(screen(cluster.broken(4, "the oplog rolled over")).getFirst())
                .startsWith("!!")
                .contains("shard4 (the oplog rolled over)");
    }

    @Test
    void aStoreThatHasLostItsBackupsIsAProblem() {
        assertThat(screen(cluster.withStoreWiped()).getFirst()).startsWith("!!").contains("emptied or replaced");
    }

    @Test
    void aGapIsReportedForADay() {
        assertThat(screen(cluster.withGapHoursAgo(10)).getFirst())
                .contains("gap", "2027-01-05T04:20:00Z to 2027-01-05T07:20:00Z");
        assertThat(screen(cluster.withGapHoursAgo(40)).getFirst()).isEqualTo("Nothing needs attention.");
    }

    @Test
    void theExpiredTimesBetweenKeptBackupsAreNoGap() {
        assertThat(screen(cluster.withEpochEndBetweenKeptBackups()).getFirst()).isEqualTo("Nothing needs attention.");
    }

    @Test
    void aMixedStateComesBeforeAllElse() {
        List<String> screen = screen(cluster.afterFailedRestore().withAgents(2, 0));

        assertThat(screen.getFirst()).contains("mixed state");
        assertThat(String.join("\n", screen))
                .contains("No agent at all is running for shard2", "shard3 lost its majority");
    }

    @Test
    void theLastSecondShownIsWhollyRestorable() {
        assertThat(screen(cluster)).anySatisfy(line -> assertThat(line).contains("to 2027-01-05T14:19:55Z"));
    }

    @Test
    void showsTheSpanBeforeAGapToo() {
        assertThat(screen(cluster.withGapHoursAgo(40)))
                .anySatisfy(line -> assertThat(line).contains("2026-12-29T14:20:00Z to"));
    }

    @Test
    void namesCannotSteerTheTerminal() {
        assertThat(new StatusScreen(cluster.named(0, "a\u001b[2Jb").status()).full())
                .doesNotContain("\u001b")
                .contains("a?[2Jb");
    }

    private static List<String> screen(BigCluster cluster) {
        return new StatusScreen(cluster.status()).brief().lines().toList();
    }
}
