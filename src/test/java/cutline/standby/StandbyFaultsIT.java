package cutline.standby;

import static cutline.lab.sandbox.LocalStore.PREFIX;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoNamespace;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.Seam;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.kit.Standalone;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.oplog.Namespaces;
import cutline.standby.protocol.StandbyPhase;
import cutline.store.ObjectStore;
import cutline.store.server.LocalStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain replica set of three follows one of a single member, whose history breaks in each way that it can. */
@Timeout(900)
class StandbyFaultsIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int DOCUMENTS = 1500;

    private static Sandbox source;
    private static Sandbox target;
    private static StandingBy standby;

    @BeforeAll
    static void start() {
        source = LAB.sandbox(
                ClusterSpec.replicaSet().members(1).withoutLogins().oplogMb(16).mongodArguments("--syncdelay=1"));
        target = LAB.sandbox(
                ClusterSpec.replicaSet().prefix("spare-").withoutLogins().testCommands());
        standby = new StandingBy(target);
        people().insertMany(IntStream.range(0, DOCUMENTS)
                .mapToObj(i -> new Document("_id", i + 0.5).append("seat", i))
                .toList());
        people().createIndex(Indexes.ascending("seat"), new IndexOptions().unique(true));
        source.init();
        source.cli().json("backup");
    }

    @BeforeEach
    void follow() {
        standby.empty();
        standby.follow(source.store());
        standby.awaitReady(judge().time());
    }

    @Test
    void uniqueValuesAndEqualIdsChangeHandsWhileThePrimaryIsLost() {
        MongoDatabase db = source.cluster().client().getDatabase("hall");
        db.runCommand(Document.parse("{create: 'names', collation: {locale: 'en', strength: 2}}"));
        MongoCollection<Document> names = db.getCollection("names");
        names.insertMany(IntStream.range(0, DOCUMENTS)
                .mapToObj(i -> new Document("_id", "a" + i))
                .toList());
        standby.awaitReady(judge().time());
        target.cli().json("standby", "pause");
        // One commit, so that one step has it all, in several batches.
        try (ClientSession session = source.cluster().client().startSession()) {
            session.withTransaction(() -> {
                people().updateMany(session, Filters.empty(), Updates.inc("seat", -2 * DOCUMENTS));
                people().updateMany(
                                session,
                                Filters.empty(),
                                List.of(Document.parse(
                                        "{$set: {seat: {$subtract: [%d, '$seat']}}}".formatted(-DOCUMENTS))));
                people().deleteOne(session, Filters.eq(3.5));
                names.deleteMany(session, Filters.empty());
                return names.insertMany(
                        session,
                        IntStream.range(0, DOCUMENTS)
                                .mapToObj(i -> new Document("_id", "A" + i))
                                .toList());
            });
        }
        Snapshot expected = judge().now();
        target.cli().json("standby", "resume");
        Node lost = target.cluster().config().primary();
        lost.kill();
        target.agent(lost).kill();
        standby.awaitReady(expected.time());

        standby.promote(expected);

        standby.assertHolds(expected);
        assertThat(standby.events()).doesNotContain("differs from the store");
        lost.start();
        target.agent(lost).start();
    }

    @Test
    void whilePausedItDeletesWhatIsErasedAndNoticesAnInsertLikeItsOwn() {
        insertVerbatim(source, "hall.people", "{seat: -1, _id: 'own'}");
        people().insertOne(Document.parse("{_id: 'erased', seat: -2}"));
        standby.awaitReady(judge().time());
        target.cli().json("standby", "pause");
        MongoDatabase hall = standby.client().getDatabase("hall");
        MongoCollection<Document> copy = hall.listCollectionNames().into(new ArrayList<>()).stream()
                .map(hall::getCollection)
                .filter(each -> each.countDocuments(Filters.eq("erased")) == 1)
                .findAny()
                .orElseThrow();

        insertVerbatim(target, copy.getNamespace().getFullName(), "{seat: -3, _id: 'stray'}");
        people().deleteOne(Filters.eq("erased"));
        source.cli().json("forget", "hall.people", "--id", "erased", "--yes");
        people().insertOne(Document.parse("{_id: 'erased', seat: -4}"));
        Await.until("the erased document is gone", () -> copy.countDocuments(Filters.eq("erased")) == 0);

        Snapshot expected = judge().now();
        source.awaitRestorable(ClusterTime.of(expected.time()));
        standby.promote(expected);
        standby.assertHolds(expected);
        people().deleteMany(Filters.in("_id", "own", "erased"));
    }

    @Test
    void aDroppedCollectionsCopyKeepsALaterDocumentWithAnErasedId() {
        MongoCollection<Document> guests = collection("lobby", "guests");
        guests.insertMany(List.of(new Document("_id", "returns"), new Document("_id", "leaves")));
        standby.awaitReady(judge().time());
        guests.deleteOne(Filters.eq("returns"));
        source.cli().json("forget", "lobby.guests", "--id", "returns", "--yes");
        Document later = new Document("_id", "returns").append("visit", 2);
        guests.insertOne(later);
        guests.drop();
        standby.awaitReady(judge().time());
        MongoDatabase lobby = standby.client().getDatabase("lobby");
        MongoCollection<Document> copy =
                lobby.getCollection(lobby.listCollectionNames().first());
        try {
            source.cli().json("forget", "lobby.guests", "--id", "leaves", "--yes");
            Await.until("the erasures reach the copy", () -> copy.countDocuments(Filters.eq("leaves")) == 0);

            assertThat(copy.find()).containsExactly(later);
        } finally {
            target.cli().json("standby", "abandon", "--yes");
        }
    }

    @Test
    void itKeepsNoCopyOfAWorkingCollectionThatNeverTookARealName() {
        MongoCollection<Document> aborted = collection("yard", "tmp.agg_out." + UUID.randomUUID());
        MongoCollection<Document> finished = collection("yard", "tmp.agg_out." + UUID.randomUUID());
        aborted.insertOne(new Document("_id", "aborted"));
        finished.insertOne(new Document("_id", "finished"));
        standby.awaitReady(judge().time());
        target.cli().json("standby", "pause");
        aborted.drop();
        finished.renameCollection(new MongoNamespace("yard.totals"));
        collection("yard", "totals").drop();
        try {
            target.cli().json("standby", "resume");
            standby.awaitReady(judge().time());

            MongoDatabase yard = standby.client().getDatabase("yard");
            assertThat(yard.listCollectionNames())
                    .map(name -> yard.getCollection(name).find().first())
                    .containsExactly(new Document("_id", "finished"));
        } finally {
            target.cli().json("standby", "abandon", "--yes");
        }
    }

    @Test
    void aPromotionLeavesOutWhatIsErasedWhileItWaits() {
        source.cluster()
                .client()
                .getDatabase("desk")
                .runCommand(Document.parse("{create: 'log', capped: true, size: 4096}"));
        List<MongoCollection<Document>> both = List.of(collection("desk", "cards"), collection("desk", "log"));
        both.forEach(each -> each.insertMany(List.of(new Document("_id", 1), new Document("_id", 2))));
        standby.awaitReady(judge().time());
        Node primary = target.cluster().config().primary();
        primary.admin(Document.parse("{configureFailPoint: 'hangAfterInitializingIndexBuild', mode: 'alwaysOn'}"));
        both.getFirst().createIndex(Indexes.ascending("holder"));
        BsonTimestamp time = judge().time();
        source.awaitRestorable(ClusterTime.of(time));
        Cli.Running promotion = standby.startPromotion(time);
        MongoDatabase desk = standby.client().getDatabase("desk");
        Await.until(
                "the capped collection is loaded",
                () -> desk.listCollectionNames().into(new ArrayList<>()).stream()
                                .mapToLong(name -> desk.getCollection(name).countDocuments())
                                .sum()
                        == 4);

        for (MongoCollection<Document> each : both) {
            each.deleteOne(Filters.eq(2));
            source.cli().json("forget", each.getNamespace().getFullName(), "--id", "2", "--yes");
        }
        primary.admin(Document.parse("{configureFailPoint: 'hangAfterInitializingIndexBuild', mode: 'off'}"));

        promotion.await().succeeded();
        standby.assertHolds(judge().now());
        both.forEach(MongoCollection::drop);
    }

    /** The log does not read back a document with so long an id. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGetsPastAnAmbiguousUpdateOnceTheCollectionIsDropped(boolean paused) {
        MongoCollection<RawBsonDocument> imports =
                collection("hall", "imports").withDocumentClass(RawBsonDocument.class);
        imports.insertOne(RawBsonDocument.parse("{_id: '%s', row: 1, row: 2}".formatted("i".repeat(1100))));
        standby.awaitReady(judge().time());
        imports.updateMany(Filters.empty(), Updates.set("row", 3));
        ClusterTime updated = ClusterTime.of(judge().time());
        // The source's self-check may come first, and mend the history.
        standby.await(
                "a step to the update",
                status -> status.whyNotReady().toString().contains("repeats a field")
                        || status.time().orElseThrow().isAfter(updated));
        if (paused) {
            target.cli().json("standby", "pause");
        }

        imports.drop();
        source.cli().json("backup", "--full", "--wait-for-lock", "3min");

        Snapshot expected = judge().now();
        if (paused) {
            source.awaitRestorable(ClusterTime.of(expected.time()));
        } else {
            standby.awaitReady(expected.time());
        }
        standby.promote(expected);
        standby.assertHolds(expected);
    }

    @Test
    void aNewImageOverrulesWhatTheLogGave() {
        Snapshot expected = copyAnUnloggedChange("people", 7.5, () -> standby.awaitReady(judge().time()));

        standby.promote(expected);

        standby.assertHolds(expected);
    }

    @Test
    void aRefusedOrCancelledPromotionLeavesItFollowing() {
        MongoDatabase own = standby.client().getDatabase("own");
        own.runCommand(Document.parse("{create: 'notes', mayBypassWriteBlocking: true}"));
        Cli.Result refused = target.cli().run("promote", "--latest", "--yes");
        assertThat(refused.status()).isEqualTo(3);
        assertThat(refused.err()).contains("has created own.notes");
        own.runCommand(Document.parse("{drop: 'notes', mayBypassWriteBlocking: true}"));

        Node primary = target.cluster().config().primary();
        primary.admin(Document.parse("{configureFailPoint: 'hangAfterInitializingIndexBuild', mode: 'alwaysOn'}"));
        people().createIndex(Indexes.ascending("row", "seat"), new IndexOptions().unique(true));
        standby.await("a build", status -> status.whyNotReady().toString().contains("building indexes on hall.people"));
        people().updateMany(Filters.lt("seat", 10), Updates.set("row", 1));
        BsonTimestamp later = judge().time();
        standby.await(
                "following beside the build",
                status -> !status.time().orElseThrow().isBefore(ClusterTime.of(later)));
        Cli.Running promotion = standby.startPromotion(later);
        standby.await("a promotion", status -> status.state().phase() == StandbyPhase.MOVING);
        target.cli().json("cancel");
        assertThat(promotion.await().status()).isEqualTo(3);
        primary.admin(Document.parse("{configureFailPoint: 'hangAfterInitializingIndexBuild', mode: 'off'}"));
        standby.awaitReady(judge().time());

        target.cli().json("standby", "abandon", "--yes");

        assertThat(standby.client().listDatabaseNames()).noneMatch(Namespaces::isUserDatabase);
        own.createCollection("notes");
    }

    @Test
    void afterAGapItWaitsForLeaveToLoadAnew() {
        Node member = source.cluster().config().primary();
        source.agent(member).stop();
        people().updateOne(Filters.eq(9.5), Updates.set("inTheGap", true));
        BsonTimestamp end = judge().time();
        Await.until("the oplog to wrap", () -> {
            member.admin(
                    new Document("appendOplogNote", 1).append("data", new Document("filler", "x".repeat(1_000_000))));
            return member.client()
                            .getDatabase("local")
                            .getCollection("oplog.rs")
                            .countDocuments(Filters.lte("ts", end))
                    == 0;
        });
        source.agent(member).start();

        StandbyStatus paused = standby.await("a pause", status -> status.state().phase() == StandbyPhase.PAUSED);

        assertThat(paused.state().reason()).contains("must be loaded anew", "no unbroken log");
        assertThat(paused.time().orElseThrow()).isLessThan(ClusterTime.of(end));
        Cli.Result dry = target.cli().run("promote", "--latest", "--dry-run");
        assertThat(dry.status()).isEqualTo(3);
        assertThat(dry.err()).contains("no unbroken log");
        assertThat(target.cli().run("promote", "--latest", "--yes").status()).isEqualTo(3);
        target.cli().json("standby", "resume");
        Snapshot expected = judge().now();
        standby.awaitReady(expected.time());
        standby.promote(expected);
        standby.assertHolds(expected);
    }

    @Test
    void itIsNotReadyWhileTheSourceHasWhatNoPromotionCanBring() {
        MongoDatabase vault = source.cluster().client().getDatabase("vault");
        vault.runCommand(Document.parse("{create: 'cards', encryptedFields: {fields: []}}"));
        ClusterTime created = ClusterTime.of(judge().time());
        try {
            StandbyStatus unfit = standby.await(
                    "the reason", status -> status.state().source().problem() != null);

            assertThat(unfit.whyNotReady().toString()).contains("vault.cards", "choose a time without it");
            assertThat(unfit.state().source().horizon().instant())
                    .isBefore(created.instant().plusSeconds(60));
        } finally {
            vault.drop();
            source.awaitRestorable(ClusterTime.of(judge().time()));
            target.cli().json("standby", "abandon", "--yes");
        }
    }

    @Test
    void itOutlastsTheDeletionOfASpareFullBackup() {
        String full = followASpareFullBackup();
        long created = copiesCreated();

        source.cli().json("delete", full, "--yes");

        people().updateOne(Filters.eq(11.5), Updates.set("after", full));
        Snapshot expected = judge().now();
        standby.awaitReady(expected.time());
        assertThat(copiesCreated()).isEqualTo(created);
        standby.promote(expected);
        standby.assertHolds(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoVerdictLeftItLoadsOnlyWhatDiffers(boolean resumed) {
        collection("hall", "doors").insertOne(new Document("_id", resumed));
        String full = followASpareFullBackup();
        target.cli().json("standby", "pause");
        long created = copiesCreated();
        Seam.Verdict verdict = verdicts().getLast();
        source.cli().json("delete", full, "--yes");
        Snapshot expected = copyAnUnloggedChange("doors", resumed, () -> {});
        Await.until("the next verdict", () -> !verdicts().contains(verdict));

        if (resumed) {
            target.cli().json("standby", "resume");
            standby.awaitReady(expected.time());
        }
        standby.promote(expected);

        standby.assertHolds(expected);
        assertThat(copiesCreated()).isEqualTo(created + 1);
    }

    /** It is left as by a history that memory snapshots and the bucket have lost, with no election. */
    @Test
    void itIsNotPromotedWithWhatAnotherHistoryGaveWithinOneTerm() {
        collection("hall", "doors").insertOne(new Document("_id", "front"));
        standby.awaitReady(judge().time());
        target.cli().json("standby", "pause");
        target.agents().forEach(Child::kill);
        for (String copy :
                standby.client().getDatabase("hall").listCollectionNames().into(new ArrayList<>())) {
            insertVerbatim(target, "hall." + copy, "{_id: 'lost', seat: -7}");
        }
        standby.client()
                .getDatabase("admin")
                .getCollection("cutline.mirror")
                .updateOne(
                        Filters.eq("position"),
                        Updates.combine(
                                Updates.set("searched", new Judge(standby.client()).time()),
                                Updates.inc("witness.storedBytes", 1L),
                                Updates.bitwiseXor("lastChange.hash", 1L)));
        people().insertOne(Document.parse("{_id: 'other', seat: -7}"));
        Snapshot expected = judge().now();
        source.awaitRestorable(ClusterTime.of(expected.time()));
        target.agents().forEach(Child::start);

        standby.promote(expected);

        standby.assertHolds(expected);
        people().deleteOne(Filters.eq("other"));
    }

    private static String followASpareFullBackup() {
        String full =
                source.cli().json("backup", "--full", "--wait-for-lock", "3min").getString("id");
        source.cli().json("backup", "--wait-for-lock", "3min");
        standby.awaitReady(judge().time());
        return full;
    }

    private static long copiesCreated() {
        return standby.client()
                .getDatabase("local")
                .getCollection("oplog.rs")
                .countDocuments(Filters.and(Filters.eq("ns", "hall.$cmd"), Filters.exists("o.create")));
    }

    private static List<Seam.Verdict> verdicts() {
        return read(archive -> archive.view().groups().getFirst().layers().verdicts());
    }

    private static <T> T read(Function<Archive, T> reading) {
        try (ObjectStore store = LocalStore.connect(source.store().endpoint(), PREFIX)) {
            return reading.apply(new Archive(store));
        }
    }

    /** The state right after the full backup must be on offer, unless a self-check has found this very change first. */
    private static Snapshot copyAnUnloggedChange(String name, Object id, Runnable beforeTheBackup) {
        Standalone.change(
                source.cluster().config().primary(),
                alone -> alone.getDatabase("hall")
                        .getCollection(name)
                        .updateOne(Filters.eq(id), Updates.set("unlogged", true)));
        source.cluster().config().awaitHealthy();
        beforeTheBackup.run();
        source.cli().json("backup", "--full", "--wait-for-lock", "3min");
        Snapshot copied = judge().now();
        ClusterTime time = ClusterTime.of(copied.time());
        Await.until(
                time + " to be restorable or passed",
                () -> read(archive -> archive.view().restorable().stream()
                        .anyMatch(span -> !span.to().isBefore(time))));
        List<Withdrawal> withdrawals = read(archive -> archive.view().withdrawn()).stream()
                .filter(each -> each.contains(time))
                .toList();
        assertThat(withdrawals)
                .allSatisfy(each -> assertThat(each.reason())
                        .contains("the store does not give what the cluster held in hall." + name, "for 1 document"));
        Snapshot expected = withdrawals.isEmpty() ? copied : judge().now();
        source.awaitRestorable(ClusterTime.of(expected.time()));
        return expected;
    }

    private static void insertVerbatim(Sandbox sandbox, String namespace, String document) {
        sandbox.cluster()
                .config()
                .primary()
                .admin(Document.parse(
                        "{applyOps: [{op: 'i', ns: '%s', o: %s}], mayBypassWriteBlocking: true, writeConcern: {w: 'majority'}}"
                                .formatted(namespace, document)));
    }

    private static MongoCollection<Document> collection(String db, String name) {
        return source.cluster().client().getDatabase(db).getCollection(name);
    }

    private static MongoCollection<Document> people() {
        return collection("hall", "people");
    }

    private static Judge judge() {
        return new Judge(source.cluster().client());
    }
}
