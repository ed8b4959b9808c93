package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Silence;
import cutline.control.Table;
import cutline.job.HeldLease;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** What a shard has saved for a task reaches the leader, or the leader fails. */
public class ReportTest {
    private static final String RESTORE = "restore";
    private static final String TASK = "survey";
    private static final Group SHARD = new Group("1", "rs", "rs", Group.Role.REPLICA_SET);

    private final ManualClock clock = new ManualClock();
    private final LateTable table = new LateTable(new MemoryTable(clock), new AtomicReference<>(() -> {}));
    private final Control control = new Control(table, new Silence());
    private final HeldLease heldLease = new HeldLease(
            control,
            clock,
            control.leases().claim(RESTORE, SHARD, "host", "run").orElseThrow());
    private final Route idle = (Route)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Route.class}, (_, _, _) -> null);

    public record Found(int documents) {}

    @Test
    void aRenewalWhoseReplyIsLateErasesNothing() {
        TaskRun taskRun = new TaskRun(heldLease, TASK);
        table.beforeNextReply().set(() -> taskRun.save(new Found(500)));
        heldLease.renew();

        assertThat(taskRun.saved(Found.class)).contains(new Found(500));
        taskRun.serve(idle);
        assertThat(dispatcher().saved(TASK, Found.class)).containsExactly(new Found(500));
    }

    @Test
    void aShardThatIsDoneWithoutAReportFailsTheRestore() {
        TaskDispatcher dispatcher = dispatcher();
        dispatcher.run(TASK);

        assertThatThrownBy(() -> dispatcher.saved(TASK, Found.class))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("report is lost");
    }

    @Test
    void theKindOfAShardsRefusalReachesTheResult() {
        TaskDispatcher dispatcher = dispatcher();
        Worker.fail(heldLease, new Refused(Refused.Kind.TIME, "that time is withdrawn"));
        Throwable raised = catchThrowable(() -> dispatcher.run(TASK));

        Verdicts verdicts = new Verdicts(control);
        verdicts.decide(
                control.operations().running().orElseThrow(),
                state -> state.failed(raised.getMessage(), Refused.kindOf(raised)));
        verdicts.reportUntidied(RESTORE);

        Result result = control.operations().result(RESTORE).orElseThrow();
        assertThat(result.refused()).isTrue();
        assertThat(result.refusal()).isEqualTo(Refused.Kind.TIME);
    }

    private TaskDispatcher dispatcher() {
        control.operations()
                .start(new Operation(RESTORE, Operation.Kind.RESTORE, "test", clock.now(), new BsonDocument(), null));
        Request request = new Request(
                ClusterTime.MIN,
                null,
                Scope.EVERYTHING,
                Request.Method.REWIND,
                List.of(),
                false,
                false,
                true,
                List.of());
        Placement placement = new Placement(List.of(SHARD.shard()), List.of());
        Leadership leadership =
                Leadership.take(control, RESTORE, 1, _ -> State.begin(RESTORE, request, placement, null));
        return new TaskDispatcher(control, heldLease, clock, leadership, _ -> Set.of(), idle, () -> {});
    }

    /** Lets something else happen between a write and its reply. */
    private record LateTable(Table rows, AtomicReference<Runnable> beforeNextReply) implements Table {
        @Override
        public Optional<Row<BsonDocument>> replace(Row<?> expected, BsonDocument value) {
            Optional<Row<BsonDocument>> reply = rows.replace(expected, value);
            beforeNextReply.getAndSet(() -> {}).run();
            return reply;
        }

        @Override
        public Optional<Row<BsonDocument>> get(String id) {
            return rows.get(id);
        }

        @Override
        public List<Row<BsonDocument>> list(Collection<String> prefixes) {
            return rows.list(prefixes);
        }

        @Override
        public Optional<Row<BsonDocument>> insert(String id, BsonDocument value) {
            return rows.insert(id, value);
        }

        @Override
        public boolean delete(Row<?> expected) {
            return rows.delete(expected);
        }
    }
}
