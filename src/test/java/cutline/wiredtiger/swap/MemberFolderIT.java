package cutline.wiredtiger.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.wiredtiger.Batch;
import cutline.wiredtiger.BatchSink;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.EntryVisitor;
import cutline.wiredtiger.PartWriter;
import cutline.wiredtiger.SentBatches;
import cutline.wiredtiger.TableDisk;
import cutline.wiredtiger.TableFile;
import cutline.wiredtiger.TableFormat;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server's own tables are read, written again by us, and swapped into another collection. The server judges that one. */
class MemberFolderIT {
    private static final int DOCUMENTS = 20_000;
    private static final Map<String, Integer> FORMAT_VERSIONS = Map.of("_id_", 8, "tags_1", 8, "code_-1", 14);

    @RegisterExtension
    static final Lab LAB = new Lab();

    private Node node;
    private Path data;
    private Path side;

    private boolean leavesFreeRoom;

    private static final class Death extends RuntimeException {}

    @ParameterizedTest
    @CsvSource({"7.0.34, snappy, false", "8.0.23, zstd, true", "8.3.7, snappy, true", "8.3.7, none, false"})
    void swappedTablesAreTheServersOwnThoughTheSwapperDiesAtEveryStep(
            String version, String compressor, boolean subfolders) throws IOException {
        start(version, compressor, subfolders);
        leavesFreeRoom = !compressor.equals("none");
        fill("source", DOCUMENTS);
        collection("source")
                .insertOne(new Document("_id", "huge").append("code", -1).append("text", "x".repeat((16 << 20) - 100)));
        collection("source").deleteMany(Filters.mod("_id", 7, 3));
        fill("staged", 1);
        fill("nothing", 0);
        fill("emptied", 1);
        ClusterTime written = checkpoint();
        // Only the journal has this one.
        fill("late", 5);
        node.kill();

        List<Replacement> replacements;
        try (LockedFolder folder = lock(new MemberFolder(data))) {
            FolderState state = folder.read();
            assertThat(state.checkpointTime()).isGreaterThanOrEqualTo(written);
            assertThat(state.collection("shop.staged").orElseThrow().indexes())
                    .filteredOn(StoredIndex::multikey)
                    .extracting(StoredIndex::name)
                    .containsExactly("tags_1");
            replacements = List.of(
                    copy(state, "shop.source", "shop.staged", compressor),
                    copy(state, "shop.nothing", "shop.emptied", compressor));
        }
        changeDyingAtEveryStep(1, folder -> folder.beginSwap(side.resolve("swap"), replacements));
        restart();

        assertSame("source", "staged");
        assertSame("nothing", "emptied");
        assertThat(collection("late").countDocuments()).isEqualTo(5);
        assertThat(node.client()
                        .getDatabase("shop")
                        .runCommand(new Document("collStats", "staged"))
                        .get("size", Number.class)
                        .longValue())
                .isEqualTo(replacements.getFirst().bytes());

        for (String name : List.of("source", "staged")) {
            collection(name).updateMany(Filters.mod("_id", 5, 0), Updates.push("tags", "changed"));
            collection(name).deleteMany(Filters.mod("_id", 11, 0));
            collection(name).insertOne(new Document("_id", "after").append("code", -2));
        }
        node.kill();
        restart();

        assertThat(collection("staged").countDocuments(Filters.eq("_id", "after")))
                .isOne();
        assertThat(hash("staged")).isEqualTo(hash("source"));
        assertValid("staged");
    }

    @Test
    void countsThatWereSavedAfterTheLastCheckpointAreNotReplayedOverTheNewOnes() throws IOException {
        start(ClusterSpec.DEFAULT_VERSION, "snappy", false);
        node.admin(Document.parse("{setParameter: 1, syncdelay: 3600}"));
        node.admin(Document.parse(
                "{setParameter: 1, logComponentVerbosity: {storage: {verbosity: 2, wt: {verbosity: 0}}}}"));
        fill("source", 100);
        fill("staged", 1);
        checkpoint();
        // It makes the count dirty, and the server saves counts once a minute.
        collection("staged").insertOne(new Document("_id", "passing"));
        collection("staged").deleteOne(Filters.eq("passing"));
        int logged = node.process().log().length();
        Await.until("the counts to be saved", Duration.ofMinutes(3), () -> {
            collection("marks").insertOne(new Document());
            return node.process().log().indexOf("SizeStorer::flush completed", logged) >= 0;
        });
        collection("marks").withWriteConcern(WriteConcern.JOURNALED).insertOne(new Document());
        node.kill();

        try (LockedFolder folder = lock(new MemberFolder(data))) {
            folder.beginSwap(
                    side.resolve("swap"), List.of(copy(folder.read(), "shop.source", "shop.staged", "snappy")));
            folder.finish();
        }
        restart();

        assertThat(collection("staged").estimatedDocumentCount()).isEqualTo(100);
    }

