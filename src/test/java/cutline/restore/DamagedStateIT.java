package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.OldWording;
import cutline.chain.Sequence;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The objects that everything else hangs on are damaged while no agent runs. */
class DamagedStateIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    void aBackupCanStillBeReadAndTheAgentsGoOn() throws IOException {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.insert("orders", 10, i -> "{_id: %d, state: 'new'}".formatted(i));
        sandbox.init();
        String backup = sandbox.cli().json("backup").getString("time");
        shop.update("orders", "{}", "{$set: {state: 'paid'}}");
        shop.remember();
        sandbox.agents().forEach(Child::kill);
        Path store = sandbox.store().bucketFolder().resolve(LocalStore.PREFIX);
        flipABit(store.resolve("encryption"));
        flipABit(first(first(store.resolve("groups")).resolve("log/links")));
        // As in a store that release 0.1.0 wrote last. The version before has the backup as undecided.
        flipABit(first(store.resolve("ledger")));
        Folders.delete(store.resolve(Sequence.SPARES).resolve("ledger"));

        Cli.Result read = sandbox.cli().run("get", "shop.orders", "--id", "3", "--time", backup);

        assertThat(read.succeeded().out()).contains("new");
        assertThat(read.err()).contains("encryption", "ledger/", "log/links/");

        shop.update("orders", "{}", "{$set: {state: 'sent'}}");
        sandbox.agents().forEach(Child::start);
        sandbox.cli().json("backup");
        Snapshot good = shop.remember();
        shop.delete("orders", "{}");
        shop.rewindTo(good);
    }

    @Test
    void anAmbiguousUpdateKeepsNoOtherDocumentFromBeingRestored() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.insert("orders", 10, i -> "{_id: %d, state: 'new'}".formatted(i));
        sandbox.init();
        sandbox.cli().json("backup");
        Snapshot good = shop.remember();
        ClusterTime time = ClusterTime.of(good.time());
        shop.update("orders", "{_id: 3}", "{$set: {state: 'lost'}}");
        try (ObjectStore store =
                cutline.store.server.LocalStore.connect(sandbox.store().endpoint(), LocalStore.PREFIX)) {
            Archive archive = new Archive(store);
            String group = archive.contents().groups().getFirst().id();
            archive.withdrawals()
                    .report(
                            new BadHistory(group, BadHistory.Kind.WRONG, time.previous(), time),
                            Withdrawal.Ground.AMBIGUOUS_UPDATES,
                            "shop.orders",
                            "shop.orders" + OldWording.OF_AMBIGUOUS_UPDATES,
                            Instant.now());
        }
        sandbox.cli().json("backup", "--wait-for-lock", "3min");

        assertThat(sandbox.cli()
                        .run("restore", "--only", "shop.orders", "--time", time.toString(), "--yes")
                        .err())
                .contains("withdrawn");
        sandbox.cli()
                .json(
                        "restore",
                        "--only",
                        "shop.orders",
                        "--id",
                        "3",
                        "--time",
                        time.toString(),
                        "--yes",
                        "--wait-for-lock",
                        "3min");

        shop.restoring().assertHolds(good);
    }

    private static Path first(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.min(Comparator.naturalOrder()).orElseThrow();
        }
    }

    private static void flipABit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
