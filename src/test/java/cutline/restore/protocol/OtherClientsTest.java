package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.restore.plan.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OtherClientsTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final HeldLease lease = new HeldLease(
            control,
            clock,
            control.leases().claim("restore", ModelGroup.PLAIN, "host", "run").orElseThrow());

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 9})
    void aClientThatWritesEveryFewSecondsIsSeenByAQuickRestore(int everySeconds) {
        assertThat(seesClientThatWrites(
                        LongStream.iterate(-1, second -> second + everySeconds).limit(9)))
                .isTrue();
    }

    @Test
    void damageThatHasEndedBlocksNothing() {
        assertThat(seesClientThatWrites(LongStream.of(-3))).isFalse();
    }

    @Test
    void aQuietScopeCostsNoWait() {
        Duration start = clock.uptime();

        assertThat(seesClientThatWrites(LongStream.of(-12))).isFalse();
        assertThat(clock.since(start)).isZero();
    }

    /** The primary shows no write until a wait for its majority has led to its successor. */
    @Test
    void aClientThatWritesToTheSuccessorOfAPrimaryThatStillAnswersIsSeen() {
        AtomicBoolean atSuccessor = new AtomicBoolean();
        Target target = Reflection.newProxy(Target.class, (_, method, _) -> switch (method.getName()) {
            case "awaitMajority" -> atSuccessor.getAndSet(true);
            case "collections" -> Map.of();
            case "isInUseSince" -> atSuccessor.get();
            default -> false;
        });

        assertThat(new OtherClients(target, lease, clock).haveWrittenTo(Scope.EVERYTHING, now()))
                .isTrue();
    }

    /** The seconds count from the start of a restore that takes no time to prepare. */
    private boolean seesClientThatWrites(LongStream seconds) {
        ClusterTime began = now();
        List<ClusterTime> writes = seconds.mapToObj(second -> ClusterTime.of(began.seconds() + second, 1))
                .toList();
        Target target = Reflection.newProxy(Target.class, (_, method, arguments) -> {
            lease.renew();
            return switch (method.getName()) {
                case "now" -> now();
                case "collections" -> Map.of();
                case "isInUseSince" ->
                    writes.stream()
                            .anyMatch(write -> write.isAfter((ClusterTime) arguments[0]) && !write.isAfter(now()));
                default -> false;
            };
        });
        return new OtherClients(target, lease, clock).haveLatelyWrittenTo(Scope.EVERYTHING, began);
    }

    private ClusterTime now() {
        return ClusterTime.of(1000 + clock.uptime().toSeconds(), 2);
    }
}
