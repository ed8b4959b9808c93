package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.control.RowCopies;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonString;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restore opens the cluster before its text index is built, and no loss of agents or later restore loses that index. */
class DeferredIndexesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final int COUNT = 40;
    private static final String NAMED = "words of shop.notes ($text fails without it)";
    private static final String DEFER = "--defer-indexes";

    @Test
    void theIndexArrivesLaterAndIsNeverLost() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.run(
                "{createIndexes: 'notes', indexes: [{key: {about: 'text'}, name: 'words'}, {key: {k: 1, n: 1}, name: 'once', unique: true}]}");
        shop.shardByK("notes");
        shop.move("notes", 20, 40, 1, true);
        shop.insert("notes", COUNT, "{k: %d, about: 'running cats'}"::formatted);
        Rewinding.backedUp(sandbox);
        Snapshot good = shop.remember();
        shop.run("{dropDatabase: 1}");
        Restoring files = new Restoring(sandbox, "files");
        assertThat(files.attempt(good, DEFER, "once").status()).isEqualTo(3);
        assertThat(files.attempt(good, "--dry-run", DEFER).succeeded().out()).contains(NAMED);

        assertThat(files.restore(good, DEFER).getString("reason")).contains(NAMED);
        awaitBuilt(shop, good);

        holdBuilds(sandbox, "alwaysOn");
        assertThat(shop.restoring().restore(good, DEFER, "words").getString("reason"))
                .contains(NAMED);
        assertThat(shop.collection("notes").countDocuments()).isEqualTo(COUNT);
        assertThat(sandbox.cli().run("status", "--json").out()).contains(NAMED);
        String meanwhile = sandbox.cli().json("backup").getString("id");

        loseIndexUnseen(sandbox, _ -> {});
        awaitBuilt(shop, good);

        assertThat(sandbox.cli()
                        .json("restore", "--backup", meanwhile, "--method", "rewind", "--yes")
                        .getString("reason"))
                .contains(NAMED);
        awaitBuilt(shop, good);

        // Only the store now says what that backup lacks, as after the loss of a cluster.
        sandbox.cluster()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.state")
                .deleteMany(Filters.regex("_id", "^" + RowCopies.DEFERRALS));
        assertThat(restore(sandbox, meanwhile)).contains(NAMED);
        awaitBuilt(shop, good);

        // The other shard takes a document that the index cannot hold.
        holdBuilds(sandbox, "alwaysOn");
        restore(sandbox, meanwhile);
        loseIndexUnseen(sandbox, notes -> notes.insertOne(Document.parse("{k: 0, n: 1, language: 'secret'}")));
        Await.until(
                "status to report the failure",
                () -> deferred(sandbox).stream().anyMatch(each -> each.get("error") != null));
        assertThat(sandbox.cli().run("cancel", "--indexes").succeeded().out()).contains("words");
        Await.until("nothing to be deferred", () -> deferred(sandbox).isEmpty());
        assertThat(sandbox.agents()).noneMatch(agent -> agent.log().contains("secret"));
    }

    @Test
    void itFollowsItsCollectionAndEveryReaderOfThatTimeKnowsOfIt() throws IOException {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.sharded(2).members(1).testCommands());
        Rewinding shop = Rewinding.in(sandbox, "shop");
        Rewinding moved = Rewinding.in(sandbox, "moved");
        List<String> names = List.of("resharded", "renamed", "remade", "dropped");
        names.forEach(name -> fill(shop, name));
        fill(moved, "notes");
        shop.shardByK("resharded");
        Rewinding.backedUp(sandbox);
        Snapshot good = shop.remember();
        Node home = sandbox.cluster().shard(0).primary();
        holdBuilds(home, "alwaysOn");
        shop.restoring().restore(good, DEFER);
        Snapshot building = shop.remember();

        // No agent sees any of this until all of it has happened.
        sandbox.agents().forEach(Child::kill);
        // A build can be aborted at this later point. One that ended first would count as built and then dropped.
        Document laterHold = new Document("configureFailPoint", "hangAfterIndexBuildFirstDrain");
        home.admin(laterHold.append("mode", "alwaysOn"));
        holdBuilds(home, "off");
        names.forEach(name -> shop.collection(name).dropIndexes());
        moved.collection("notes").dropIndexes();
        home.admin(laterHold.append("mode", "off"));
        moved.admin("{movePrimary: 'moved', to: '%s'}".formatted(moved.shard(1)));
        sandbox.cluster()
                .config()
                .primary()
                .admin(Document.parse("{setParameter: 1, reshardingMinimumOperationDurationMillis: 0}"));
        shop.admin("{reshardCollection: 'shop.resharded', key: {_id: 1}, numInitialChunks: 1}");
        shop.rename("renamed", "other");
        shop.collection("remade").drop();
        shop.run("{create: 'remade'}");
        shop.run("{aggregate: 'other', pipeline: [{$out: 'dropped'}], cursor: {}}");
        ClusterTime unseen = ClusterTime.of(shop.restoring().judge().now().time());
        shop.collection("dropped").drop();
        sandbox.agents().forEach(Child::start);
        awaitSearchable(moved, "notes");
        awaitSearchable(shop, "other", "resharded");
        shop.remember();

        String copy = LAB.newFolder().toUri().toString();
        sandbox.cli().run("copy", "--to", copy).succeeded();
        String time = unseen.toString();
        Path dump = LAB.newFolder();
        sandbox.cli()
                .run("export", "--from", copy, "--time", time, "--out", dump.toString())
                .succeeded();
        assertThat(Files.readString(dump.resolve("shop/dropped.metadata.json"))).contains("words");
        assertThat(sandbox.cli()
                        .json("describe", "--from", copy, "--time", time)
                        .getList("collections", Document.class))
                .filteredOn(each -> each.toJson().contains("words"))
                .map(each -> each.getString("name"))
                .containsExactlyInAnyOrder("moved.notes", "shop.dropped", "shop.other", "shop.resharded");
        sandbox.cli().json("restore", "--from", copy, "--time", time, "--method", "load", "--yes");
        awaitSearchable(moved, "notes");
        awaitSearchable(shop, "dropped", "other", "resharded");
        sandbox.cli()
                .run(
                        "verify",
                        "--from",
                        copy,
                        "--time",
                        time,
                        "--cluster",
                        sandbox.cluster().uri(Access.BACKUP))
                .succeeded();

        Restoring rewind = new Restoring(sandbox, "rewind");
        assertThat(rewind.attempt(building, "--dry-run").succeeded().out()).contains("words of shop.remade");
        rewind.restore(building);
        awaitSearchable(shop, names.toArray(String[]::new));
    }

    private static void fill(Rewinding db, String name) {
        db.run("{createIndexes: '%s', indexes: [{key: {about: 'text'}, name: 'words'}]}".formatted(name));
        db.run("{createIndexes: '%s', indexes: [{key: {k: 1}, name: 'k_1'}]}".formatted(name));
        db.insert(name, COUNT, "{k: %d, about: 'running cats'}"::formatted);
    }

    /** No other collection of that database may have the index. */
    private static void awaitSearchable(Rewinding db, String... names) {
        Await.until("the indexes to be built", () -> deferred(db.sandbox()).isEmpty());
        assertThat(db.restoring().client().getDatabase(db.db()).listCollectionNames())
                .filteredOn(
                        name -> Iterables.any(db.collection(name).listIndexes(), index -> index.containsKey("weights")))
                .containsExactlyInAnyOrder(names)
                .allMatch(name -> db.collection(name).countDocuments(Filters.text("cat")) == COUNT);
    }

    /** With the agents stopped. */
    private static Rewinding builtUnseen() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands());
        Rewinding shop = Rewinding.in(sandbox, "shop");
        shop.run(
                "{createIndexes: 'notes', indexes: [{key: {about: 'text'}, name: 'words'}, {key: {at: '2dsphere'}, name: 'places'}, {key: {to: '2dsphere'}, name: 'goals'}]}");
        shop.insert("notes", COUNT, "{k: %d, about: 'running cats'}"::formatted);
        Rewinding.backedUp(sandbox);
        Snapshot good = shop.remember();
        holdBuilds(sandbox, "alwaysOn");
        shop.restoring().restore(good, DEFER);
        sandbox.agents().forEach(Child::kill);
        holdBuilds(sandbox, "off");
        Await.until(
                "the build to end", () -> hasFinished(sandbox.cluster().config().primary()));
        return shop;
    }

    private static void startAgents(Sandbox sandbox) {
        sandbox.agents().forEach(Child::start);
        Await.until("nothing to be deferred", () -> deferred(sandbox).isEmpty());
    }

    @Test
    void itDoesNotGoToTheEarlierHolderOfItsNewName() {
        Rewinding shop = builtUnseen();
        Rewinding other = Rewinding.in(shop.sandbox(), "other");
        other.run("{create: 'notes'}");
        String before = ClusterTime.of(shop.restoring().judge().now().time()).toString();
        shop.admin("{renameCollection: 'shop.notes', to: 'other.notes', dropTarget: true}");

        startAgents(shop.sandbox());
        shop.remember();

        assertThat(shop.sandbox().cli().json("describe", "--time", before).getList("collections", Document.class))
                .filteredOn(each -> each.toJson().contains("words"))
                .map(each -> each.getString("name"))
                .containsExactly("shop.notes");
    }

    @Test
    void oneThatAClientDropsUnseenStaysAway() {
        Rewinding shop = builtUnseen();
        shop.collection("notes").dropIndex("words");
        shop.collection("notes").dropIndex("goals");

        startAgents(shop.sandbox());

        assertThat(shop.collection("notes").listIndexes().map(index -> index.getString("name")))
                .containsExactlyInAnyOrder("_id_", "places");
    }

    @Test
    void aStandbyThatIsPromotedMeanwhileBuildsItToo() {
        Sandbox source =
                LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins().testCommands());
        Sandbox spare =
                LAB.sandbox(ClusterSpec.replicaSet().members(1).withoutLogins().prefix("spare-"));
        Rewinding shop = Rewinding.in(source, "shop");
        shop.run("{createIndexes: 'notes', indexes: [{key: {about: 'text'}, name: 'words'}]}");
        shop.insert("notes", COUNT, "{k: %d, about: 'running cats'}"::formatted);
        Rewinding.backedUp(source);
        Snapshot good = shop.remember();
        holdBuilds(source, "alwaysOn");
        shop.restoring().restore(good, DEFER);
        shop.remember();

        spare.cli()
                .json(ObjectArrays.concat(
                        new String[] {"standby", "--yes"}, shop.restoring().asSource(), String.class));
        Await.until(
                "the standby to be ready",
                () -> spare.cli().run("status", "--json").json().getEmbedded(List.of("standby", "ready"), false));
        spare.cli().json("promote", "--latest", "--yes");

        awaitBuilt(new Rewinding(spare, "shop"), good);
    }

    /** With no agent to see it, the shard that has finished loses its index, and the other goes on. */
    private static void loseIndexUnseen(Sandbox sandbox, Consumer<MongoCollection<Document>> then) {
        Node finishing = sandbox.cluster().shard(0).primary();
        MongoCollection<Document> notes = finishing.client().getDatabase("shop").getCollection("notes");
        Await.until("the first shard to have the index", () -> hasFinished(finishing));
        sandbox.agents().forEach(Child::kill);
        notes.dropIndex("words");
        then.accept(notes);
        holdBuilds(sandbox, "off");
        sandbox.agents().forEach(Child::start);
    }

    /** On the last group alone. */
    private static void holdBuilds(Sandbox sandbox, String mode) {
        holdBuilds(
                Iterables.getLast(sandbox.cluster().shards(), sandbox.cluster().config())
                        .primary(),
                mode);
    }

    private static void holdBuilds(Node member, String mode) {
        member.admin(new Document("configureFailPoint", "hangAfterStartingIndexBuildUnlocked").append("mode", mode));
    }

    private static String restore(Sandbox sandbox, String backup) {
        return sandbox.cli()
                .json("restore", "--backup", backup, "--method", "load", "--yes")
                .getString("reason");
    }

    private static void awaitBuilt(Rewinding shop, Snapshot good) {
        Await.until("the index to be built", () -> deferred(shop.sandbox()).isEmpty());
        shop.restoring().assertHolds(good);
        assertThat(shop.collection("notes").countDocuments(Filters.text("cat"))).isEqualTo(COUNT);
    }

    private static List<Document> deferred(Sandbox sandbox) {
        return sandbox.cli().run("status", "--json").json().getList("deferredIndexes", Document.class);
    }

    private static boolean hasFinished(Node member) {
        return Menagerie.run(member.client(), "shop", "{listIndexes: 'notes', includeBuildUUIDs: true}")
                .getDocument("cursor")
                .getArray("firstBatch")
                .stream()
                .anyMatch(listed ->
                        new BsonString("words").equals(listed.asDocument().get("name")));
    }
}
