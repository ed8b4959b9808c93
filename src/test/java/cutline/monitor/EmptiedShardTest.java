package cutline.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Base;
import cutline.archive.Coverage;
import cutline.archive.DirtySpan;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.Membership;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The log of the shard {@code east} ends at 40, and begins again at 50. */
class EmptiedShardTest {
    private static final Group CONFIG = new Group("c", "config", "config", Group.Role.CONFIG);
    private static final Group OLD = new Group("old", "east", "east", Group.Role.SHARD);
    private static final Group NEW = new Group("new", "east", "east", Group.Role.SHARD);
    private static final Epoch BEFORE = new Epoch(1, at(5), at(40), List.of(), null);
    private static final Epoch AFTER = new Epoch(2, at(50), at(100), List.of(), null);
    private static final Coverage LOST = new Coverage(OLD, List.of(BEFORE), List.of(image(BEFORE, 9_000_000)));
    private static final Coverage REBUILT = new Coverage(NEW, List.of(AFTER), List.of(image(AFTER, 8_000_000)));

    private List<Membership> listed = List.of(new Membership("east", ClusterTime.MIN, ClusterTime.MAX));
    private List<DirtySpan> restores = List.of();
    private ClusterTime floor = ClusterTime.MIN;

    @Test
    void anotherSetUnderItsNameIsAProblemForADayAndThenAWarning() {
        Instant cameBack = at(50).instant();
        EmptiedShard found = new EmptiedShard("east", true, at(40), 9_000_000, 8_000_000L, cameBack);

        assertThat(find(LOST, REBUILT)).containsExactly(found);
        assertThat(found.finding(cameBack.plusSeconds(60)).level()).isEqualTo(Finding.Level.PROBLEM);
        assertThat(found.finding(cameBack.plus(Duration.ofHours(25))).level()).isEqualTo(Finding.Level.WARNING);
    }

    @Test
    void itIsFoundBeforeItHasBeenCopied() {
        assertThat(find(LOST, new Coverage(NEW, List.of(AFTER), List.of())))
                .extracting(EmptiedShard::bytesNow)
                .containsOnlyNulls()
                .hasSize(1);
    }

    @Test
    void theSameSetCountsOnlyIfItIsNearlyEmpty() {
        assertThat(find(afterAGap(8_000_000))).isEmpty();
        assertThat(find(afterAGap(4_000))).extracting(EmptiedShard::lastGood).containsExactly(at(40));
    }

    @Test
    void unlessARestoreHasEmptiedIt() {
        restores = List.of(new DirtySpan("r", at(20), at(25)));

        assertThat(find(afterAGap(4_000))).isEmpty();
    }

    @Test
    void aShardThatWasRemovedFirstHasLostNothing() {
        listed = List.of(
                new Membership("east", ClusterTime.MIN, at(38)), new Membership("east", at(48), ClusterTime.MAX));

        assertThat(find(LOST, REBUILT)).isEmpty();
    }

    @Test
    void aWholeRestoreEndsItAndAPartialOneDoesNot() {
        restores = List.of(new DirtySpan("r", at(70), at(75), List.of("shop")));
        assertThat(find(LOST, REBUILT)).hasSize(1);

        restores = List.of(new DirtySpan("r", at(70), at(75)));
        assertThat(find(LOST, REBUILT)).isEmpty();
    }

    @Test
    void soDoesTheExpiryOfItsLastGoodTime() {
        floor = at(45);

        assertThat(find(LOST, REBUILT)).isEmpty();
    }

    private List<EmptiedShard> find(Coverage... namesakes) {
        Epoch always = new Epoch(1, at(1), at(100), listed, null);
        Coverage config = new Coverage(CONFIG, List.of(always), List.of(image(always, 1)));
        Window window = new Window(
                Stream.concat(Stream.of(config), Stream.of(namesakes)).toList(), floor, restores);
        return EmptiedShard.among(List.of(namesakes), restores, () -> window, Instant.MIN);
    }

    private static Coverage afterAGap(long bytes) {
        return new Coverage(
                OLD, List.of(BEFORE.ended("a gap"), AFTER), List.of(image(BEFORE, 9_000_000), image(AFTER, bytes)));
    }

    private static Base image(Epoch epoch, long bytes) {
        return new Base("", epoch.number(), epoch.start(), epoch.start().next(), "", bytes, bytes);
    }

    private static ClusterTime at(long seconds) {
        return ClusterTime.of(seconds, 1);
    }
}
