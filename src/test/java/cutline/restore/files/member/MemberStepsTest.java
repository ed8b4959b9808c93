package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.kit.ExpectedFailure;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.member.MemberDisk.RunningBuild;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What an agent concludes from its member and its disk. */
class MemberStepsTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);

    private final ManualClock clock = new ManualClock();
    private Optional<String> noteOfStop = Optional.of("first run");

    private final MemberDisk disk = Reflection.newProxy(MemberDisk.class, (_, method, _) -> switch (method.getName()) {
        case "lastWrite" -> clock.uptime().toMillis();
        case "run" -> Optional.of("second run");
        case "stoppedRun" -> noteOfStop;
        case "isBarred" -> false;
        case "lock" -> Optional.empty();
        case "forgetStop" -> {
            noteOfStop = Optional.empty();
            yield null;
        }
        default -> null;
    });

    @Test
    void aMemberThatHasFallenOffTheOplogMakesNoProgressByWritingFiles() {
        FilesRows rows = new FilesRows(new Control(new MemoryTable(clock), new Silence()), "r1", GROUP);
        MemberReporter reporter = new MemberReporter("db1", rows, disk, clock);
        Condition stale = new Condition(false, false, ClusterTime.MIN, ClusterTime.MIN);

        for (int minute = 0; minute < 3; minute++) {
            clock.sleep(Duration.ofMinutes(1));
            reporter.observe(Optional.of(stale), new FileSwapPlan("r1", "", ClusterTime.MAX, List.of()));
            reporter.sendIfDue();
        }

        assertThat(rows.reports()).extracting(MemberReport::steps).containsExactly(0L);
    }

    @Test
    void norDoesOneInMaintenanceByKeepingUp() {
        FilesRows rows = new FilesRows(new Control(new MemoryTable(clock), new Silence()), "r1", GROUP);
        MemberReporter reporter = new MemberReporter("db1", rows, disk, clock);
        FileSwapPlan plan = new FileSwapPlan("r1", "", ClusterTime.of(1, 1), List.of());

        for (int minute = 1; minute <= 3; minute++) {
            clock.sleep(Duration.ofMinutes(1));
            ClusterTime applied = ClusterTime.of(60L * minute, 1);
            reporter.observe(Optional.of(new Condition(false, false, applied, applied)), plan);
            reporter.sendIfDue();
        }

        assertThat(rows.reports().getFirst().steps()).isLessThanOrEqualTo(1);
    }

    @Test
    void aNewAgentDoesNotTakeLaterStopsForItsOwnOnceTheMemberIsBack() {
        Condition serving = new Condition(true, false, ClusterTime.MAX, ClusterTime.MAX);
        MemberServer server = Reflection.newProxy(MemberServer.class, (_, _, _) -> Optional.of(serving));
        MemberRestart restart = new MemberRestart(server, disk, clock);

        restart.advance();
        restart.advance();

        assertThat(noteOfStop).isEmpty();
    }

    @Test
    void aLateMemberGivesUpALostStoreOnlyIfItCanBeSyncedAfresh() {
        RunningBuild waiting = Reflection.newProxy(RunningBuild.class, (_, method, _) -> switch (method.getName()) {
            case "progress" -> new BuildProgress(0, 1, 0, 0, "no such bucket");
            case "await" -> Optional.empty();
            default -> null;
        });
        MemberBuild build = new MemberBuild("r1", Reflection.newProxy(MemberDisk.class, (_, _, _) -> waiting), clock);
        MemberServer spared = Reflection.newProxy(MemberServer.class, (_, _, _) -> true);
        MemberServer needed = Reflection.newProxy(MemberServer.class, (_, _, _) -> false);

        build.advance(null);
        clock.sleep(Duration.ofMinutes(29));
        build.advance(null);
        build.giveUpLostStore(spared);
        clock.sleep(Duration.ofMinutes(2));
        build.giveUpLostStore(needed);

        assertThatThrownBy(() -> build.giveUpLostStore(spared))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("no such bucket");
    }

    @Test
    @ExpectedFailure("A late member does not follow a move of the store, and is synced afresh if the old one is gone")
    void aLateMemberBuildsFromWhereTheStoreHasMoved() {
        StoreAddress old = StoreAddress.parse("file:///old", null);
        StoreAddress moved = StoreAddress.parse("file:///new", null);
        ClusterTime time = ClusterTime.of(1, 1);
        Control control = new Control(new MemoryTable(clock), new Silence());
        LateMember late =
                new LateMember("r1", GROUP, "db1", time, time, LateMember.Step.BUILDING, null, Duration.ofDays(1));
        control.settings().put(Rows.ONLY, new Settings(old, null, Duration.ofDays(7), true, null));
        new FilesRows(control, "r1", GROUP).buildRequest().fix(() -> new BuildRequest(old, time, null, List.of()));
        control.lateMembers(GROUP).put(late.name(), late);

        control.settings().put(Rows.ONLY, new Settings(moved, null, Duration.ofDays(7), true, null));

        assertThat(firstBuildOf(late, control).store()).isEqualTo(moved);
    }

    private BuildRequest firstBuildOf(LateMember late, Control control) {
        List<BuildRequest> started = new ArrayList<>();
        RunningBuild running = Reflection.newProxy(
                RunningBuild.class,
                (_, method, _) ->
                        method.getName().equals("progress") ? new BuildProgress(0, 1, 0, 0, null) : Optional.empty());
        MemberDisk empty = Reflection.newProxy(MemberDisk.class, (_, method, arguments) -> switch (method.getName()) {
            case "hasBuilt" -> false;
            case "build" -> {
                started.add((BuildRequest) arguments[1]);
                yield running;
            }
            default -> Optional.empty();
        });
        MemberServer down = Reflection.newProxy(MemberServer.class, (_, _, _) -> Optional.empty());
        try (LateRestore restore = new LateRestore(
                late,
                new MemberLoop.Context(late.host(), GROUP, control, down, empty),
                new MemberBuild(late.operation(), empty, clock),
                new MemberRestart(down, empty, clock),
                null,
                clock)) {
            restore.step(Optional.empty(), false);
        }
        Verify.verify(started.size() == 1);
        return started.getFirst();
    }

    @Test
    void aBuildThatKeepsCrashingHasTwoMinutesHoweverFarEachTryGets() {
        MemberBuild build = crashingAfter(0);
        Duration start = clock.uptime();

        assertThatThrownBy(() -> advanceForAnHour(build))
                .isInstanceOf(MemberBuild.KeepsCrashing.class)
                .hasMessageContaining("out of memory");
        assertThat(clock.since(start)).isBetween(Duration.ofMinutes(2), Duration.ofSeconds(140));
        assertThat(build.note()).startsWith(MemberReport.BUILD_CRASHED);
    }

    @Test
    void aBuildThatSavesWorkBetweenItsCrashesGoesOn() {
        MemberBuild build = crashingAfter(1);

        advanceForAnHour(build);

        assertThat(build.progress().bytesDone()).isGreaterThan(1000);
    }

    private void advanceForAnHour(MemberBuild build) {
        for (int second = 0; second < 3600; second++) {
            build.advance(null);
            build.requireNoCrashLoop();
            clock.sleep(Duration.ofSeconds(1));
        }
    }

    /** Each try gets a little further than the last. */
    private MemberBuild crashingAfter(int saves) {
        AtomicInteger looks = new AtomicInteger();
        RunningBuild crashing = Reflection.newProxy(RunningBuild.class, (_, method, _) -> switch (method.getName()) {
            case "progress" -> new BuildProgress(looks.get(), 10_000, looks.get(), saves, null);
            case "await" -> {
                if (looks.incrementAndGet() % 2 == 0) {
                    throw new IllegalStateException("out of memory");
                }
                yield Optional.empty();
            }
            default -> null;
        });
        return new MemberBuild("r1", Reflection.newProxy(MemberDisk.class, (_, _, _) -> crashing), clock);
    }

    @Test
    void theClockOfALockedMemberRunsOnFromItsFormatCheckToTheTripwire() {
        FilesRows rows = new FilesRows(new Control(new MemoryTable(clock), new Silence()), "r1", GROUP);
        MemberReporter reporter = new MemberReporter("db1", rows, disk, clock);
        Optional<Condition> locked =
                Optional.of(new Condition(true, false, ClusterTime.of(1, 1), ClusterTime.of(1, 1)));
        reporter.observe(locked, null);
        reporter.enter(Stage.CHECKING, "");

        clock.sleep(Duration.ofMinutes(2));
        reporter.observe(locked, new FileSwapPlan("r1", "", ClusterTime.MAX, List.of()));
        reporter.enter(Stage.BUILT, "");
        reporter.sendIfDue();

        assertThat(rows.reports().getFirst().delay().lasted()).isEqualTo(Duration.ofMinutes(2));
        assertThat(rows.reports().getFirst().note()).contains("fsyncLock");
    }

    @Test
    void aServerThatHoldsItsFolderAndDoesNotAnswerIsStillStarting() {
        FilesRows rows = new FilesRows(new Control(new MemoryTable(clock), new Silence()), "r1", GROUP);
        MemberReporter reporter = new MemberReporter("db1", rows, disk, clock);
        MemberServer silent = Reflection.newProxy(MemberServer.class, (_, _, _) -> Optional.empty());
        MemberRestart restart = new MemberRestart(silent, disk, clock);
        restart.start();
        reporter.observe(restart);

        clock.sleep(Duration.ofSeconds(20));
        restart.advance();
        reporter.observe(restart);
        reporter.sendIfDue();

        assertThat(rows.reports().getFirst().delay().mayLast()).isEqualTo(Duration.ofMinutes(30));
        assertThat(rows.reports().getFirst().note()).contains("does not answer yet");
    }
}
