package cutline.restore.route;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoException;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.plan.Planned;
import cutline.restore.schema.Indexes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Shows, in the holder's note, which indexes its group's primary is building and how far each has got. */
public record IndexProgress(RestoreContext job, Endpoint group) {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);
    /** The thread that builds counts as idle. */
    private static final BsonDocument RUNNING = BsonDocument.parse("""
            {currentOp: 1, $all: true, 'command.createIndexes': {$exists: true}, 'progress.total': {$gt: 0}}""");

    public <T> T during(Supplier<T> builds) {
        CountDownLatch ended = new CountDownLatch(1);
        job.heldLease().note("building indexes");
        Thread.startVirtualThread(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(ended, LOOK_EVERY)) {
                List<String> running = running();
                if (ended.getCount() > 0) {
                    job.heldLease()
                            .note("building indexes" + (running.isEmpty() ? "" : " (" + Units.some(running) + ")"));
                }
            }
        });
        try {
            return builds.get();
        } finally {
            ended.countDown();
            job.heldLease().note("verifying");
        }
    }

    public void build(Indexes indexes, List<BsonDocument> specs) {
        during(() -> {
            indexes.build(specs);
            return specs;
        });
    }

    /** It goes past the endpoint, for which every answer counts as the holder's progress. */
    private List<String> running() {
        try {
            return group.server().run(Server.ADMIN, RUNNING).getArray("inprog").stream()
                    .map(build -> describe(build.asDocument(), this::finalName))
                    .sorted()
                    .toList();
        } catch (MongoException leftToTheBuild) {
            return List.of();
        }
    }

    /** The server counts the documents that it has scanned, and then from zero the keys that it has inserted. */
    static String describe(BsonDocument build, UnaryOperator<Name> finalName) {
        BsonDocument progress = build.getDocument("progress");
        long percent = 100
                * progress.getNumber("done").longValue()
                / progress.getNumber("total").longValue();
        return "%s of %s %d%% %s"
                .formatted(
                        String.join(
                                " and ",
                                Lists.transform(
                                        Indexes.builtBy(build.getDocument("command")), CatalogEntry::indexName)),
                        finalName.apply(Name.parse(Fields.text(build, "ns"))).visible(),
                        Math.min(100, percent),
                        build.getString("msg", new BsonString("")).getValue().contains("scanning")
                                ? "scanned"
                                : "written");
    }

    private Name finalName(Name name) {
        return job.desired().collections().stream()
                .filter(collection -> collection.staging(job.operation()).equals(name))
                .map(Planned::name)
                .findAny()
                .orElse(name);
    }
}
