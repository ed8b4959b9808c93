package cutline.past;

import static cutline.run.Runs.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Group;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.inspect.Export;
import cutline.run.Key;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What can happen while an export is half way through, such as compaction removing the object that it reads. */
class LongExportTest {
    private static final ClusterTime TIME = new ClusterTime(1);
    private static final int DOCUMENTS = 24_000;

    private final MemoryStore store = new MemoryStore();
    private final List<Version> versions = new ArrayList<>();
    private final ByteArrayOutputStream expected = new ByteArrayOutputStream();

    @TempDir
    Path folder;

    @BeforeEach
    void fill() {
        add(collection("admin", "system.version"), Fields.of("_id", "featureCompatibilityVersion", "version", "8.0"));
        UUID orders = collection("shop", "orders");
        Random random = new Random(1);
        for (int id = 0; id < DOCUMENTS; id++) {
            byte[] noise = new byte[1000];
            random.nextBytes(noise);
            expected.writeBytes(add(orders, Fields.of("_id", id, "noise", new BsonBinary(noise))));
        }
        versions.sort(null);
    }

    @Test
    void itGoesOnFromAFreshViewWithEveryDocumentOnce() {
        ClusterAt heir = stored("heir");

        assertThat(export(stored("replaced"), heir)).isEqualTo(DOCUMENTS);
        assertThat(folder.resolve("shop/orders.bson")).hasBinaryContent(expected.toByteArray());
    }

    @Test
    void itFailsAndLeavesNothingIfAFreshViewNamesTheSameObject() {
        ClusterAt lost = stored("replaced");

        assertThatThrownBy(() -> export(lost, lost)).isInstanceOf(MissingObject.class);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void itClearsWhatAKilledExportLeft() throws IOException {
        Files.writeString(
                Files.createDirectories(folder.resolve(".partial/shop")).resolve("orders.bson"), "half");
        ClusterAt cluster = stored("whole");

        assertThat(export(cluster, cluster)).isEqualTo(DOCUMENTS);
        assertThat(folder.resolve("shop/orders.bson")).hasBinaryContent(expected.toByteArray());
        assertThat(folder.resolve(".partial")).doesNotExist();
    }

    @Test
    void itRefusesTheFolderOfAnExportThatIsRunning() {
        ClusterAt cluster = stored("whole");

        new Export(
                        cluster,
                        () -> cluster,
                        List.of(),
                        folder,
                        _ -> assertThatThrownBy(() -> export(cluster, cluster)).isInstanceOf(Refused.class))
                .write(cluster.collections(), List.of());

        assertThat(folder.resolve("shop/orders.bson")).hasBinaryContent(expected.toByteArray());
    }

    private long export(ClusterAt first, ClusterAt fresh) {
        return new Export(first, () -> fresh, List.of(), folder, _ -> store.delete("replaced"))
                .write(first.collections(), List.of());
    }

    private ClusterAt stored(String object) {
        RunRef run = put(store, object, versions);
        RunSet none = RunSet.of(List.of());
        Sources sources = new Sources(RunSet.of(List.of(run)), TIME, none, TIME);
        return new ClusterAt(
                TIME, List.of(new Group("rs", "rs", "rs", Group.Role.REPLICA_SET)), _ -> new GroupAt(store, sources));
    }

    private UUID collection(String db, String name) {
        CatalogEntry entry = new CatalogEntry(db, name, new UUID(name.hashCode(), 1), new BsonDocument(), List.of());
        versions.add(new Version(entry.key(), TIME, 0, Version.Kind.IMAGE, entry.toBytes()));
        return entry.uuid();
    }

    private byte[] add(UUID collection, BsonDocument document) {
        byte[] bytes = Lossless.encode(document);
        versions.add(new Version(Key.of(collection, SortKey.ofId(bytes)), TIME, 0, Version.Kind.IMAGE, bytes));
        return bytes;
    }
}
