package cutline.restore.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.Holdup;
import cutline.control.LateMember;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.OplogSize;
import cutline.restore.files.MemberReport.Outlook;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.files.StagedGroup.Membership;
import cutline.restore.protocol.LostStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Which members a holder lets stop, and in what order. */
class GroupFileSwapTest {
    private static final Group GROUP = new Group("s", "one", "one", Group.Role.SHARD);
    private static final List<String> HOSTS = List.of("primary", "quick", "slow");
    private static final OplogSize HOUR_OF_OPLOG =
            new OplogSize(ClusterTime.of(0, 1), ClusterTime.of(3600, 1), 3600, 3600, Duration.ZERO);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final FilesRows rows = new FilesRows(control, "r1", GROUP);
    private final List<String> stopped = new ArrayList<>();
    private boolean isStoreAway;
    private Outlook outlook = Outlook.UNKNOWN;
    private int brakes;
    private BooleanSupplier hasStranger = () -> false;
    private boolean stoppedAreUp;
    private List<String> electable = HOSTS;
    private final Set<Holdup> holdups = new LinkedHashSet<>();

    @Test
    void noSecondMemberStopsWhileTheFirstIsAwayWithItsAgent() {
        assertThatThrownBy(() -> adopt(host -> stopped.contains(host) ? Stage.RESTARTING : Stage.READY))
                .hasMessageContaining("was stopped and has not come back");

        assertThat(stopped).containsExactly("quick");
    }

