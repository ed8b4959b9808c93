package cutline.restore;

import static cutline.kit.Reconfiguration.rejoin;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A load into a replica set whose secondaries are not like its primary. */
class UnequalMembersIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Node indexless;

    @BeforeAll
    static void start() {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(3));
        ReplicaSet set = sandbox.cluster().config();
        indexless = set.secondaries().getLast();
        rejoin(set, indexless, "{hidden: true, priority: 0, buildIndexes: false}");
        Rewinding.backedUp(sandbox);
    }

    @Test
    void indexesAreBuiltBesideAVoterThatBuildsNone() {
        Rewinding db = Rewinding.in(sandbox, "indexed");
        db.insert("orders", 5, i -> "{n: %d, pad: '%s'}".formatted(i, "x".repeat(1 << 20)));
        db.run("{createIndexes: 'orders', indexes: [{key: {n: 1}, name: 'n'}], commitQuorum: 2}");
        Snapshot good = db.remember();
        db.run("{drop: 'orders'}");

        db.restoring().restore(good);

        db.restoring().assertHolds(good);
    }

    @Test
    void aLoadIsRefusedIfASecondaryCannotOpenItsFiles() throws IOException, InterruptedException {
        Rewinding db = Rewinding.in(sandbox, "files");
        db.insert("orders", 1, _ -> "{}");
        Snapshot good = db.remember();
        String pid = "--pid=" + indexless.process().handle().pid();
        long open;
        try (Stream<Path> files = Files.list(
                Path.of("/proc", Long.toString(indexless.process().handle().pid()), "fd"))) {
            open = files.count();
        }
        assertThat(new ProcessBuilder("prlimit", pid, "--nofile=" + (open + 100) + ":")
                        .start()
                        .waitFor())
                .isZero();

        Cli.Result result = db.restoring().attempt(good, "--only", "files");
        indexless.restart();

        Attempts.assertRefused(result, ":" + indexless.port(), "limit on open files");
    }
}
