package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two of ten customers, one on each shard, are deleted and recorded as erased. Their collection ignores case. */
class ForgetIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String CUSTOMERS = "shop.customers";
    private static final String EARLIER_COPY = "s3://backups/earlier";

    private static Sandbox sandbox;
    private static Rewinding shop;
    private static Snapshot withThem;
    private static Document recorded;

    @BeforeAll
    static void forgetTwo() {
        sandbox =
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands()));
        shop = Rewinding.in(sandbox, "shop");
        shop.run("{create: 'customers', collation: {locale: 'en', strength: 2}}");
        shop.admin("{shardCollection: 'shop.customers', key: {k: 1}, collation: {locale: 'simple'}}");
        shop.move("customers", 5, 100, 1, true);
        List<String> ids = List.of("'anna'", "1", "2", "3", "4", "'Anna'", "6", "7", "8", "9");
        shop.insert("customers", ids.size(), i -> "{_id: %s, k: %d}".formatted(ids.get(i), i));
        shop.run("{create: 'recent', capped: true, size: 100000}");
        shop.insert("recent", 3, i -> "{_id: %d}".formatted(i));
        withThem = shop.remember();
        sandbox.cli().json("copy", "--to", EARLIER_COPY);
        shop.delete("customers", "{k: {$in: [0, 7]}}");
        shop.delete("recent", "{_id: 1}");
        forget("shop.recent", "--id", "1", "--yes").succeeded();
        recorded = sandbox.cli().json("forget", CUSTOMERS, "--id", "anna", "--id", "7", "--yes");
    }

    @Test
    void itAsksFirstIsAnEventAndGivesADate() {
        shop.insert("notes", 2, i -> "{_id: %d}".formatted(i));
        shop.delete("notes", "{_id: 0}");

        assertThat(forget("shop.notes", "--id", "0").status()).isEqualTo(2);
        assertThat(forget("shop.notes", "--id", "1", "--yes").err()).contains("still has the _id 1");
        assertThat(forget("shop.noets", "--id", "0", "--yes").status()).isEqualTo(3);
        assertThat(sandbox.cli().run("history", "shop.notes", "--id", "0").status())
                .isZero();
        assertThat(sandbox.cli().run("events").out()).contains("Recorded 2 documents of shop.customers as erased");
        assertThat(Instant.parse(recorded.getString("goneBy")))
                .isEqualTo(Sandbox.time(recorded, "through").instant().plus(Duration.ofDays(15)));
    }

    @Test
    void itIsRefusedWhileAnAgentOfAnEarlierReleaseRuns() {
        MongoCollection<BsonDocument> rows =
                Menagerie.collection(sandbox.cluster().config().primary().client(), "admin", "cutline.state");
        BsonDocument old = rows.find(Filters.regex("_id", "^agent/")).first();
        old.put("_id", new BsonString("agent/old"));
        old.getDocument("value").remove("abilities");
        rows.insertOne(old);
        try {
            assertThat(forget(CUSTOMERS, "--id", "7", "--yes").err()).contains("older than release 0.3.1");
        } finally {
            rows.deleteOne(Filters.eq("agent/old"));
        }
    }

    @Test
    void noCommandShowsThem() {
        Cli.Result got = sandbox.cli().run("get", CUSTOMERS, "--id", "7", "--time", time(withThem));
        Cli.Result history = sandbox.cli().run("history", CUSTOMERS, "--id", "7");
        Document export = sandbox.cli()
                .json(
                        "export",
                        "--only",
                        CUSTOMERS,
                        "--time",
                        time(withThem),
                        "--out",
                        LAB.newFolder().toString());
        Cli.Result single = sandbox.cli().run(Rewinding.restore(withThem, "--only", CUSTOMERS, "--id", "7", "--yes"));

        assertThat(List.of(got.status(), history.status(), single.status())).containsExactly(4, 4, 3);
        assertThat(List.of(got.err(), history.err(), single.err())).allMatch(text -> text.contains("was erased"));
        assertThat(export.get("documents", Number.class).intValue()).isEqualTo(8);
        assertThat(export.get("erased", Number.class).intValue()).isEqualTo(2);
        assertThat(sandbox.cli()
                        .json("find", CUSTOMERS, "--where", "{k: {$gte: 7}}", "--time", time(withThem))
                        .getList("documents", Document.class))
                .hasSize(2);
        sandbox.cli().json("get", CUSTOMERS, "--id", "Anna", "--time", time(withThem));
    }

    @Test
    void noRestoreWritesThemAndEachSaysSo() {
        BsonTimestamp start = shop.remember().time();
        assertThat(sandbox.cli().run(Rewinding.restore(withThem, "--dry-run")).out())
                .contains("Erased, so left out: 2 documents of shop.customers");

        assertLeftOut("customers", "--method", "rewind", "--only", CUSTOMERS);
        Cli.Running load;
        // Each for longer than a holder goes on trying, so that the next one has to go by what was saved.
        try (Trap _ = Trap.on(sandbox.cluster().client(), "renameCollection")) {
            int leaderBeforeTheSwitch;
            try (Trap _ = Trap.on(sandbox.cluster().shard(1).primary().client(), "insert")) {
                load = shop.restoring().start(withThem);
                awaitHolderAfter(sandbox.cluster().shard(1).name(), 1);
                leaderBeforeTheSwitch = awaitHolderAfter("config", 0);
            }
            awaitHolderAfter("config", leaderBeforeTheSwitch);
        }
        assertLeftOut("customers", load.await().succeeded().json());
        assertThat(shop.collection("recent").countDocuments()).isEqualTo(2);
        assertLeftOut(
                "copy",
                ObjectArrays.concat(
                        shop.restoring().asSource(),
                        new String[] {"--only", CUSTOMERS, "--as", "shop.copy", "--method", "files"},
                        String.class));

        shop.remember();
        assertThat(sandbox.cli().run("history", "shop.copy", "--id", "7").status())
                .isEqualTo(4);
        for (int shard = 0; shard < 2; shard++) {
            assertThat(Menagerie.collection(
                                    sandbox.cluster().shard(shard).primary().client(), "local", "oplog.rs")
                            .countDocuments(Filters.and(
                                    Filters.gt("ts", start),
                                    Filters.or(Filters.in("o.k", 0, 7), Filters.in("o.applyOps.o.k", 0, 7)))))
                    .as("oplog entries with an erased customer")
                    .isZero();
        }
    }

    @Test
    void filesAreWrittenWithoutThemAndLaterTimesLackThemToo() {
        shop.run("{createIndexes: 'clients', indexes: [{key: {tags: 1}, name: 'tags'}]}");
        shop.admin("{shardCollection: 'shop.clients', key: {k: 1}}");
        shop.move("clients", 5, 100, 1, true);
        shop.insert("clients", 10, i -> "{_id: %d, k: %d, tags: ['a', %d]}".formatted(i, i, i));
        Snapshot before = shop.remember();
        shop.delete("clients", "{k: {$in: [0, 7]}}");
        forget("shop.clients", "--id", "0", "--id", "7", "--yes").succeeded();
        String[] restore = Rewinding.restore(before, "--only", "shop.clients", "--method", "files", "--yes");

        Document plan = sandbox.cli().json(ObjectArrays.concat(restore, "--dry-run"));
        assertThat(plan.getList("collections", Document.class))
                .map(line -> line.get("action"))
                .containsExactly("write");
        assertLeftOut("clients", sandbox.cli().json(restore));

        assertThat(sandbox.cli().run("events").out())
                .doesNotContain("loading shop.clients", "loading its", "loading every");
        shop.insert("clients", 1, _ -> "{_id: 7, k: 70}");
        assertThat(sandbox.cli()
                        .json("find", "shop.clients", "--where", "{}", "--time", time(shop.remember()))
                        .getList("documents", Document.class))
                .map(client -> client.get("k"))
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 8, 9, 70);
    }

    @Test
    void aCopyFromBeforeTheRecordDoesNotBringThemBack() {
        String[] fromCopy = {
            "--from", EARLIER_COPY, "--endpoint", sandbox.store().endpoint(), "--only", CUSTOMERS
        };

        Cli.Result single = sandbox.cli()
                .run(Rewinding.restore(
                        withThem, ObjectArrays.concat(fromCopy, new String[] {"--id", "7", "--yes"}, String.class)));

        assertThat(single.status()).as("%s", single).isEqualTo(3);
        assertThat(single.out() + single.err()).contains("was erased");
        assertThat(shop.collection("customers").countDocuments()).isEqualTo(8);
        assertLeftOut("old", ObjectArrays.concat(fromCopy, new String[] {"--as", "shop.old"}, String.class));
    }

    @Test
    void aLaterDocumentWithTheSameIdIsAnotherOne() {
        shop.insert("guests", 1, _ -> "{_id: 1, name: 'first'}");
        shop.delete("guests", "{}");
        forget("shop.guests", "--id", "1", "--yes").succeeded();
        shop.insert("guests", 1, _ -> "{_id: 1, name: 'second'}");
        Snapshot later = shop.remember();
        shop.delete("guests", "{}");

        shop.restoring().restore(later, "--only", "shop.guests");

        assertThat(shop.collection("guests").countDocuments()).isOne();
        assertThat(sandbox.cli().run("history", "shop.guests", "--id", "1").out())
                .contains("second")
                .doesNotContain("first");
    }

    @Test
    void itFollowsACollectionThatWasLoadedAndThenRenamed() {
        shop.insert("members", 2, i -> "{_id: %d}".formatted(i));
        Snapshot early = shop.remember();
        shop.restoring().restore(early, "--only", "shop.members");
        shop.rename("members", "people");
        shop.delete("people", "{_id: 1}");

        forget("shop.people", "--id", "1", "--yes").succeeded();

        assertThat(sandbox.cli()
                        .run("get", "shop.members", "--id", "1", "--time", time(early))
                        .err())
                .contains("was erased");
    }

    @Test
    void theClusterIsAskedAboutAnExcludedCollection() {
        shop.insert("cards", 3, i -> "{_id: %d}".formatted(i));
        shop.remember();
        sandbox.cli().json("init", "--exclude", "shop.cards");
        shop.delete("cards", "{_id: 0}");

        Cli.Result live = forget("shop.cards", "--id", "1", "--yes");
        Cli.Result deleted = forget("shop.cards", "--id", "0", "--yes");
        shop.collection("cards").drop();
        sandbox.cli().json("init", "--include", "shop.cards");
        Await.until(
                "the backup that this starts",
                () -> sandbox.cli().json("status").get("operation") == null);

        assertThat(live.err()).contains("still has the _id 1");
        deleted.succeeded();
    }

    @Test
    void readersOfASpanKeepALaterDocumentWithTheSameId() {
        shop.insert("carts", 1, _ -> "{_id: 1, price: 10}");
        String since = time(shop.remember());
        shop.delete("carts", "{}");
        forget("shop.carts", "--id", "1", "--yes").succeeded();
        shop.insert("carts", 1, _ -> "{_id: 1, price: 77}");
        shop.update("carts", "{}", "{$set: {price: 0}}");
        shop.remember();

        Document diff = sandbox.cli().json("diff", "shop.carts", "--since", since);
        Document found = sandbox.cli().json("find", "shop.carts", "--since", since, "--where", "{price: {$gt: 0}}");
        sandbox.cli().json("undo", "shop.carts", "--since", since, "--bad", "{price: 0}", "--yes");

        assertThat(Stream.of("inserted", "updated", "erased")
                        .map(count -> diff.get(count, Number.class).intValue()))
                .containsExactly(1, 0, 1);
        assertThat(found.getList("documents", Document.class)).hasSize(1);
        assertThat(shop.collection("carts").countDocuments(Filters.eq("price", 77)))
                .isOne();
    }

    @Test
    void itLeavesACollectionThatOnlyPassedThroughTheSameScratchName() {
        rebuild("products");
        rebuild("suppliers");
        Snapshot early = shop.remember();
        rebuild("products");
        shop.delete("suppliers", "{_id: 1}");

        forget("shop.suppliers", "--id", "1", "--yes").succeeded();

        sandbox.cli()
                .run("get", "shop.products", "--id", "1", "--time", time(early))
                .succeeded();
    }

    @Test
    void itLeavesACollectionWhoseNameAPipelinesOutputTookLater() {
        shop.insert("scratch", 2, i -> "{_id: %d}".formatted(i));
        Snapshot early = shop.remember();
        shop.run("{drop: 'scratch'}");
        rebuild("report");
        shop.delete("report", "{_id: 1}");

        forget("shop.report", "--id", "1", "--yes").succeeded();

        sandbox.cli()
                .run("get", "shop.scratch", "--id", "1", "--time", time(early))
                .succeeded();
    }

    @Test
    void itFollowsALoadWhoseOriginalWasRenamedAway() {
        shop.insert("staff", 2, i -> "{_id: %d}".formatted(i));
        Snapshot early = shop.remember();
        shop.rename("staff", "spoiled");
        shop.restoring().restore(early, "--only", "shop.staff");
        shop.run("{drop: 'spoiled'}");
        shop.rename("staff", "crew");
        shop.delete("crew", "{_id: 1}");

        forget("shop.crew", "--id", "1", "--yes").succeeded();

        assertThat(sandbox.cli()
                        .run("get", "shop.staff", "--id", "1", "--time", time(early))
                        .err())
                .contains("was erased");
    }

    @Test
    void itTakesTheSpellingThatWasStoredUnderACollation() {
        shop.run("{create: 'logins', collation: {locale: 'en', strength: 2}}");
        shop.insert("logins", 2, "{_id: 'User%d'}"::formatted);
        Snapshot early = shop.remember();
        shop.delete("logins", "{_id: 'user0'}");

        assertThat(forget("shop.logins", "--id", "user1", "--yes").err()).contains("still has the _id", "User1");
        assertThat(forget("shop.logins", "--id", "user0", "--yes").succeeded().err())
                .contains("User0");

        assertThat(sandbox.cli()
                        .run("get", "shop.logins", "--id", "User0", "--time", time(early))
                        .err())
                .contains("was erased");
    }

    @Test
    void itDoubtsACollectionThatMayBeTheSameAndHasAnotherSpelling() {
        Rewinding crm = Rewinding.in(sandbox, "crm");
        crm.run("{create: 'customers', collation: {locale: 'en', strength: 2}}");
        crm.run("{create: 'leads', collation: {locale: 'en', strength: 2}}");
        crm.insert("customers", 2, List.of("{_id: 'Ada'}", "{_id: 'Bob'}")::get);
        Rewinding.in(sandbox, "sales").insert("orders", 1, _ -> "{_id: 1}");
        Snapshot early = crm.remember();
        crm.delete("customers", "{_id: 'ada'}");
        crm.admin("{renameCollection: 'crm.customers', to: 'sales.customers'}");
        crm.run("{dropDatabase: 1}");

        Cli.Result first = forget("sales.customers", "--id", "ada", "--yes");
        // On a slow machine the drop comes late enough to leave no doubt.
        if (first.status() != 0) {
            assertThat(first.err()).contains("could come back from crm.customers.");
            forget("crm.customers", "--id", "ada", "--yes");
        }

        assertThat(sandbox.cli()
                        .run("get", "crm.customers", "--id", "Ada", "--time", time(early))
                        .err())
                .contains("was erased");
    }

    @Test
    void butNoneThatTheRebuiltCollectionTellsApart() {
        shop.run("{create: 'links', collation: {locale: 'en', strength: 2}}");
        shop.insert("links", 1, _ -> "{_id: 'aB3'}");
        shop.insert("rebuilt", 2, List.of("{_id: 'aB3'}", "{_id: 'Ab3'}")::get);
        shop.admin("{renameCollection: 'shop.rebuilt', to: 'shop.links', dropTarget: true}");
        Snapshot both = shop.remember();
        shop.delete("links", "{}");

        forget("shop.links", "--id", "Ab3", "--yes").succeeded();

        assertThat(sandbox.cli()
                        .run("get", "shop.links", "--id", "aB3", "--time", time(both))
                        .succeeded()
                        .out())
                .contains("aB3");
    }

    @Test
    void itClearsAnUndoPointFromBeforeARename() {
        shop.insert("callers", 1, _ -> "{_id: 1}");
        Snapshot early = shop.remember();
        shop.delete("callers", "{_id: 1}");
        sandbox.cli().json(Rewinding.restore(early, "--only", "shop.callers", "--id", "1", "--yes"));
        shop.rename("callers", "visitors");
        shop.delete("visitors", "{_id: 1}");
        MongoCollection<BsonDocument> rows =
                Menagerie.collection(sandbox.cluster().config().primary().client(), "admin", "cutline.state");
        BsonDocument point = BsonDocument.parse("{_id: /^restore.undo-point/, 'value.scope.only': 'shop.callers'}");
        assertThat(rows.countDocuments(point)).isPositive();

        forget("shop.visitors", "--id", "1", "--yes").succeeded();

        assertThat(rows.countDocuments(point)).isZero();
    }

    /** Returns that holder's token. */
    private static int awaitHolderAfter(String group, int token) {
        return Await.value(
                "the next holder of " + group,
                () -> sandbox.heldGroup(group)
                        .map(held -> held.get("token", Number.class).intValue())
                        .filter(next -> next > token));
    }

    private static void rebuild(String collection) {
        shop.run("{aggregate: 1, cursor: {}, pipeline: [{$documents: [{_id: 1}]}, {$out: 'scratch'}]}");
        shop.admin("{renameCollection: 'shop.scratch', to: 'shop.%s', dropTarget: true}".formatted(collection));
    }

    private static void assertLeftOut(String collection, String... options) {
        assertLeftOut(
                collection, sandbox.cli().json(Rewinding.restore(withThem, ObjectArrays.concat(options, "--yes"))));
    }

    private static void assertLeftOut(String collection, Document result) {
        assertThat(result.getString("reason")).contains("left out: 2 documents of shop." + collection);
        assertThat(shop.collection(collection)
                        .find()
                        .map(customer -> customer.get("k"))
                        .into(new ArrayList<BsonValue>()))
                .extracting(k -> k.asInt32().getValue())
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 8, 9);
    }

    private static Cli.Result forget(String... arguments) {
        return sandbox.cli().run(ObjectArrays.concat("forget", arguments));
    }

    private static String time(Snapshot snapshot) {
        return ClusterTime.of(snapshot.time()).toString();
    }
}
