package cutline.image;

import static cutline.lab.sandbox.LocalStore.PREFIX;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Manifest;
import cutline.base.Parallel;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.store.ObjectStore;
import cutline.store.server.LocalStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.bson.Document;
import org.bson.types.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shapes that strain memory, copied by a real agent with its real heap. An agent that runs out of heap exits. */
class ImageLimitsIT {
    private static final long MOST_RSS_KB = 512 * 1024;
    private static final int COLLECTIONS = 10_000;

    private Sandbox sandbox;
    private Node node;
    private MongoDatabase db;

    @BeforeEach
    void start(@TempDir Path folder) {
        // A collection is two files, and a process may be allowed no more than 20,000.
        ClusterSpec spec = ClusterSpec.replicaSet()
                .members(1)
                .cacheMb(2048)
                .mongodArguments(
                        "--syncdelay=5",
                        "--setParameter=wiredTigerFileHandleCloseIdleTime=2",
                        "--setParameter=wiredTigerFileHandleCloseScanInterval=1");
        sandbox = Sandbox.start(spec, folder);
        sandbox.init();
        node = sandbox.cluster().config().primary();
        db = sandbox.cluster().client().getDatabase("limits").withWriteConcern(WriteConcern.W1);
    }

    @AfterEach
    void stop() {
        sandbox.close();
    }

    @Test
    void tenThousandCollectionsShareAFewRunsAndConnections() throws IOException {
        inParallel(COLLECTIONS, i -> Data.load(db.getCollection("customer" + i), 5, Data::orderedId, 1));
        long connections = connectionsEverMade();
        assertThat(backUpExactly()).as("runs").isLessThan(COLLECTIONS / 100);
        assertThat(connectionsEverMade() - connections).isLessThan(60);
    }

    @Test
    void theLargestDocumentsFitTheHeapWhateverTheAverageSays() throws IOException {
        inParallel(12, i -> db.getCollection("alone" + i).insertOne(noise(i)));
        inParallel(6, i -> {
            MongoCollection<Document> mixed = db.getCollection("mixed" + i);
            mixed.insertOne(noise(-1));
            mixed.insertOne(noise(-2));
            Data.load(mixed, 20_000, i % 2 == 0 ? Data::orderedId : Data::randomId, 1);
        });
        backUpExactly();
    }

    /** Every worker then holds a full pile and two runs of the same size. */
    @Test
    void documentsThatDoNotCompressFitTheHeap() throws IOException {
        inParallel(400, i -> db.getCollection("noise").insertOne(noise(i, 1_000_000)));
        backUpExactly();
    }

    /** Each worker then also sorts a stripe through local files. */
    @Test
    void randomIdsThatDoNotCompressFitTheHeap() throws IOException {
        inParallel(
                100,
                batch -> db.getCollection("noise")
                        .insertMany(IntStream.range(1000 * batch, 1000 * (batch + 1))
                                .mapToObj(i -> noise(i, 10_000).append("_id", Data.randomId(i)))
                                .toList()));
        backUpExactly();
    }

    /** Returns how many runs the image has. */
    private int backUpExactly() throws IOException {
        Document backup = sandbox.cli().json("backup");
        Path status = Path.of("/proc/" + sandbox.agent(node).handle().pid() + "/status");
        long peakKb = Files.readAllLines(status).stream()
                .filter(line -> line.startsWith("VmHWM"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        System.out.printf("%s; the agent's peak RSS was %d MB%n", backup.toJson(), peakKb / 1024);
        assertThat(peakKb).isLessThan(MOST_RSS_KB);
        try (ObjectStore store = LocalStore.connect(sandbox.store().endpoint(), PREFIX)) {
            String group = node.admin(new Document("replSetGetConfig", 1))
                    .getEmbedded(List.of("config", "settings", "replicaSetId"), ObjectId.class)
                    .toHexString();
            Base base = ImageCopy.chain(new Archive(store), backup.getString("id"), group)
                    .tail()
                    .state()
                    .base();
            Truth.assertExact(node, store, base);
            return new Manifest(store, base.manifest()).runs().size();
        }
    }

    private long connectionsEverMade() {
        return node.admin(new Document("serverStatus", 1))
                .get("connections", Document.class)
                .get("totalCreated", Number.class)
                .longValue();
    }

    /** As large as a document can be, and incompressible. */
    private static Document noise(int id) {
        return noise(id, (16 << 20) - 100);
    }

    private static Document noise(int id, int length) {
        byte[] bytes = new byte[length];
        new Random(id).nextBytes(bytes);
        return new Document("_id", id).append("bytes", bytes);
    }

    private static void inParallel(int count, IntConsumer work) {
        Parallel.forEach(8, IntStream.range(0, count).boxed().toList(), work::accept);
    }
}
