package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Verify;
import com.google.common.reflect.Reflection;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.kit.ExpectedFailure;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OtherClientsTest {
    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final HeldLease lease = new HeldLease(
            control,
            clock,
            control.leases().claim("restore", ModelGroup.PLAIN, "host", "run").orElseThrow());

    @Test
    @ExpectedFailure("A restore is refused, and its staging lost, if a frozen primary leaves a transaction prepared")
    void aTransactionThatIsPreparedForMinutesOnlyDelaysARestore() {
        Duration decided = clock.uptime().plusMinutes(3);
        Target target = Reflection.newProxy(Target.class, (_, method, _) -> {
            Verify.verify(method.getName().equals("shardWithTransactionPreparedFor"), method.getName());
            lease.renew();
            return Optional.of("shard0").filter(_ -> clock.uptime().compareTo(decided) < 0);
        });

        Throwable refusal = catchThrowable(new OtherClients(target, lease, clock)::awaitPreparedTransactions);

        Verify.verify(refusal == null || refusal.toString().contains("has been prepared on shard0"), "%s", refusal);
        assertThat(refusal).isNull();
    }
}