    /** A late member must keep that tail while its group cannot commit a write without it. */
    @Test
    @ExpectedFailure("A late member that keeps its oplog's tail has estimated counts that are off")
    void whatTheServerReplaysOntoSwappedTablesIsCounted() throws IOException {
        start(ClusterSpec.DEFAULT_VERSION, "snappy", false);
        fill("source", 100);
        fill("staged", 1);
        checkpoint();
        collection("staged").insertOne(new Document("_id", "in the tail"));
        node.kill();

        try (LockedFolder folder = lock(new MemberFolder(data))) {
            Replacement files = copy(folder.read(), "shop.source", "shop.staged", "snappy");
            folder.beginSwap(side.resolve("swap"), List.of(files), OplogTail.KEEP);
            folder.finish();
        }
        restart();

        Verify.verify(collection("staged").countDocuments() == 101);
        assertThat(collection("staged").estimatedDocumentCount())
                .as("the estimate")
                .isEqualTo(101);
    }

    @Test
    void aTableThatHasRottedSinceItWasBuiltIsRefused() throws IOException {
        start(ClusterSpec.DEFAULT_VERSION, "snappy", false);
        fill("staged", 100);
        checkpoint();
        node.stop();

        try (LockedFolder folder = lock(new MemberFolder(data))) {
            Replacement built = copy(folder.read(), "shop.staged", "shop.staged", "snappy");
            byte[] bytes = Files.readAllBytes(built.records().file());
            bytes[bytes.length / 2] ^= 1;
            Files.write(built.records().file(), bytes);

            assertThatThrownBy(() -> folder.beginSwap(side.resolve("swap"), List.of(built)))
                    .isInstanceOf(Refused.class);
        }
    }

    @Test
    void whatDoesNotSuitIsRefusedAndAMemberCanBeSetAsideWithoutLoss() throws IOException {
        start(ClusterSpec.DEFAULT_VERSION, "snappy", true);
        fill("staged", 100);
        checkpoint();
        MemberFolder member = new MemberFolder(data);
        assertThat(member.tryLock()).isEmpty();
        node.stop();
        Files.writeString(data.resolve("notes.txt"), "the operator's");
        Files.writeString(data.resolve("shop/collection/99.wt"), "a table that the checkpoint lacks");
        Map<Path, String> before = serverFiles();

        try (LockedFolder folder = lock(member)) {
            assertThat(member.tryLock()).isEmpty();
            assertStartFailsWith("DBPathInUse");
            assertThat(folder.read().firstDocument("local.system.replset").orElseThrow())
                    .containsKey("members");
            Replacement good = copy(folder.read(), "shop.staged", "shop.staged", "snappy");
            Map<String, PreparedIndex> otherVersion = new HashMap<>(good.indexes());
            otherVersion.compute("tags_1", (_, index) -> new PreparedIndex(index.table(), 14));
            Map.of(
                            "no collection shop.other",
                                    new Replacement("shop.other", 1, 1, "snappy", good.records(), good.indexes()),
                            "built with zstd",
                                    new Replacement("shop.staged", 1, 1, "zstd", good.records(), good.indexes()),
                            "built with []", new Replacement("shop.staged", 1, 1, "snappy", good.records(), Map.of()),
                            "formatVersion=8",
                                    new Replacement("shop.staged", 1, 1, "snappy", good.records(), otherVersion),
                            "is missing",
                                    new Replacement(
                                            "shop.staged",
                                            1,
                                            1,
                                            "snappy",
                                            new PreparedTable(side.resolve("no"), ""),
                                            good.indexes()))
                    .forEach((reason, bad) -> assertThatThrownBy(
                                    () -> folder.beginSwap(side.resolve("swap"), List.of(bad)))
                            .isInstanceOf(Refused.class)
                            .hasMessageContaining(reason));

            moveToAnotherFilesystem(data.resolve("shop/index"));
            assertThatThrownBy(() -> folder.beginSwap(side.resolve("swap"), List.of(good)))
                    .isInstanceOf(Refused.class)
                    .hasMessageContaining("another filesystem");

            Files.move(
                    Files.createFile(side.resolve("new.lock")),
                    data.resolve("mongod.lock"),
                    StandardCopyOption.ATOMIC_MOVE);
            assertThatThrownBy(() -> folder.beginSwap(side.resolve("swap"), List.of(good)))
                    .hasMessageContaining("a server may be running");
        }
        assertThat(serverFiles()).isEqualTo(before);

        Path aside = side.resolve("aside");
        changeDyingAtEveryStep(2, folder -> folder.beginSetAside(aside));

        assertThat(serverFiles()).containsOnlyKeys(Path.of("notes.txt"));
        before.remove(Path.of("notes.txt"));
        assertThat(hashes(aside)).containsAllEntriesOf(before);
        node.start();
        assertThat(node.admin(new Document("hello", 1))).containsEntry("isreplicaset", true);
    }

