package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.base.ClusterTime;
import cutline.control.Result;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restore by files is not in the oplog, and so can be missed: by a member, and by Cutline's own log. */
class MissedFilesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int REFUSED = 3;

    private static FilesDrill files;
    private static Drill drill;

    @BeforeAll
    static void start() throws Exception {
        files = new FilesDrill(LAB);
        drill = files.drill;
    }

    @Test
    void aMemberWithADiskFromBeforeExitsUntilItIsEmptied() throws IOException {
        Node member = files.shard().secondaries().getFirst();
        Path oldDisk = copyOf(member);
        files.requireExact(files.wreckAndStart());

        member.wipe();
        Disks.copy(oldDisk, member.dataFolder());
        for (int start = 0; start < 2; start++) {
            member.process().start();
            Await.until(member + " to exit", () -> !member.process().isAlive());
        }

        assertThat(member.process().log()).contains("this_member_missed_a_restore_by_files");
        member.wipe();
        member.start();
        files.requireMembersAgree();
    }

    @Test
    void aMemberThatLosesItsNewFilesBeforeTheSwitchBuildsThemAgain() throws IOException {
        Node slow = files.shard().members().get(0);
        Node forgetful = files.shard().members().get(1);
        Path oldDisk = copyOf(forgetful);
        String restore = files.wreckAndStart();
        files.awaitStandalone(slow);
        drill.sandbox.agent(slow).pause();
        Await.until(
                "the others to be done",
                () -> drill.cli().run("status").out().contains("the files of " + slow.address() + "\n"));

        forgetful.wipe();
        Disks.copy(oldDisk, forgetful.dataFolder());
        forgetful.process().start();
        drill.sandbox.agent(slow).resume();

        files.requireExact(restore);
    }

    @Test
    void laterTimesComeFromANewImageAndEarlierOnesStay() {
        files.wreck();
        drill.close();
        Snapshot wrecked = drill.judge.now();
        String restore = files.restores.start(FilesDrill.FILES);
        Result result = files.restores.awaitEnd(restore);
        ClusterTime justAfter =
                files.restores.state(restore).orElseThrow().verdict().cleanAt();
        drill.resumeWrites();
        files.requireExact(restore);

        Snapshot later = files.awaitNewImage();
        assertThat(restore("load", justAfter).status()).isEqualTo(REFUSED);
        assertThat(restore("rewind", ClusterTime.of(wrecked.time())).status()).isEqualTo(REFUSED);
        drill.requireExact(later);
        drill.close();
        String undoTime = result.reason().replaceFirst(".*restore to (\\d+,\\d+).*", "$1");
        drill.cli().json("restore", "--yes", "--time", undoTime);
        assertThat(drill.judge.compare(wrecked)).isEmpty();
        drill.resumeWrites();
    }

    @Test
    void aMemberThatCannotBeRestartedStopsItBeforeAnyChange() {
        Node member = files.shard().members().getFirst();
        ClusterTime time = ClusterTime.of(files.awaitNewImage().time());
        assertThat(restore(FilesDrill.FILES, time, "--only", "tollmere").err()).contains("not for a part");

        startAgent(member, "", "");
        Await.until(
                "the refusal",
                () -> restore(FilesDrill.FILES, time, "--dry-run")
                        .err()
                        .contains(member.address() + " is down, or has no running agent with --stop-member"));

        startAgent(member, "exit 7", "true");
        Result result = files.restores.awaitEnd(files.wreckAndStart());
        assertThat(result.reason())
                .contains(member.address(), "'exit 7' exited with status 7", "No live data was changed");
        drill.sandbox.startAgent(member, AgentSpec.beside(member));
        files.requireMembersAgree();
    }

    private static void startAgent(Node member, String stop, String start) {
        drill.sandbox.startAgent(
                member, AgentSpec.beside(member).withArguments("--stop-member", stop, "--start-member", start));
    }

    private static Cli.Result restore(String method, ClusterTime time, String... options) {
        String[] restore = {"restore", "--yes", "--method", method, "--time", time.toString()};
        return drill.cli().run(ObjectArrays.concat(restore, options, String.class));
    }

    private static Path copyOf(Node member) throws IOException {
        files.awaitNewImage();
        member.stop();
        Path copy = Disks.copy(member.dataFolder(), LAB.newFolder());
        member.start();
        return copy;
    }
}
