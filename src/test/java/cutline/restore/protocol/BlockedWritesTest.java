package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/** For how long writes stay blocked when a restore is held up, and what it says of that. */
class BlockedWritesTest {
    private static final String RESTORE = "r1";
    private static final Duration OVERRUN = BlockBudget.FIRST.plusSeconds(1);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private volatile Runnable beforeEachRequest = () -> {};
    private boolean blocked;

    private final Archive archive = new Archive(new ForwardingStore(new MemoryStore()) {
        @Override
        protected <T> T forward(Verb verb, String key, Supplier<T> call) {
            beforeEachRequest.run();
            return call.get();
        }
    });
    private final TargetArchive history = new TargetArchive(control, Optional.of(archive), clock);
    private final Target target =
            Reflection.newProxy(Target.class, (_, method, arguments) -> switch (method.getName()) {
                case "blockWrites" -> {
                    blocked = (Boolean) arguments[0];
                    yield null;
                }
                case "collections" -> Map.of();
                case "parallelism" -> 1;
                case "finishRenames" -> Set.of();
                case "writesBlocked" -> blocked;
                case "leadingTime" -> now();
                default -> null;
            });
    private final RestoreFinisher agent = new RestoreFinisher(target, history);

    @Test
    void aBlockUnderWhichNothingChangesIsLiftedAndGetsLongerNextTime() {
        block(Request.Method.LOAD, false);
        assertThat(phaseAfter(BlockBudget.FIRST.minusSeconds(1))).isEqualTo(Phase.BLOCKING);
        assertThat(phaseAfter(Duration.ofSeconds(2))).isEqualTo(Phase.PREPARING);
        assertThat(blocked).isFalse();

        block(Request.Method.LOAD, false);
        assertThat(phaseAfter(OVERRUN)).isEqualTo(Phase.BLOCKING);
        assertThat(phaseAfter(OVERRUN)).isEqualTo(Phase.PREPARING);
        assertThat(blocked).isFalse();
    }

    @Test
    void aThrottledStoreEarnsNoLongerBlock() {
        beforeEachRequest = () -> {
            throw new StoreUnavailable(StoreUnavailable.Kind.THROTTLED, "slow down", null);
        };
        for (int tries = 0; tries < 3; tries++) {
            block(Request.Method.REWIND, false);

            assertThat(phaseAfter(Duration.ofSeconds(35))).isNotEqualTo(Phase.BLOCKING);
        }
    }

    @Test
    void aRewindThatNeverFitsItsBlockOnAThrottledStoreEndsWithWritesLetIn() {
        beforeEachRequest = () -> {
            throw new StoreUnavailable(StoreUnavailable.Kind.THROTTLED, "slow down", null);
        };
        for (int tries = 1; tries <= BlockBudget.TRIES_IF_THROTTLED; tries++) {
            block(Request.Method.REWIND, false);

            assertThat(phaseAfter(Duration.ofSeconds(25)).isDecided())
                    .isEqualTo(tries == BlockBudget.TRIES_IF_THROTTLED);
            assertThat(blocked).isFalse();
        }
    }

    @Test
    void anOperatorsBlockStays() {
        block(Request.Method.LOAD, true);

        assertThat(phaseAfter(OVERRUN)).isEqualTo(Phase.BLOCKING);
        assertThat(blocked).isTrue();
    }

    @Test
    void soDoesOneOverAMixture() {
        save(changing());

        assertThat(phaseAfter(OVERRUN)).isEqualTo(Phase.CHANGING);
        assertThat(blocked).isTrue();
    }

    @Test
    void theLogsHearOfADirtySpanBeforeTheStoreDoes() {
        beforeEachRequest = () -> {
            throw new StoreUnavailable("it is away", null);
        };

        assertThatThrownBy(() -> history.beginDirtySpan(RESTORE, Scope.EVERYTHING, now(), this::now))
                .isInstanceOf(StoreUnavailable.class);

        assertThat(new DirtySpans(control).has(RESTORE)).isTrue();
    }

    @Test
    void theResultCountsAnEarlierBlockAndTheWaitForTheLift() {
        control.operations()
                .start(new Operation(RESTORE, Operation.Kind.RESTORE, "a test", clock.now(), new BsonDocument(), null));
        State first = block(Request.Method.LOAD, false);
        clock.sleep(Duration.ofSeconds(8));
        EarlierBlocks.add(control, first, now());
        EarlierBlocks.add(control, first, now());
        State state = changing();
        save(state.switched(now(), "User writes were blocked for under 2 s.", null));
        clock.sleep(Duration.ofSeconds(20));

        agent.complete(RESTORE);

        Result result = control.operations().result(RESTORE).orElseThrow();
        assertThat(result.reason()).isEqualTo("User writes were blocked for under 32 s.");
    }

    @Test
    void aHolderThatTheStoreDoesNotAnswerGivesWay() {
        block(Request.Method.REWIND, false);
        Group group = new Group("c", "config", Group.CONFIG_SHARD, Group.Role.CONFIG);
        HeldLease holder = new HeldLease(
                control,
                clock,
                control.leases().claim(RESTORE, group, "host", "run").orElseThrow());
        CountDownLatch ended = new CountDownLatch(1);
        beforeEachRequest = () -> Uninterruptibles.awaitUninterruptibly(ended);

        Thread watch =
                Thread.startVirtualThread(() -> new StoreWatch(history, holder, Duration.ofMillis(100)).until(ended));
        Uninterruptibles.joinUninterruptibly(watch, Duration.ofSeconds(30));
        ended.countDown();

        assertThat(holder.lease().isHeld()).isFalse();
        assertThat(holder.lease().failedAttempts().metStoreOutage()).isTrue();
    }

    private State changing() {
        return block(Request.Method.LOAD, false).changing(new State.Frozen(1, 0, now(), true));
    }

    private State block(Request.Method method, boolean byOperator) {
        Request request =
                new Request(ClusterTime.MIN, null, Scope.EVERYTHING, method, List.of(), false, false, true, List.of());
        blocked = true;
        return save(State.begin(RESTORE, request, Placement.NONE, null)
                .with(new State.Block(byOperator, true, now(), now()))
                .in(Phase.BLOCKING));
    }

    private State save(State state) {
        return State.rows(control).put(Rows.ONLY, state).value();
    }

    private Phase phaseAfter(Duration wait) {
        clock.sleep(wait);
        agent.repair();
        return State.rows(control).value(Rows.ONLY).orElseThrow().phase();
    }

    private ClusterTime now() {
        return ClusterTime.of(100 + clock.uptime().toSeconds(), 1);
    }
}