    private static void moveToAnotherFilesystem(Path folder) throws IOException {
        Path elsewhere = Files.createTempDirectory(Path.of("/dev/shm"), "cutline-test");
        LAB.closing(() -> MoreFiles.deleteRecursively(elsewhere));
        for (Path file : MoreFiles.listFiles(folder)) {
            Files.move(file, elsewhere.resolve(file.getFileName()));
        }
        Files.delete(folder);
        Files.createSymbolicLink(folder, elsewhere);
    }

    /** Each try gets one step further than the last. A move to another filesystem has two: a copy and a delete. */
    private void changeDyingAtEveryStep(int stepsInAMove, Consumer<LockedFolder> begin) throws IOException {
        Map<Path, String> before = serverFiles();
        MemberFolder member = new MemberFolder(data);
        for (int steps = 0; !member.isBarrierUp(); steps++) {
            assertThat(serverFiles()).isEqualTo(before);
            dieAfter(steps, begin);
        }
        for (int moves = 0; member.isBarrierUp(); moves++) {
            if (moves % 8 == 2) {
                assertStartFailsWith(StartBarrier.ENGINE);
            }
            assertThat(moves).as("tries to finish").isLessThan(500);
            dieAfter(1 + moves % stepsInAMove, LockedFolder::finish);
        }
    }

    private void dieAfter(int steps, Consumer<LockedFolder> change) {
        AtomicInteger left = new AtomicInteger(steps);
        try (LockedFolder folder = lock(new MemberFolder(data, () -> {
            if (left.getAndDecrement() == 0) {
                throw new Death();
            }
        }))) {
            change.accept(folder);
        } catch (Death _) {
            // The next try knows only what is on the disk.
        }
    }

    private void assertStartFailsWith(String reason) {
        int logged = node.process().log().length();
        node.process().start();
        assertThat(node.process().awaitExit()).isNotZero();
        assertThat(node.process().log().substring(logged)).contains(reason);
    }

    private Replacement copy(FolderState state, String from, String to, String compressor) {
        try (TableDisk disk = new TableDisk(2)) {
            Map<String, PreparedIndex> indexes = new HashMap<>();
            FORMAT_VERSIONS.forEach((name, version) -> indexes.put(
                    name,
                    new PreparedIndex(
                            write(
                                    side.resolve(to + name),
                                    TableFormat.INDEX,
                                    disk,
                                    visitor -> state.scanIndex(from, name, visitor)),
                            version)));
            PreparedTable records = write(
                    side.resolve(to),
                    TableFormat.records(Compressor.named(compressor)),
                    disk,
                    visitor -> state.scanRecords(from, visitor));
            AtomicInteger documents = new AtomicInteger();
            state.scanRecords(from, (_, _, _, _, _, _) -> documents.incrementAndGet());
            return new Replacement(
                    to, documents.get(), state.recordSum(from).valueBytes(), compressor, records, indexes);
        }
    }

    /** Small parts make a deep tree. Those that are written twice leave free room for the server to verify and use. */
    private PreparedTable write(Path file, TableFormat format, TableDisk disk, Consumer<EntryVisitor> scan) {
        TableFile table = TableFile.create(file, format, disk);
        PartWriter writer = new PartWriter();
        Random random = new Random(1);
        BatchSink twice = new BatchSink() {
            @Override
            public String name() {
                return table.name();
            }

            @Override
            public TableFormat format() {
                return format;
            }

            @Override
            public TableDisk disk() {
                return disk;
            }

            @Override
            public void add(Batch batch) {
                table.add(SentBatches.receive(SentBatches.through(table, batch), disk));
            }
        };
        writer.begin(table);
        scan.accept((key, keyAt, keyLength, value, valueAt, valueLength) -> {
            writer.add(key, keyAt, keyLength, value, valueAt, valueLength);
            if (random.nextInt(100) == 0) {
                writer.end();
                writer.begin(leavesFreeRoom && random.nextBoolean() ? twice : table);
            }
        });
        writer.end();
        return new PreparedTable(file, table.finish().checkpoint());
    }

