package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.control.Holder;
import cutline.kit.Lab;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each group has agents whose wall clocks are minutes ahead and behind. S3 itself refuses more than fifteen. */
class WrongClocksIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final Path LIBRARY = Checkout.root().resolve(".tools/libfaketime/lib/faketime/libfaketimeMT.so.1");
    private static final List<String> ERRORS = List.of("+7m", "-9m", "+3m");

    @Test
    void backupsTakeoversAndRestoresDoNotDependOnThem() throws Exception {
        assertThat(LIBRARY).as("scripts/test installs libfaketime").exists();
        RestoreDrill restores = new RestoreDrill(LAB);
        Drill drill = restores.drill;
        List<Node> members = drill.cluster.members();
        for (int i = 0; i < members.size(); i++) {
            drill.sandbox.startAgent(members.get(i), withClock(members.get(i), ERRORS.get(i % ERRORS.size())));
        }

        String backup = drill.startSlowBackup();
        Holder lost = drill.holder(backup, Drill.SHARD);
        Child agent = drill.agent(lost);
        agent.kill();
        drill.successor(backup, Drill.SHARD, lost, Instant.now());
        drill.requireExact(backup);
        restores.wreck();
        restores.requireExact(restores.start(RestoreDrill.REWIND));

        assertThat(Duration.between(Instant.now(), lastLogged(drill.sandbox.agent(members.getFirst()))))
                .as("the error of an agent's clock")
                .isGreaterThan(Duration.ofMinutes(2));
    }

    /** The monotonic clock is shifted too. If it is exempted, this library makes every timed wait in a JVM return at once. */
    private static AgentSpec withClock(Node member, String error) {
        return AgentSpec.beside(member).with("LD_PRELOAD", LIBRARY.toString()).with("FAKETIME", error);
    }

    private static Instant lastLogged(Child agent) {
        return Instant.parse(agent.log().lines().toList().getLast().split(" ", 2)[0]);
    }
}
