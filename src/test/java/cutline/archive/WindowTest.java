package cutline.archive;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowTest {
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group SHARD = new Group("s1", "rs1", "east", Group.Role.SHARD);
    private static final Group NAMESAKE = new Group("s2", "rs1", "east", Group.Role.SHARD);
    private static final Membership ALWAYS = new Membership("east", ClusterTime.MIN, ClusterTime.MAX);

    @Test
    void runsFromTheLastImageToTheSlowestLog() {
        Window window = window(config(ALWAYS), covering(SHARD, 5, 20, 80));

        assertThat(window.spans()).containsExactly(span(20, 80));
        assertThat(window.groupsAt(at(50))).containsExactly(CONFIG, SHARD);
        assertThat(window.nearest(at(90))).contains(at(80));
    }

    @Test
    void aGapLastsUntilTheNextImage() {
        Coverage shard = new Coverage(
                SHARD,
                List.of(new Epoch(1, at(5), at(40), List.of(), "gap"), new Epoch(2, at(50), at(100), List.of(), null)),
                List.of(base(SHARD, 1, 20), base(SHARD, 2, 60)));

        assertThat(window(config(ALWAYS), shard).spans()).containsExactly(span(20, 40), span(60, 100));
        assertThat(window(config(ALWAYS), shard).nearest(ClusterTime.MAX)).contains(at(100));
    }

    @Test
    void anImageCountsOnlyInItsOwnEpoch() {
        Coverage shard = new Coverage(
                SHARD, List.of(new Epoch(2, at(5), at(100), List.of(), null)), List.of(base(SHARD, 1, 20)));

        assertThat(window(config(ALWAYS), shard).spans()).isEmpty();
    }

    @Test
    void aShardCountsOnlyWhileItIsListed() {
        Window window = window(config(new Membership("east", at(30), at(70))), covering(SHARD, 32, 35, 75));

        assertThat(window.spans()).containsExactly(new Span(at(10), at(30).previous()), span(35, 100));
        assertThat(window.groupsAt(at(20))).containsExactly(CONFIG);
        assertThat(window.groupsAt(at(72))).containsExactly(CONFIG);
    }

    @Test
    void aRemovedShardsLogDoesNotStandInForItsNamesake() {
        Coverage config = config(
                new Membership("east", ClusterTime.MIN, at(40)), new Membership("east", at(50), ClusterTime.MAX));
        Window window = window(config, covering(SHARD, 5, 10, 65), covering(NAMESAKE, 55, 60, 100));

        assertThat(window.contains(at(52))).isFalse();
        assertThat(window.groupsAt(at(30))).containsExactly(CONFIG, SHARD);
        assertThat(window.groupsAt(at(62))).containsExactly(CONFIG, NAMESAKE);
    }

    @Test
    void theFloorAndDirtySpansAreTakenOut() {
        Window window = new Window(List.of(config()), at(15), List.of(new DirtySpan("restore", at(40), at(60))));

        assertThat(window.spans()).containsExactly(span(15, 40), span(60, 100));
    }

    private static Window window(Coverage... groups) {
        return new Window(List.of(groups), ClusterTime.MIN, List.of());
    }

    private static Coverage config(Membership... shards) {
        return new Coverage(
                CONFIG, List.of(new Epoch(1, at(1), at(100), List.of(shards), null)), List.of(base(CONFIG, 1, 10)));
    }

    private static Coverage covering(Group group, int logStart, int imageTime, int settled) {
        return new Coverage(
                group,
                List.of(new Epoch(1, at(logStart), at(settled), List.of(), null)),
                List.of(base(group, 1, imageTime)));
    }

    private static Base base(Group group, long epoch, int time) {
        return new Base(group.id(), epoch, at(time), at(time), "manifest", 0, 0);
    }

    private static Span span(int from, int to) {
        return new Span(at(from), at(to));
    }

    private static ClusterTime at(int seconds) {
        return ClusterTime.of(seconds, 1);
    }
}
