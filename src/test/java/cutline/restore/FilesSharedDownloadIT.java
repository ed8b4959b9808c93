package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import cutline.filebuild.BuildMain;
import cutline.kit.Lab;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Ports;
import cutline.lab.sandbox.Sandbox;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FilesSharedDownloadIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private final Set<Long> builds = ConcurrentHashMap.newKeySet();
    private final AtomicLong bytesAsked = new AtomicLong();

    @Test
    void membersThatShareAskTheStoreLessAndHoldTheSameData() throws IOException {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet());
        FaultyStoreProxy proxy =
                LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        proxy.inject(this::countIfBuild, Fault.NONE);
        Seeder.seed(sandbox.cluster().client(), Tollmere.of(1, 60_000));
        sandbox.cli()
                .run("init", "--store", sandbox.store().url(), "--endpoint", proxy.endpoint(), "--schedule", "off")
                .succeeded();
        String backup = sandbox.cli().json("backup").getString("id");
        Snapshot then = new Judge(sandbox.cluster().client()).now();
        long alone = bytesToRestore(sandbox, backup, then);

        Path secret = Files.writeString(LAB.newFolder().resolve("secret"), "0123456789abcdef".repeat(2) + "\n");
        sandbox.cluster()
                .members()
                .forEach(member -> sandbox.startAgent(
                        member,
                        AgentSpec.beside(member)
                                .withArguments(
                                        "--share-at",
                                        Ports.HOST + ":" + Ports.take(),
                                        "--share-secret",
                                        secret.toString())));
        Await.until(
                "every agent to say that it shares",
                () -> sandbox
                                .cluster()
                                .client()
                                .getDatabase("admin")
                                .getCollection("cutline.state")
                                .find()
                                .into(new ArrayList<>())
                                .stream()
                                .filter(row -> row.toString().contains("sharesAt"))
                                .count()
                        == 3);
        long shared = bytesToRestore(sandbox, backup, then);

        // A third at best. The first build to end takes its ranges with it, which counts in so short a restore.
        assertThat(shared).isLessThan(alone * 4 / 5);
    }

    @Test
    void anAddressOrSecretThatCannotWorkIsWrongUsage() throws IOException {
        Path secret = Files.writeString(LAB.newFolder().resolve("secret"), "short");

        assertWrongUsage("give both", "--share-at", "localhost:1");
        assertWrongUsage("HOST:PORT", "--share-at", "0.0.0.0:1", "--share-secret", secret.toString());
        assertWrongUsage("too short", "--share-at", "localhost:1", "--share-secret", secret.toString());
    }

    private static void assertWrongUsage(String message, String... options) {
        String[] agent = {"agent", "--listen", "off", "--node", "mongodb://" + Ports.HOST + ":" + Ports.take()};
        Cli.Result result = LAB.cli().run(ObjectArrays.concat(agent, options, String.class));
        assertThat(result.status()).isEqualTo(2);
        assertThat(result.err()).contains(message);
    }

    private long bytesToRestore(Sandbox sandbox, String backup, Snapshot expected) {
        builds.clear();
        bytesAsked.set(0);
        sandbox.cluster().client().getDatabase(Tollmere.DATABASE).drop();
        sandbox.cli().json("restore", "--backup", backup, "--method", "files", "--yes");
        assertThat(new Judge(sandbox.cluster().client()).compare(expected)).isEmpty();
        return bytesAsked.get();
    }

    /** It holds each build's first request until all three have begun, so that none is done before another starts. */
    private boolean countIfBuild(StoreCall call) {
        if (ProcessHandle.of(call.pid())
                .flatMap(process -> process.info().commandLine())
                .orElse("")
                .contains(BuildMain.class.getName())) {
            builds.add(call.pid());
            Await.until("three builds", () -> builds.size() >= 3);
            bytesAsked.addAndGet(call.rangeBytes());
        }
        return false;
    }
}