    private void assertSame(String source, String swapped) {
        long documents = collection(source).countDocuments();
        assertThat(collection(swapped).estimatedDocumentCount()).isEqualTo(documents);
        assertThat(hash(swapped)).isEqualTo(hash(source));
        for (String index : FORMAT_VERSIONS.keySet()) {
            assertThat(keys(swapped, index)).hasSize((int) documents).isEqualTo(keys(source, index));
        }
        assertValid(swapped);
    }

    private List<Document> keys(String name, String index) {
        return collection(name)
                .find()
                .hintString(index)
                .returnKey(true)
                .showRecordId(true)
                .into(new ArrayList<>());
    }

    /** The storage engine skips its own check of a file that is in use, with a warning. */
    private void assertValid(String name) {
        Await.until("the server to check all the files of " + name, () -> {
            checkpoint();
            Document result = database().runCommand(new Document("validate", name).append("full", true));
            assertThat(result).containsEntry("valid", true);
            return !result.toJson().contains("Could not complete validation");
        });
    }

    private String hash(String name) {
        return database()
                .runCommand(new Document("dbHash", 1).append("collections", List.of(name)))
                .getString("md5");
    }

    /** The documents fill several journal files, and some keys are long enough for blocks of their own. */
    private void fill(String name, int documents) {
        collection(name).createIndex(Indexes.ascending("tags"));
        collection(name).createIndex(Indexes.descending("code"), new IndexOptions().unique(true));
        Random random = new Random(documents);
        List<Document> all = IntStream.range(0, documents)
                .mapToObj(id -> {
                    byte[] noise = new byte[random.nextInt(1000)];
                    random.nextBytes(noise);
                    return new Document("_id", id)
                            .append("code", id % 3 == 0 ? (Object) (double) id : "code-" + id)
                            .append(
                                    "tags",
                                    List.of("tag" + random.nextInt(500), id + "long".repeat(id % 400 == 1 ? 5000 : 1)))
                            .append("noise", noise)
                            .append("text", "word ".repeat(random.nextInt(200)));
                })
                .toList();
        if (documents > 0) {
            collection(name).insertMany(all);
        }
    }

    private ClusterTime checkpoint() {
        Document reply = database()
                .runCommand(Document.parse("{insert: 'marks', documents: [{}], writeConcern: {w: 'majority'}}"));
        BsonTimestamp time = reply.get("operationTime", BsonTimestamp.class);
        Await.until("a checkpoint at " + time, () -> {
            node.admin(new Document("fsync", 1));
            return node.admin(new Document("replSetGetStatus", 1))
                            .get("lastStableRecoveryTimestamp", BsonTimestamp.class)
                            .compareTo(time)
                    >= 0;
        });
        return ClusterTime.of(time);
    }

    private void start(String version, String compressor, boolean subfolders) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("--wiredTigerCollectionBlockCompressor=" + compressor));
        if (subfolders) {
            arguments.addAll(List.of("--directoryperdb", "--wiredTigerDirectoryForIndexes"));
        }
        ClusterSpec spec =
                ClusterSpec.replicaSet().members(1).version(version).mongodArguments(arguments.toArray(String[]::new));
        node = LAB.cluster(spec).members().getFirst();
        data = node.dataFolder();
        side = Files.createDirectory(data.resolve("cutline.side"));
    }

    private void restart() {
        node.start();
        Await.until(node + " to be primary", node::isPrimary);
    }

    private static LockedFolder lock(MemberFolder folder) {
        return Await.value("the folder's lock", folder::tryLock);
    }

    private Map<Path, String> serverFiles() throws IOException {
        Map<Path, String> files = hashes(data);
        files.keySet()
                .removeIf(file -> Stream.of("cutline.side", "mongod.lock", "diagnostic.data", "_tmp")
                        .anyMatch(file::startsWith));
        return files;
    }

    private static Map<Path, String> hashes(Path folder) throws IOException {
        Map<Path, String> hashes = new HashMap<>();
        try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(
                        folder.relativize(file),
                        MoreFiles.asByteSource(file).hash(Hashing.crc32c()).toString());
            }
        }
        return hashes;
    }

    private MongoDatabase database() {
        return node.client().getDatabase("shop");
    }

    private MongoCollection<Document> collection(String name) {
        return database().getCollection(name).withWriteConcern(WriteConcern.W1.withJournal(true));
    }
}
