package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.reflect.Reflection;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Rows;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Target.Delivery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The agents look at the block every few seconds, and so also while a request for it is on its way. */
class WriteBlockTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());

    /** What befalls each of the next requests, which is given the means to deliver it. Later ones just arrive. */
    private final Queue<Consumer<Runnable>> fates = new ArrayDeque<>();

    private final Queue<Runnable> held = new ArrayDeque<>();
    private final List<Boolean> requests = new ArrayList<>();
    private final Map<UUID, ClusterTime> arrivals = new HashMap<>();
    private boolean blocked;
    private ClusterTime changed = ClusterTime.MIN;
    private int ticks;

    private final WriteBlock block = new WriteBlock(
            control, Reflection.newProxy(Target.class, (_, method, arguments) -> switch (method.getName()) {
                case "writesBlocked" -> blocked;
                case "leadingTime" -> tick();
                case "delivery" -> delivery((UUID) arguments[0]);
                case "blockWrites" -> send((Boolean) arguments[0], (UUID) arguments[1]);
                default -> throw new UnsupportedOperationException(method.getName());
            }));

    @Test
    void aBlockThatIsSlowToArriveIsAskedForOnce() {
        begin("first");
        fates.add(after(() -> {
            clock.sleep(Duration.ofMinutes(1));
            block.repair();
        }));

        block.apply();

        assertThat(requests).containsExactly(true);
    }

    @Test
    void aRestoreThatGoesBackToPreparingLiftsItsBlockThenAndAtItsEnd() {
        begin("first");
        block.apply();
        State.rows(control).update(Rows.ONLY, state -> state.in(Phase.PREPARING));
        block.apply();
        begin("first");
        block.apply();
        end();
        block.apply();

        assertThat(requests).containsExactly(true, false, true, false);
    }

    @Test
    void soItIsWhileAnEarlierLiftIsUnanswered() {
        restoreLosingALift();
        begin("second");
        fates.add(after(block::repair));

        block.apply();

        assertThat(requests).containsExactly(true);
    }

    /** A second lift could arrive in the next restore's switch. */
    @Test
    void twoAgentsUndoALateBlockWithOneRequest() {
        begin("first");
        applyLosingARequest();
        end();
        block.apply();
        requests.clear();
        held.remove().run();
        fates.add(after(block::repair));

        block.repair();

        assertThat(requests).containsExactly(false);
        assertThat(blocked).isFalse();
    }

    @Test
    void aCorrectionThatArrivesAfterTheEndIsTakenBackAtOnce() {
        restoreLosingALift();
        begin("second");
        block.apply();
        held.remove().run();
        fates.add(after(() -> {
            end();
            block.apply();
        }));

        block.repair();

        assertThat(requests).containsExactly(true, true, false, false);
        assertThat(blocked).isFalse();
    }

    @Test
    void aBlockIsUndoneHoweverLateItArrives() {
        begin("first");
        Given.that(this::applyLosingARequest);
        end();
        block.apply();
        clock.sleep(Duration.ofMinutes(61));
        block.repair();
        Verify.verify(!blocked);

        held.remove().run();
        block.repair();

        assertThat(blocked).isFalse();
    }

    @Test
    void anOperatorsBlockStaysBesideARequestThatNeverCame() {
        begin("first");
        applyLosingARequest();
        end();
        block.apply();
        clock.sleep(Duration.ofMinutes(61));
        send(true, UUID.randomUUID());

        block.repair();

        assertThat(blocked).isTrue();
    }

    @Test
    @ExpectedFailure("A late request for the write block stays if the server that took it dies at once")
    void aBlockIsUndoneThoughItsOnlyWitnessDies() {
        begin("first");
        Given.that(this::applyLosingARequest);
        end();
        block.apply();

        held.remove().run();
        arrivals.clear();
        block.repair();

        assertThat(blocked).isFalse();
    }

    private void restoreLosingALift() {
        begin("first");
        block.apply();
        end();
        applyLosingARequest();
        requests.clear();
    }

    private void applyLosingARequest() {
        fates.add(deliver -> {
            held.add(deliver);
            throw new MongoException("no answer");
        });
        assertThatThrownBy(block::apply).isInstanceOf(MongoException.class);
        block.apply();
    }

    private static Consumer<Runnable> after(Runnable meanwhile) {
        return deliver -> {
            meanwhile.run();
            deliver.run();
        };
    }

    private void begin(String operation) {
        Request request = new Request(
                tick(), null, Scope.EVERYTHING, Request.Method.LOAD, List.of(), false, false, true, List.of());
        State blocking = State.begin(operation, request, Placement.NONE, null)
                .with(new State.Block(false, true, tick(), null))
                .in(Phase.BLOCKING);
        State.rows(control).put(Rows.ONLY, blocking);
    }

    private void end() {
        State.rows(control).update(Rows.ONLY, state -> state.switched(tick(), "", null));
    }

    private Void send(boolean blocking, UUID request) {
        requests.add(blocking);
        Optional.ofNullable(fates.poll()).orElse(Runnable::run).accept(() -> {
            arrivals.put(request, tick());
            if (blocked != blocking) {
                blocked = blocking;
                changed = tick();
            }
        });
        return null;
    }

    private Optional<Delivery> delivery(UUID request) {
        return Optional.ofNullable(arrivals.get(request))
                .map(arrival -> new Delivery(true, changed.isAfter(arrival) ? changed : ClusterTime.MIN));
    }

    private ClusterTime tick() {
        return ClusterTime.of(++ticks, 0);
    }
}
