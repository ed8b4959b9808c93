package cutline.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.CreateCollectionOptions;
import com.mongodb.client.model.Filters;
import cutline.archive.Base;
import cutline.archive.Manifest;
import cutline.base.Failure;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.run.RunRef;
import cutline.store.StoreUnavailable;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that changes hands between the members of one replica set. */
class ResumeIT {
    private static final int COUNT = 100_000;
    private static final long RATE = 20_000_000;

    private static LocalCluster cluster;
    private static Rig rig;
    private final WatchedStore store = new WatchedStore();
    private final String backup = UUID.randomUUID().toString();
    private final MongoDatabase db = cluster.client().getDatabase("resume");
    /** An agent takes no turn while its member is behind, and the rig would. */
    private final MongoCollection<Document> parcels =
            db.getCollection("parcels").withWriteConcern(WriteConcern.W3);

    private final Node primary = cluster.config().primary();
    private final List<Node> secondaries = cluster.config().secondaries();

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.start(ClusterSpec.replicaSet().oplogMb(1024).testCommands(), folder);
        rig = new Rig(cluster.config().primary());
    }

    @AfterAll
    static void stop() {
        rig.close();
        cluster.close();
    }

    @AfterEach
    void dropData() {
        db.drop();
    }

    @Test
    void orderedIdsContinueOnAnotherMember() {
        assertResumes("ordered", Data::orderedId);
    }

    @Test
    void randomIdsContinueOnAnotherMember() {
        assertResumes("random", Data::randomId);
    }

    @Test
    void collatedRandomIdsContinueOnAnotherMember() {
        db.createCollection(
                "parcels",
                new CreateCollectionOptions()
                        .collation(Collation.builder().locale("en").build()));
        assertResumes("collated random", i -> Data.randomId(i).toString());
    }

    @Test
    void aCappedCollectionContinuesOnAnotherMember() {
        db.createCollection(
                "parcels", new CreateCollectionOptions().capped(true).sizeInBytes(1L << 30));
        Data.load(parcels, COUNT, Data::randomId, 1);
        stopAtUpload(secondaries.getFirst(), 6);
        stopAtUpload(secondaries.getLast(), 4);

        Base base = rig.copy(primary, store, backup, 0);

        Truth.assertExact(primary, store, base);
        assertThat(new Manifest(store, base.manifest())
                        .runs().stream().mapToLong(RunRef::versions).sum())
                .as("documents stored")
                .isLessThan(COUNT + COUNT / 100);
    }

    /** With no limit, a worker reads on while its last chunk is stored. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostUploadLeavesNoGapBehindLaterOnes(boolean ordered) {
        Data.load(parcels, COUNT, ordered ? Data::orderedId : Data::randomId, 4);
        for (Node member : List.of(secondaries.getFirst(), primary)) {
            store.beforeUpload(count -> {
                if (count == 3) {
                    throw new StoreUnavailable("the test lost this upload", null);
                }
            });
            assertThatThrownBy(() -> rig.copy(member, store, backup, 0)).isInstanceOf(StoreUnavailable.class);
        }
        store.heal();
        Truth.assertExact(primary, store, rig.copy(secondaries.getLast(), store, backup, 0));
    }

    /** In runs of their own, these 1,000 MB would overlap 125 times. */
    @Test
    void aLargeCollectionOfRandomIdsIsSortedInStripesAcrossATakeover() {
        assertThat(RunRef.overlap(runsAfterATakeover(Data::randomId))).isBetween(30, 110);
    }

    /** Four writers took turns, and one id in a hundred is far from its neighbours. */
    @Test
    void idsThatAreOnlyShuffledALittleAreReadInStorageOrderToo() {
        IntFunction<Object> ids =
                i -> i % 100 == 0 ? i * 7919L % 100_000 : i / 400 * 400 + i % 4 * 100 + i % 400 / 4 + 0.5;

        List<RunRef> runs = runsAfterATakeover(ids);

        assertThat(RunRef.overlap(runs)).as("the strays are in stripes").isBetween(30, 110);
        assertThat(RunRef.overlap(
                        runs.stream().filter(run -> run.rawBytes() > 4_000_000).toList()))
                .as("most of the rest are not")
                .isLessThan(30);
    }

    /** Far larger documents would be read by id. */
    private List<RunRef> runsAfterATakeover(IntFunction<Object> ids) {
        for (int batch = 0; batch < 100; batch++) {
            parcels.insertMany(IntStream.range(1000 * batch, 1000 * (batch + 1))
                    .mapToObj(i -> new Document("_id", ids.apply(i)).append("text", "x".repeat(10_000)))
                    .toList());
        }
        store.failFromUpload(60);
        assertThatThrownBy(() -> rig.copy(secondaries.getFirst(), store, backup, 0))
                .isInstanceOf(StoreUnavailable.class);
        store.heal();
        Base base = rig.copy(primary, store, backup, 0);

        assertThat(rig.bytesRead()).isLessThan(1_300_000_000);
        Truth.assertExact(primary, store, base);
        return new Manifest(store, base.manifest()).runs();
    }

    @Test
    void aResyncedMemberWithOtherRecordIdsContinues() {
        Data.load(parcels, COUNT, Data::randomId, 4);
        parcels.deleteMany(Filters.lt("_id", new UUID(0x5000_0000_0000_0000L, 0)));
        Node member = secondaries.getFirst();
        stopAtUpload(member, 5);
        member.wipe();
        member.start();
        Await.until("the member to sync", member::isSecondary);
        Truth.assertExact(primary, store, rig.copy(member, store, backup, 0));
    }

    @Test
    void aRestartDuringTheCopyEndsTheTurn() {
        Data.load(parcels, COUNT / 2, Data::randomId, 4);
        Node member = secondaries.getFirst();
        store.beforeUpload(count -> {
            if (count == 3) {
                member.restart();
                Await.until("the member to return", member::isSecondary);
            }
        });
        assertThatThrownBy(() -> rig.copy(member, store, backup, RATE)).isNotInstanceOf(Failure.class);
        Truth.assertExact(primary, store, rig.copy(secondaries.getLast(), store, backup, 0));
    }

    @Test
    void aMemberThatHoldsTheCopyUpGivesWay() {
        Data.load(parcels, 1000, Data::orderedId, 1);
        // Stopping a member that the other syncs from would stop the majority too.
        List<Node> sourceLast = syncSourceOf(secondaries.getLast())
                        .equals(secondaries.getFirst().address())
                ? secondaries.reversed()
                : secondaries;
        Node member = sourceLast.getFirst();
        member.admin(Document.parse("{configureFailPoint: 'stopReplProducer', mode: 'alwaysOn'}"));
        try {
            assertThatThrownBy(() -> Data.during(
                            random -> Data.change(parcels, 1000, Data::orderedId, random),
                            () -> rig.copy(member, store, backup, 0)))
                    .hasMessageContaining("behind a majority");
            Truth.assertExact(primary, store, rig.copy(sourceLast.getLast(), store, backup, 0));
        } finally {
            member.admin(Document.parse("{configureFailPoint: 'stopReplProducer', mode: 'off'}"));
        }
    }

    @Test
    void chunksOfAnEarlierEpochDoNotCount() {
        Data.load(parcels, COUNT / 4, Data::orderedId, 1);
        Base first = rig.copy(primary, store, backup, 0);
        assertThat(rig.copy(secondaries.getFirst(), store, backup, 0)).isEqualTo(first);
        parcels.deleteMany(Filters.lt("_id", 100));
        Base second = rig.copy(secondaries.getFirst(), store, backup, Rig.EPOCH + 1, 0);
        assertThat(runs(second)).doesNotContainAnyElementsOf(runs(first));
        Truth.assertExact(primary, store, second);
    }

    @Test
    void whatACrashedHolderCommittedCountsAsRead() {
        Data.load(parcels, COUNT, Data::orderedId, 1);
        rig.copy(primary, new WatchedStore(), backup + "-undisturbed", 0);
        long once = rig.bytesRead();

        store.failFromUpload(5);
        assertThatThrownBy(() -> rig.copyWithoutSaving(primary, store, backup, RATE))
                .isInstanceOf(StoreUnavailable.class);
        store.heal();
        rig.copyWithoutSaving(primary, store, backup, 0);
        assertThat(rig.bytesRead()).as("after a crash part-way").isEqualTo(once);

        rig.copy(primary, store, backup, 0);
        assertThat(rig.bytesRead()).as("after a crash at the end").isEqualTo(once);
    }

    private static String syncSourceOf(Node member) {
        return member.admin(new Document("replSetGetStatus", 1)).getString("syncSourceHost");
    }

    private void assertResumes(String label, IntFunction<Object> ids) {
        Data.load(parcels, COUNT, ids, 4);
        Base base = Data.during(random -> Data.change(parcels, COUNT, ids, random), () -> {
            stopAtUpload(secondaries.getFirst(), 6);
            stopAtUpload(primary, 5);
            return rig.copy(secondaries.getLast(), store, backup, RATE);
        });
        Truth.assertExact(primary, store, base);
        long size = db.runCommand(new Document("collStats", "parcels"))
                .get("size", Number.class)
                .longValue();
        long redone = rig.bytesRead() - size;
        System.out.printf("%s ids, two takeovers: %,d bytes of data, %,d read again%n", label, size, redone);
        // Each takeover loses the run in flight, and may repeat the edges of the committed ones.
        assertThat(redone).isLessThan(size / 4);
    }

    private void stopAtUpload(Node member, int number) {
        store.failFromUpload(number);
        assertThatThrownBy(() -> rig.copy(member, store, backup, RATE)).isInstanceOf(StoreUnavailable.class);
        store.heal();
    }

    private List<String> runs(Base base) {
        return new Manifest(store, base.manifest())
                .runs().stream().map(RunRef::object).toList();
    }
}
