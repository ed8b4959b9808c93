package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.oplog.Namespaces;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A load looks out for the target's log and for its disk. */
class ThrottleIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String SMALL_DISK = "small.disk";
    private static final ClusterSpec ONE_MEMBER =
            ClusterSpec.replicaSet().members(1).testCommands();
    private static final Tollmere DATA = Tollmere.of(3, 60_000);
    private static final int LAG_SECONDS = 8;
    private static final int BALLAST_BYTES = 64 << 20;
    private static final long LEFT_BYTES = 900L << 20;

    @Test
    void itWaitsForALogThatIsBehindButNotForEver() throws IOException {
        Sandbox sandbox = LAB.sandbox(ONE_MEMBER);
        FaultyStoreProxy store =
                LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        Restoring cluster = new Restoring(sandbox);
        Snapshot good = backUp(sandbox, store.endpoint());
        String group = sandbox.cluster().groups().getFirst().name();

        try (Rule _ = store.inject(call -> call.isPut() && call.target().contains("/log/"), Fault.FORBIDDEN)) {
            Instant behind = Instant.now().plusSeconds(LAG_SECONDS);
            Await.until("the log to fall behind", () -> Instant.now().isAfter(behind));
            Cli.Running restore = cluster.start(good, "--no-undo");

            Await.value(
                    "the load to wait",
                    () -> sandbox.heldGroup(group)
                            .filter(held -> "waiting for the log to catch up".equals(held.getString("doing"))));
            restore.await().succeeded();
        }
        cluster.assertHolds(good);
    }

    /** The other store is the same one at its own address. */
    @Test
    void aLoadFromAnotherStoreGoesOnWhileItsOwnIsFrozen() throws IOException {
        Sandbox sandbox = LAB.sandbox(ONE_MEMBER);
        FaultyStoreProxy store =
                LAB.closing(new FaultyStoreProxy(sandbox.store().endpoint()));
        Restoring cluster = new Restoring(sandbox);
        Snapshot good = backUp(sandbox, store.endpoint());

        try (Rule _ = store.inject(_ -> true, Fault.HOLD)) {
            String id = cluster.restore(good, ObjectArrays.concat(cluster.asSource(), "--no-undo"))
                    .getString("id");

            assertThat(sandbox.cli().run("events", id).succeeded().out()).doesNotContain("stopped: cannot");
        }
        cluster.assertHolds(good);
    }

    /** It fills {@code -Dsmall.disk=FOLDER}, which must be an empty file system of about 2 GiB. */
    @Test
    @EnabledIfSystemProperty(named = SMALL_DISK, matches = ".+")
    void itFailsWithNothingChangedBeforeTheDiskIsFull() throws IOException {
        Path disk = Path.of(System.getProperty(SMALL_DISK));
        try (Stream<Path> present = Files.list(disk)) {
            assertThat(present).as("what the small disk holds").isEmpty();
        }
        Sandbox sandbox = LAB.closing(Sandbox.start(ONE_MEMBER, disk));
        Restoring cluster = new Restoring(sandbox);
        Snapshot good = backUp(sandbox, sandbox.store().endpoint());
        Menagerie.insert(cluster.client(), "later", "notes", 1, _ -> "{}");
        Snapshot live = cluster.judge().now();
        Cli.Running restore = cluster.start(good);
        Await.until(
                "the load to begin",
                () -> Iterables.any(
                        cluster.client().getDatabase(Tollmere.DATABASE).listCollectionNames(), Namespaces::isStaging));
        while (Files.getFileStore(disk).getUsableSpace() > LEFT_BYTES) {
            Files.write(Files.createTempFile(disk, "ballast", null), new byte[BALLAST_BYTES]);
        }

        Cli.Result failed = restore.await();

        assertThat(failed.status()).as(failed.toString()).isOne();
        assertThat(failed.json().getString("reason")).contains("of disk left", "No live data was changed");
        cluster.assertHolds(live);
    }

    /** Inserts are slowed afterwards, so that a load lasts until it next looks around. */
    private static Snapshot backUp(Sandbox sandbox, String endpoint) {
        Seeder.seed(sandbox.cluster().client(), DATA);
        sandbox.cli().json("init", "--store", sandbox.store().url(), "--endpoint", endpoint, "--schedule", "off");
        sandbox.cli().json("backup");
        Snapshot good = new Restoring(sandbox).remember();
        sandbox.cluster()
                .admin(Document.parse("{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {appName: 'cutline',"
                        + " failCommands: ['insert'], blockConnection: true, blockTimeMS: 500}}"));
        return good;
    }
}