    @Test
    void thePrimaryWaitsForASlowSecondary() {
        adopt(host -> stopped.contains(host)
                ? Stage.VERIFIED
                : host.equals("slow") && clock.uptime().toSeconds() < 40 ? Stage.BUILDING : Stage.READY);

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void aStoreThatStaysAwayFailsTheRestoreLateAndLeadsToNoLoad() {
        isStoreAway = true;

        assertThatThrownBy(() -> adopt(_ -> Stage.BUILDING))
                .isExactlyInstanceOf(Failure.class)
                .hasMessageContaining("ExpiredToken");

        assertThat(clock.uptime()).isCloseTo(Job.LONGEST_STORE_OUTAGE, Duration.ofSeconds(5));
        assertThat(LostStore.explains(control, "r1", StoreAddress.parse("file:///backups", null), ""))
                .as("the members keep their builds")
                .isTrue();
    }

    @Test
    void aSlowMemberThatCanFollowIsLeftAndTheOthersReadTheirFilesFirst() {
        adoptBesideASlowMember(new Outlook(Duration.ZERO, Duration.ofMinutes(10), true));

        assertThat(stopped).containsExactly("quick", "primary");
        assertThat(control.lateMembers()).extracting(LateMember::host).containsExactly("slow");
        assertThat(rows.restarts().leavesSomeBehind()).isTrue();
        assertThat(brakes).isZero();
    }

    @Test
    void oneWhoseCheckpointIsNotConfirmedIsAwaited() {
        adoptBesideASlowMember(new Outlook(Duration.ZERO, Duration.ofMinutes(10), false));

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void soIsOneWhoseBuildWouldOutlastTheOplog() {
        adoptBesideASlowMember(new Outlook(Duration.ZERO, Duration.ofHours(1), true));

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void oneTooSlowToHaveShownProgressIsLeft() {
        adoptBesideASlowMember(new Outlook(Duration.ZERO, null, true));

        assertThat(stopped).containsExactly("quick", "primary");
    }

    /** Every member reports this outlook, so the others' builds took 30 s. */
    @Test
    void unlessThatPaceWouldOutlastTheOplog() {
        adoptBesideASlowMember(new Outlook(Duration.ofSeconds(30), null, true));

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void aStalledMemberWithNoCheckpointGetsTheBrake() {
        adopt(host -> stopped.contains(host) ? Stage.VERIFIED : host.equals("slow") ? Stage.BUILDING : Stage.READY);

        assertThat(control.lateMembers()).extracting(LateMember::host).containsExactly("slow");
        assertThat(brakes).isOne();
    }

    @Test
    void theLeaseNamesTheMemberThatIsAwaitedAndWhy() {
        adoptBesideASlowMember(new Outlook(Duration.ZERO, Duration.ofMinutes(10), false));

        assertThat(holdups)
                .containsExactly(
                        new Holdup("slow", "it is building its files", Duration.ofMinutes(10)),
                        new Holdup("primary", "it is restarting", null));
    }

    @Test
    void aSlowPrimaryThatNoMemberCanSucceedIsAwaited() {
        electable = List.of("primary");
        outlook = new Outlook(Duration.ZERO, Duration.ofMinutes(10), true);

        adopt(host -> stopped.contains(host)
                ? Stage.VERIFIED
                : host.equals("primary") && clock.uptime().toSeconds() < 40 ? Stage.BUILDING : Stage.READY);

        assertThat(stopped).containsExactly("quick", "slow", "primary");
    }

    @Test
    void ifItHasStalledItsGroupLoads() {
        electable = List.of("primary");

        assertThatThrownBy(() -> adopt(host -> stopped.contains(host)
                        ? Stage.VERIFIED
                        : host.equals("primary") ? Stage.BUILDING : Stage.READY))
                .isInstanceOf(FilesNotTaken.class);
    }

    @Test
    void aMemberThatJoinsDuringTheRestartsHasItsGroupLoadedIfItGetsNoAgent() {
        hasStranger = () -> !stopped.isEmpty();

        assertThatThrownBy(() -> adopt(host -> stopped.contains(host) ? Stage.VERIFIED : Stage.READY))
                .isInstanceOf(FilesNotTaken.class)
                .hasMessage("no agent may restart new");
        assertThat(FilesRows.armNotice(control, GROUP)).isEmpty();
    }

    @Test
    void itsAgentMayComeALittleLater() {
        hasStranger = () -> clock.uptime().toSeconds() < 20;

        adopt(host -> stopped.contains(host) ? Stage.VERIFIED : Stage.READY);

        assertThat(FilesRows.armNotice(control, GROUP)).isPresent();
    }

    @Test
    void aMemberThatIsBackWithoutItsFilesIsNotSaidToBeAway() {
        stoppedAreUp = true;

        assertThatThrownBy(() -> adopt(host -> stopped.contains(host) ? Stage.RESTARTING : Stage.READY))
                .isInstanceOf(FilesNotTaken.class)
                .hasMessageContaining("quick is running");
    }

    private void adoptBesideASlowMember(Outlook ofSlowMember) {
        outlook = ofSlowMember;
        adopt(host -> stopped.contains(host)
                ? Stage.VERIFIED
                : host.equals("slow") && clock.uptime().toSeconds() < 40 ? Stage.BUILDING : Stage.READY);
    }

    private void adopt(Function<String, Stage> stages) {
        rows.swapPlan().fix(() -> new FileSwapPlan("r1", "", ClusterTime.MIN, List.of()));
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim("r1", GROUP, "host", "run").orElseThrow());
        StagedGroup group = Reflection.newProxy(StagedGroup.class, (_, method, _) -> switch (method.getName()) {
            case "isTakingOutput" -> false;
            case "membership" -> {
                lease.renew();
                Optional.ofNullable(control.leases()
                                .of("r1")
                                .getFirst()
                                .value()
                                .progress()
                                .holdup())
                        .ifPresent(holdups::add);
                yield new Membership(
                        HOSTS.stream().map(host -> step(host, stages)).toList(), 2);
            }
            case "mayLeaveSlowMembers" -> true;
            case "whyNotArm" -> Optional.of("no agent may restart new").filter(_ -> hasStranger.getAsBoolean());
            case "oplog" -> HOUR_OF_OPLOG;
            case "brake" -> {
                brakes++;
                yield null;
            }
            case "stepDown" -> throw new AssertionError("the primary was told to step down");
            case "arm" -> StagedGroup.Arming.ARMED;
            default -> null;
        });
        new GroupFileSwap("r1", rows, group, lease, clock).adopt(false);
    }

    private DataMember step(String host, Function<String, Stage> stages) {
        RestartPermit permit = rows.restarts();
        if (stages.apply(host) == Stage.READY && permit.mayStop().contains(host)) {
            stopped.add(host);
        }
        Stage stage = stages.apply(host);
        rows.report(new MemberReport(
                host,
                stage,
                0,
                0,
                0,
                stage == Stage.VERIFIED ? permit.round() : 0,
                isStoreAway ? "ExpiredToken" : "",
                isStoreAway ? new MemberReport.Delay(Duration.ZERO, Job.LONGEST_STORE_OUTAGE) : null,
                outlook,
                isStoreAway ? MemberReport.Fault.STORE : MemberReport.Fault.NONE));
        boolean present = stage != Stage.RESTARTING || stoppedAreUp;
        return new DataMember(
                host, true, electable.contains(host), false, host.equals("primary"), present, present, Duration.ZERO);
    }
}
