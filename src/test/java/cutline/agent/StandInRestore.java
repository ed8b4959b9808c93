package cutline.agent;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.SystemClock;
import cutline.control.CachedTable;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.job.HeldLease;
import cutline.job.RingWait;
import cutline.restore.files.FilesRows;
import cutline.restore.files.GroupFileSwap;
import cutline.restore.files.MemberReport;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup;
import cutline.restore.files.StagedGroup.DataMember;
import cutline.restore.protocol.Route;
import cutline.restore.protocol.Worker;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * One group's part in a restore by files whose builds never end, as far as the config group sees it. The holder's wait and
 * the rows are the real ones. The members only read and report as real ones do, and the group's doorbell is a method call.
 */
final class StandInRestore {
    static final String TASK = "build";
    /** As a member's loop steps while it builds. */
    static final Duration STEP = Duration.ofMillis(250);

    private static final int STEPS_TO_A_REPORT = 8;

    private final Control hub;
    private final Group group;
    private final Clock clock = new SystemClock();
    private final Map<String, CachedTable> tables = new ConcurrentHashMap<>();
    private final Multiset<String> steps = ConcurrentHashMultiset.create();

    StandInRestore(Control hub, Group group) {
        this.hub = hub;
        this.group = group;
    }

    void hold(HeldLease heldLease, Supplier<ControlSnapshot> snapshot) {
        String operation = heldLease.lease().job();
        StagedGroup staged = Reflection.newProxy(StagedGroup.class, (_, _, _) -> membership());
        FilesRows rows = rows(operation, "holder " + heldLease.token(), heldLease.patientControl());
        Route route = Reflection.newProxy(
                Route.class, (_, _, _) -> new GroupFileSwap(operation, rows, staged, heldLease, clock).awaitBuilt());
        Worker.run(
                heldLease.patientControl(),
                heldLease,
                () -> new RingWait(heldLease, clock, snapshot)::pause,
                _ -> route);
    }

    void stepMember(String operation, String host) {
        FilesRows rows = rows(operation, host, hub);
        int step = steps.add(host, 1);
        if (rows.swapPlan().value().isEmpty() && step % STEPS_TO_A_REPORT == 0) {
            rows.report(new MemberReport(host, Stage.BUILDING, step, Integer.MAX_VALUE, step, 0, ""));
        }
    }

    private StagedGroup.Membership membership() {
        return new StagedGroup.Membership(
                steps.elementSet().stream()
                        .map(host -> new DataMember(host, true, true, false, false, true, true, Duration.ZERO))
                        .toList(),
                1);
    }

    private FilesRows rows(String operation, String reader, Control control) {
        CachedTable table = tables.computeIfAbsent(
                reader,
                _ -> new CachedTable(
                        control.table(), clock, _ -> true, id -> tables.values().forEach(peer -> peer.forget(id))));
        return new FilesRows(new Control(table, hub.cappedTables()), operation, group);
    }
}
