package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.ConnectionString;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Layers;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.chain.ChainWriter;
import cutline.control.Operation;
import cutline.fold.Folded;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import cutline.past.GroupAt;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store in which release 0.1.0 compacted a batch of inserts into a capped collection, and their log has expired. */
class LostOrderIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final List<Integer> ORDER = List.of(3, 1, 4, 0, 2);
    private static final int DOCUMENT_BYTES = 14;
    private static final String LOST = "the order of the documents in logs.c is not exact";
    private static Rewinding logs;
    private static Snapshot lost;
    private static Snapshot copiedAgain;

    @BeforeAll
    static void upgradeAndCopyAgain() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        Archive archive = new Archive(LAB.closing(Stores.open(
                StoreAddress.parse(sandbox.store().url(), sandbox.store().endpoint()))));
        logs = Rewinding.in(sandbox, "logs");
        logs.run("{create: 'c', capped: true, size: 100000}");
        logs.insert("c", ORDER.size(), number -> "{_id: %d}".formatted(ORDER.get(number)));
        Rewinding.backedUp(sandbox);
        logs.insert("plain", 1, _ -> "{}");
        lost = logs.remember();
        Child agent = sandbox.agents().getFirst();
        agent.stop();
        compactAsTheEarlierRelease(archive, ClusterTime.of(lost.time()));

        agent.start();
        sandbox.cli().json("backup", "--full");
        copiedAgain = logs.remember();
    }

    @Test
    void timesAfterThatAreExact() {
        logs.insert("c", 1, _ -> "{}");

        logs.restoring().restore(copiedAgain);

        assertThat(ids()).isEqualTo(ORDER);
        logs.restoring().assertHolds(copiedAgain);
    }

    @ParameterizedTest
    @ValueSource(strings = {"load", "rewind"})
    void aRestoreToAnEarlierTimePutsEveryDocumentBackAndFails(String method) {
        logs.insert("c", 1, _ -> "{}");
        logs.insert("plain", 1, _ -> "{}");

        Cli.Result restore = logs.sandbox().cli().run(Rewinding.restore(lost, "--method", method, "--yes", "--json"));

        assertThat(restore.status()).isEqualTo(1);
        assertThat(restore.json().getString("reason")).contains("every document is restored", LOST, "To undo it");
        assertThat(ids()).containsExactlyInAnyOrderElementsOf(ORDER);
        assertThat(logs.collection("plain").countDocuments()).isOne();
        logs.insert("plain", 1, _ -> "{note: 'writes are not blocked'}");
        logs.sandbox().cli().json("backup");
    }

    @Test
    void aCancelThatComesTooLateDoesNotClaimToHaveStoppedIt() {
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(logs.sandbox().cluster().uri()))) {
            Restores restores =
                    new Restores(cluster, address -> new Archive(LAB.closing(Stores.open(address))), new SystemClock());
            Request request = new Request(
                    ClusterTime.of(lost.time()),
                    null,
                    Scope.EVERYTHING,
                    Request.Method.LOAD,
                    List.of(),
                    false,
                    false,
                    true,
                    cluster.connector().hosts());
            Operation restore = Restores.operation(request, "the test", Instant.now());
            cluster.control().operations().start(restore);
            Await.until(
                    "the restore to end", () -> cluster.control().operations().hasEnded(restore.id()));

            assertThatThrownBy(() -> restores.cancel(restore, "the test"))
                    .isInstanceOf(Refused.class)
                    .hasMessageContainingAll("failed first", "every document is restored");
        }
    }

    @Test
    void aRestoreOfAnythingElseSucceeds() {
        logs.insert("plain", 1, _ -> "{}");

        logs.restoring().restore(lost, "--only", "logs.plain");

        assertThat(logs.collection("plain").countDocuments()).isOne();
    }

    @Test
    void anExportOfAnEarlierTimeWritesEveryDocumentAndFails() {
        Path dump = LAB.newFolder();

        Cli.Result export = logs.sandbox()
                .cli()
                .run("export", "--time", ClusterTime.of(lost.time()).toString(), "--out", dump.toString());

        assertThat(export.status()).isEqualTo(1);
        assertThat(export.err()).contains(LOST);
        assertThat(dump.resolve("logs/c.bson")).hasSize((long) ORDER.size() * DOCUMENT_BYTES);
    }

    private static void compactAsTheEarlierRelease(Archive archive, ClusterTime time) {
        GroupView view = archive.view().groups().getFirst();
        GroupAt state = new GroupAt(archive.store(), view.sourcesAt(time));
        Base copy = view.bases().getFirst();
        long batchTime = ClusterTime.of(copy.from().seconds() - 1, 1).value();
        List<Version> images = state.documents(KeyRange.ALL)
                .map(document -> image(document, time, batchTime))
                .toList();
        ChainWriter<Layers, RunRef> layers =
                archive.layers(copy.group()).takeOver(view.layersTail().token() + 1, "0.1.0");
        RunRef run = layers.put(RunWriter.write(images));
        String manifest = layers.put(Manifest.encode(List.of(run)));
        Base base = new Base(copy.group(), copy.epoch(), time, time, manifest, run.rawBytes(), run.storedBytes());
        layers.commit(layers.state().withBase(base), List.of(), List.of(run.object(), manifest));
    }

    private static Version image(Folded document, ClusterTime time, long insertedAt) {
        return new Version(document.key(), time, insertedAt, Version.Kind.IMAGE, document.bytes());
    }

    private static List<Integer> ids() {
        return logs.collection("c")
                .find()
                .map(document -> document.getInt32("_id").getValue())
                .into(new ArrayList<>());
    }
}
