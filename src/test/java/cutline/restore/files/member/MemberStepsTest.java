package cutline.restore.files.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.OldWording;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.LateMember;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.filebuild.BuildProgress;
import cutline.filebuild.BuildRequest;
import cutline.restore.files.FileSwapPlan;
import cutline.restore.files.FilesRows;
import cutline.restore.files.LateMemberWatch;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.member.MemberDisk.RunningBuild;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** What an agent concludes from its member and its disk. */
class MemberStepsTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final StoreAddress OLD = StoreAddress.parse("file:///old", null);
    private static final StoreAddress NEW = StoreAddress.parse("file:///new", null);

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
    void agentsThatEndWithTheirMemberStopItThreeTimesInAll() {
        MemberDisk.Stops[] noted = {MemberDisk.Stops.NONE};
        MemberDisk remembering =
                Reflection.newProxy(MemberDisk.class, (_, method, arguments) -> switch (method.getName()) {
                    case "stops" -> noted[0];
                    case "noteStops" -> {
                        noted[0] = (MemberDisk.Stops) arguments[1];
                        yield null;
                    }
                    default -> method.invoke(disk, arguments);
                });
        MemberServer server = Reflection.newProxy(MemberServer.class, (_, _, _) -> new CompletableFuture<>());

        int stops = 0;
        while (stops < 20 && !new MemberRestart(server, remembering, clock).endsWithItsMember("r1")) {
            new MemberRestart(server, remembering, clock).stop("r1", false);
            stops++;
        }

        assertThat(stops).isEqualTo(3);
    }

    @Test
    void aLateMemberGivesUpALostStoreOnlyIfItCanBeSyncedAfresh() {
        RunningBuild waiting = Reflection.newProxy(RunningBuild.class, (_, method, _) -> switch (method.getName()) {
            case "progress" -> new BuildProgress(0, 1, 0, 0, "no such bucket");
            case "await" -> Optional.empty();
            default -> null;
        });
        MemberBuild build = new MemberBuild("r1", Reflection.newProxy(MemberDisk.class, (_, _, _) -> waiting), clock);
        BooleanSupplier spared = () -> true;
        BooleanSupplier needed = () -> false;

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
    void aLateMemberBuildsFromWhereTheStoreHasMoved() {
        MovingStore cluster = new MovingStore();
        cluster.use(NEW);

        assertThat(cluster.buildsOfAMinute()).containsExactly(NEW);
    }

    @Test
    void alsoInMidBuildAndItsTimeIsPinnedThere() {
        MovingStore cluster = new MovingStore();
        cluster.buildsOfAMinute();
        assertThat(cluster.pins()).isEmpty();
        cluster.moveTo(NEW);

        assertThat(cluster.buildsOfAMinute()).containsExactly(OLD, NEW);
        assertThat(cluster.pins()).containsExactly(cluster.late.pin());
    }

    @Test
    void itGoesBackToTheStoreThatHasItsTime() {
        StoreAddress third = StoreAddress.parse("file:///third", null);
        MovingStore cluster = new MovingStore(NEW, third);
        cluster.moveTo(NEW);
        cluster.moveTo(third);

        assertThat(cluster.buildsOfAMinute()).containsExactly(third, NEW, OLD);
    }

    @Test
    void ifNoneHasItKeepsTryingWhileItsGroupNeedsIt() {
        MovingStore cluster = new MovingStore(OLD, NEW);
        cluster.moveTo(NEW);

        assertThat(cluster.buildsOfAMinute()).startsWith(NEW, OLD, NEW).hasSizeLessThan(12);
        assertThat(cluster.control.lateMembers().getFirst().isOpen()).isTrue();

        cluster.groupCommits = true;
        cluster.buildsOfAMinute();
        assertThat(cluster.control.lateMembers()).noneMatch(LateMember::isOpen);
    }

    @Test
    void anotherClustersStoreDoesNotMove() {
        MovingStore cluster = new MovingStore();
        new EarlierStores(cluster.control).noteReading(OLD, GROUP);
        cluster.use(NEW);

        assertThat(cluster.buildsOfAMinute()).containsExactly(OLD);
        assertThat(cluster.pins()).isEmpty();
    }

    @Test
    void whateverLandmarksItWasReadBy() {
        MovingStore cluster = new MovingStore();
        EarlierStores earlier = new EarlierStores(cluster.control);
        earlier.noteReading(OLD.withLandmarks(List.of("groups/one/")), GROUP);
        cluster.use(NEW);

        assertThat(cluster.buildsOfAMinute()).containsExactly(OLD);
        assertThat(earlier.wasOnlyRead(OLD.withLandmarks(List.of("groups/two/"))))
                .isTrue();
        assertThat(earlier.wasOnlyRead(NEW.withLandmarks(List.of("groups/one/"))))
                .isFalse();
    }

    /** A cluster with a late member that is down, and whose restore read {@link #OLD}. */
    private final class MovingStore {
        private static final ClusterTime TIME = ClusterTime.of(1, 1);

        private final Control control = new Control(new MemoryTable(clock), new Silence());
        private final LateMember late =
                new LateMember("r1", GROUP, "db1", TIME, TIME, LateMember.Step.BUILDING, null, Duration.ofDays(1));
        private final List<StoreAddress> started = new ArrayList<>();
        private final LateRestore restore;
        private boolean groupCommits;

        MovingStore(StoreAddress... lackingTheTime) {
            use(OLD);
            new FilesRows(control, "r1", GROUP).buildRequest().fix(() -> new BuildRequest(OLD, TIME, null, List.of()));
            control.lateMembers(GROUP).put(late.name(), late);
            MemberDisk empty =
                    Reflection.newProxy(MemberDisk.class, (_, method, arguments) -> switch (method.getName()) {
                        case "hasBuilt" -> false;
                        case "build" -> build(((BuildRequest) arguments[1]).store(), List.of(lackingTheTime));
                        default -> Optional.empty();
                    });
            MemberServer down = Reflection.newProxy(
                    MemberServer.class,
                    (_, method, _) -> method.getName().equals("commitWrite") ? groupCommits : Optional.empty());
            restore = new LateRestore(
                    late,
                    new MemberLoop.Context(late.host(), GROUP, control, down, empty),
                    new MemberBuild(late.operation(), empty, clock),
                    new MemberRestart(down, empty, clock),
                    null,
                    clock);
        }

        private RunningBuild build(StoreAddress store, List<StoreAddress> lackingTheTime) {
            started.add(store);
            if (lackingTheTime.contains(store)) {
                throw new Refused(Refused.Kind.TIME, "no image and log");
            }
            return Reflection.newProxy(
                    RunningBuild.class,
                    (_, method, _) -> method.getName().equals("progress")
                            ? new BuildProgress(0, 1, 0, 0, null)
                            : Optional.empty());
        }

        void use(StoreAddress store) {
            control.settings().put(Rows.ONLY, new Settings(store, null, Duration.ofDays(7), true, null));
        }

        void moveTo(StoreAddress store) {
            clock.sleep(Duration.ofSeconds(1));
            new EarlierStores(control).noteLeaving(control.requireSettings().store());
            use(store);
        }

        List<StoreAddress> buildsOfAMinute() {
            for (int second = 0; second < 60 && control.lateMembers().stream().anyMatch(LateMember::isOpen); second++) {
                restore.step(Optional.empty(), false);
                clock.sleep(Duration.ofSeconds(1));
            }
            return started;
        }

        List<String> pins() {
            List<String> pins = new ArrayList<>();
            new LateMemberWatch(control, GROUP, _ -> {}).pinAfterMove((name, _) -> pins.add(name));
            return pins;
        }
    }

    @Test
    void aBuildThatKeepsCrashingHasTwoMinutesHoweverFarEachTryGets() {
        MemberBuild build = crashingAfter(0);
        Duration start = clock.uptime();

        assertThatThrownBy(() -> advanceForAnHour(build))
                .isInstanceOf(MemberBuild.KeepsCrashing.class)
                .hasMessageContaining("out of memory");
        assertThat(clock.since(start)).isBetween(Duration.ofMinutes(2), Duration.ofSeconds(140));
        assertThat(build.note()).startsWith(OldWording.BUILD_CRASHED);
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
    void anOutageThatHasJustEndedDoesNotCountAsStandingStill() {
        FilesRows rows = new FilesRows(new Control(new MemoryTable(clock), new Silence()), "r1", GROUP);
        MemberReporter reporter = new MemberReporter("db1", rows, disk, clock);
        Optional<Condition> serving = Optional.of(new Condition(true, false, ClusterTime.MAX, ClusterTime.MAX));
        reporter.observe(serving, null);
        reporter.observe(MemberReport.Fault.STORE);
        clock.sleep(Duration.ofMinutes(6));

        reporter.observe(serving, null);
        reporter.observe(MemberReport.Fault.NONE);
        reporter.sendIfDue();

        assertThat(rows.reports().getFirst().delay().lasted()).isZero();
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
