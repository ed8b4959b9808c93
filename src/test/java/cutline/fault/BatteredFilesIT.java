package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.control.Result;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Node;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents and standalones die while members are out of their groups. */
class BatteredFilesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static FilesDrill files;
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        files = new FilesDrill(LAB);
        drill = files.drill;
    }

    /** One member loses its agent, one its standalone, and one both. */
    @ParameterizedTest
    @ValueSource(ints = {0, 900, 1500})
    void everyMemberOfAShardIsHit(int millisIntoTheBuild) {
        String restore = files.wreckAndStart();
        List<Node> members = files.shard().members();

        Parallel.forEach(members.size(), members, member -> {
            ProcessHandle standalone = files.awaitStandalone(member);
            new SystemClock().sleep(Duration.ofMillis(millisIntoTheBuild));
            Child agent = drill.sandbox.agent(member);
            if (member != members.get(1)) {
                agent.kill();
            }
            if (member != members.get(0)) {
                standalone.destroyForcibly();
            }
            agent.start();
        });

        files.requireExact(restore);
    }

    @Test
    void itWaitsForAMemberWhoseAgentIsPausedAndOutlastsTheLeader() {
        String restore = files.wreckAndStart();
        Node member = files.shard().members().getFirst();
        files.awaitStandalone(member);
        drill.sandbox.agent(member).pause();
        Child leader = drill.agent(drill.holder(restore, Drill.CONFIG));
        leader.kill();
        leader.start();

        Await.until(
                "status to name the member",
                () -> drill.cli().run("status").out().contains("waiting for the files of " + member.address() + "\n"));
        assertThat(drill.hasEnded(restore)).isFalse();
        drill.sandbox.agent(member).resume();

        files.requireExact(restore);
    }

    @Test
    void cancellingPutsTheMembersBackAndLeavesTheLogWhole() {
        files.wreck();
        drill.close();
        Snapshot before = drill.judge.now();
        String restore = files.restores.start(FilesDrill.FILES);
        Node late = files.shard().members().getFirst();
        files.awaitStandalone(late);
        drill.sandbox.agent(late).pause();

        drill.cli().run("cancel").succeeded();

        Result result = files.restores.awaitEnd(restore);
        assertThat(result.reason()).contains("cancelled", "No live data was changed");
        drill.sandbox.agent(late).resume();
        assertThat(before.differencesTo(Await.value("the judge", () -> Optional.of(drill.judge.now()))))
                .isEmpty();
        files.restores.awaitWritable();
        drill.resumeWrites();
        files.requireMembersAgree();
        drill.sandbox.awaitRestorable(ClusterTime.of(drill.judge.time()));
    }
}
