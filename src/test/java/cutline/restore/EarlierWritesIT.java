package cutline.restore;

import static com.mongodb.ReadPreference.primary;
import static com.mongodb.ReadPreference.secondary;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ReadPreference;
import com.mongodb.client.MongoClient;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that began before a restore ended writes nothing into its scope afterwards. Each here would run for an hour. */
class EarlierWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String SLOWLY =
            "{$sort: {price: 1}}, {$set: {price: {$function: {lang: 'js', args: ['$price'],"
                    + " body: 'function (price) { sleep(1000); return price; }'}}}}";
    private static final String OUT = "aggregate: 'orders', cursor: {}, pipeline: [" + SLOWLY + ", {$out: 'orders'}]";
    private static final String MERGE = "aggregate: 'orders', cursor: {}, pipeline: [" + SLOWLY + ", {$merge: '%s'}]";
    private static final String REDUCE = "mapReduce: 'orders', map: 'function () { sleep(1000); emit(this._id, 0); }',"
            + " reduce: 'function (id, all) { return 0; }', out: {merge: 'orders'}";
    private static final String UPDATE = "update: 'orders', ordered: false, updates: [%1$s, %1$s]"
            .formatted("{q: {$where: 'sleep(1000); return false'}, u: {$set: {price: 0}}, multi: true}");

    private static Rewinding shop;
    private static Snapshot good;
    private final List<Slow> started = new ArrayList<>();

    private record Slow(String comment, CompletableFuture<?> reply) {
        static List<Node> members() {
            return shop.sandbox().cluster().shard(0).members();
        }

        List<Document> on(Node member) {
            String pipeline = """
                    {aggregate: 1, cursor: {}, pipeline: [{$currentOp: {allUsers: true}},
                      {$match: {'command.comment': '%s'}}]}""".formatted(comment);
            return member.admin(Document.parse(pipeline))
                    .get("cursor", Document.class)
                    .getList("firstBatch", Document.class);
        }

        boolean isRunning() {
            return members().stream().anyMatch(member -> !on(member).isEmpty());
        }

        boolean killAndSeeIfGone() {
            members()
                    .forEach(member -> on(member)
                            .forEach(operation ->
                                    member.admin(new Document("killOp", 1).append("op", operation.get("opid")))));
            return reply.isDone() && !isRunning();
        }

        void awaitEnd() {
            Await.until("the command to end", () -> reply.isDone() && !isRunning());
        }
    }

    @BeforeAll
    static void start() {
        shop = Rewinding.in(
                Rewinding.backedUp(LAB.sandbox(ClusterSpec.sharded(1).members(2).testCommands())), "shop");
        shop.insert("orders", 3600, id -> "{_id: %d, price: 10}".formatted(id));
        shop.insert("report", 1, _ -> "{}");
        good = shop.remember();
    }

    @AfterEach
    void endThem() {
        started.forEach(slow -> Await.until("the command to be killed", slow::killAndSeeIfGone));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rewind", "load", "files"})
    void aWholeRestoreEndsThemOnEveryMember(String method) {
        shop.update("orders", "{}", "{$set: {price: 0}}");
        List.of(OUT, MERGE.formatted("orders"), REDUCE, UPDATE).forEach(command -> begin(primary(), command));
        List.of(OUT, MERGE.formatted("report")).forEach(command -> begin(secondary(), command));

        Document result = new Restoring(shop.sandbox(), method).restore(good);

        started.forEach(Slow::awaitEnd);
        shop.restoring().assertHolds(good);
        assertThat(shop.restoring().client().getDatabase("shop").listCollectionNames())
                .containsExactlyInAnyOrder("orders", "report");
        if (method.equals("rewind")) {
            assertThat(result.getString("reason")).contains("It ended a client's $merge on shop.orders");
        }
    }

    /** Its client is connected to the member, so no router knows of it either. */
    @Test
    @ExpectedFailure("A restore misses a $merge on a secondary that does not answer, which can then write after it")
    void alsoOnASecondaryThatDoesNotListThem() {
        Slow merge = Given.value(() -> {
            shop.update("orders", "{}", "{$set: {price: 0}}");
            MongoClient member = Slow.members().stream()
                    .filter(Node::isSecondary)
                    .findAny()
                    .orElseThrow()
                    .client();
            Slow begun = begin(member, secondary(), MERGE.formatted("report"));
            try (Trap _ = Trap.on(member, "aggregate", "appName: 'cutline', namespace: 'admin.$cmd.aggregate'")) {
                shop.rewindTo(good);
            }
            return begun;
        });

        assertThat(merge.isRunning()).isFalse();
    }

    @Test
    void oneThatBeginsUnderTheBlockIsEndedToo() {
        shop.run("{create: 'later'}");
        Cli.Running restore;
        try (Trap trap = Trap.on(
                shop.sandbox().cluster().shard(0).primary().client(),
                "drop",
                "appName: 'cutline', namespace: 'shop.later'")) {
            restore = shop.start(good);
            trap.awaitHits(1);
            begin(primary(), MERGE.formatted("orders"));
        }

        assertThat(restore.await().succeeded().json().getString("reason")).contains("$merge on shop.orders");
        started.forEach(Slow::awaitEnd);
    }

    @Test
    void aPartialRestoreIsRefusedBesideOneThatCarriesDocuments() {
        begin(secondary(), OUT);
        begin(primary(), REDUCE);

        for (String[] options :
                List.of(new String[] {"--only", "shop.orders"}, new String[] {"--only", "shop.orders", "--id", "1"})) {
            Cli.Result refused = shop.restoring().attempt(good, options);
            assertThat(refused.status()).as(refused.toString()).isEqualTo(3);
            assertThat(refused.err()).contains("$out on shop.orders", "$merge on shop.orders");
        }
        assertThat(started).allMatch(Slow::isRunning);
    }

    @Test
    void itEndsALongUpdateAndSparesWhatWritesElsewhere() {
        Slow update = begin(primary(), UPDATE);
        Slow elsewhere = begin(primary(), MERGE.formatted("report"));

        String remarks = shop.rewindTo(good, "--only", "shop.orders");

        update.awaitEnd();
        assertThat(remarks).contains("It ended a client's update on shop.orders.");
        assertThat(elsewhere.isRunning()).isTrue();
    }

    /** As a bulk write is between two of its pieces. */
    @Test
    void itEndsAWriteThatOnlyItsRouterKnowsOf() {
        MongoClient router = shop.restoring().client();
        Document update = Document.parse("{update: 'report', updates: [{q: {}, u: {$set: {bad: true}}}]}");
        try (Trap trap = Trap.stalling(router, "update", "namespace: 'shop.report'")) {
            CompletableFuture<?> reply = CompletableFuture.runAsync(
                    () -> router.getDatabase("shop").runCommand(update), Thread::startVirtualThread);
            trap.awaitHits(1);

            assertThat(shop.rewindTo(good, "--only", "shop.report"))
                    .contains("It ended a client's update on shop.report.");
            Await.until("the command to end", reply::isCompletedExceptionally);
        }
    }

    private Slow begin(ReadPreference where, String command) {
        return begin(shop.restoring().client(), where, command);
    }

    private Slow begin(MongoClient client, ReadPreference where, String command) {
        String comment = UUID.randomUUID().toString();
        Document marked = Document.parse("{%s, comment: '%s'}".formatted(command, comment));
        Slow slow = new Slow(
                comment,
                CompletableFuture.runAsync(
                        () -> client.getDatabase("shop").runCommand(marked, where), Thread::startVirtualThread));
        started.add(slow);
        Await.until(
                "the command to run",
                () -> Slow.members().stream()
                                .anyMatch(member -> member.isSecondary() == where.isSecondaryOk()
                                        && !slow.on(member).isEmpty())
                        || slow.reply().isDone());
        assertThat(slow.reply()).isNotDone();
        return slow;
    }
}
