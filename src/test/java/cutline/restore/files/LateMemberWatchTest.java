package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.filebuild.BuiltFiles;
import cutline.mongo.OplogSize;
import cutline.restore.protocol.FilesRowIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateMemberWatchTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final ClusterTime ARMED = ClusterTime.of(1000, 1);
    private static final LateMember LATE =
            new LateMember("r1", GROUP, "db3", ARMED, ARMED, LateMember.Step.BUILDING, null, Duration.ZERO);

    private final Control control = new Control(new MemoryTable(new ManualClock()), new Silence());
    private final FilesRows rows = new FilesRows(control, "r1", GROUP);
    private final List<String> unpinned = new ArrayList<>();
    private final LateMemberWatch watch = new LateMemberWatch(control, GROUP, unpinned::add);

    @BeforeEach
    void endARestoreWithALateMember() {
        rows.swapPlan().fix(() -> new FileSwapPlan("r1", "digest", ARMED, List.of()));
        rows.built().fix(() -> new BuiltFiles("digest", List.of()));
        rows.note(LATE);
        FilesRowIds.discard(control, "r1");
    }

    @Test
    void itsPlanAndPinStayAndNoDocumentDoes() {
        watch.look(Map.of("db3", ARMED), oplog(600, 1600));

        assertThat(control.lateMembers()).extracting(LateMember::oplogLeft).containsExactly(Duration.ofSeconds(400));
        assertThat(rows.swapPlan().value()).isPresent();
        assertThat(rows.built().value()).as("it holds the witnesses").isEmpty();
        assertThat(unpinned).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"db4, 600, 1600", "db3, 1100, 2100", "db3, 600, 90000"})
    void allIsFreedOnceItIsRemovedOrOffTheOplogOrADayLate(String member, long oldest, long newest) {
        watch.look(Map.of(member, ARMED), oplog(oldest, newest));
        watch.look(Map.of(member, ARMED), oplog(oldest, newest));

        assertThat(control.lateMembers(GROUP).list()).isEmpty();
        assertThat(rows.swapPlan().value()).isEmpty();
        assertThat(unpinned).containsExactly(LATE.pin());
    }

    @Test
    void oneThatHasCaughtUpWithoutItsAgentIsNoLongerLate() {
        watch.look(Map.of("db3", ARMED), oplog(600, 1600));
        watch.look(Map.of("db3", ARMED), oplog(600, 1605));
        assertThat(control.lateMembers()).isNotEmpty();

        watch.look(Map.of("db3", ClusterTime.of(1606, 1)), oplog(600, 1610));

        assertThat(control.lateMembers()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"one, 1600, false", "two, 1600, true", "one, 90000, true"})
    void theLeadingGroupFreesAllOnceTheShardHasLeftOrADayHasPassed(String shardLeft, long now, boolean freed) {
        Group config = new Group("c", "config", "config", Group.Role.CONFIG);
        LateMemberWatch leaders = new LateMemberWatch(control, config, unpinned::add);
        assertThat(control.controlSnapshot(config).hasLateMembers()).isTrue();

        leaders.lookAtOthers(List.of(shardLeft), ClusterTime.of(now, 1));
        leaders.lookAtOthers(List.of(shardLeft), ClusterTime.of(now, 1));

        assertThat(control.lateMembers(GROUP).list().isEmpty()).isEqualTo(freed);
        assertThat(unpinned.contains(LATE.pin())).isEqualTo(freed);
    }

    private static OplogSize oplog(long oldest, long newest) {
        return new OplogSize(ClusterTime.of(oldest, 1), ClusterTime.of(newest, 1), 1000, 1000, Duration.ZERO);
    }
}
