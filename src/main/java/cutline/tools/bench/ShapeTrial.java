package cutline.tools.bench;

import com.google.common.collect.Comparators;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.lab.judge.Judge;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.ReplicaSet;
import cutline.lab.sandbox.Sandbox;
import cutline.tools.shapes.DataShape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.bson.Document;

/**
 * Backs one shape of data up, and restores it by files into an empty cluster. The judge compares that with the source, the
 * members compare their hashes, and one of each shard validates its indexes.
 */
record ShapeTrial(long size, int members, int cores, DistantStore distance) {
    private static final Set<String> SERVERS_OWN = Set.of("admin", "config", "local");
    private static final int MOST_VALIDATED = 200;

    /** The last reading of each process, as a member's first one ends during the restore. */
    private record Watch(List<Child> processes, Map<Long, Duration> before, Map<Long, Duration> latest) {
        Watch(List<Child> processes) {
            this(processes, Usage.cpu(processes), new HashMap<>());
        }

        void look() {
            Usage.cpu(processes).forEach((pid, used) -> latest.merge(pid, used, Comparators::max));
        }

        double seconds() {
            return latest.entrySet().stream()
                            .mapToLong(now -> now.getValue()
                                    .minus(before.getOrDefault(now.getKey(), Duration.ZERO))
                                    .toMillis())
                            .sum()
                    / 1e3;
        }
    }

    ShapeFigure run(DataShape shape, Path folder, Consumer<String> notes) {
        notes.accept("Writing and backing up the shape " + shape + ".");
        try (ShapeSource source = new ShapeSource(shape, size, folder.resolve("source"), distance);
                Sandbox target = Sandbox.startWithoutAgents(
                        ShapeSource.cluster(shape).members(members), folder.resolve("target"))) {
            target.startAgents(member -> AgentSpec.beside(member).with("CUTLINE_PROCESSORS", Integer.toString(cores)));
            target.cluster().admin(new Document("balancerStop", 1));
            target.init();
            Await.until(
                    "every agent to report", () -> target.cli().run("doctor").status() == 0);
            Cli cli = target.cli().limitedTo(Trial.NO_HURRY);
            long forecast = cli.json(source.restore("--dry-run"))
                    .get("seconds", Number.class)
                    .longValue();
            distance.reset();
            Duration compiledBefore = Usage.cpuOfCompilers(target.agents());
            Watch agents = new Watch(target.agents());
            Watch servers = new Watch(
                    target.cluster().members().stream().map(Node::process).toList());
            Cli.Running restore = cli.start(source.restore("--yes", "--json"));
            Await.until("the restore to end", Trial.NO_HURRY, () -> {
                agents.look();
                servers.look();
                return restore.result().isDone();
            });
            Cli.Result result = restore.await().succeeded();
            Duration compiling = Usage.cpuOfCompilers(target.agents()).minus(compiledBefore);
            long fetched = distance.bytesSent();
            cli.run("explain"); // For the logs.
            // They would now write a new base.
            target.agents().forEach(Child::kill);
            long entries = check(source, target);
            return new ShapeFigure(
                    shape,
                    shape.count(size),
                    Math.max(source.expected().bytes(), shape.bytesOfTheDead(size)),
                    (double) entries / source.expected().documents(),
                    (agents.seconds() - compiling.toMillis() / 1e3) / members,
                    servers.seconds() / members,
                    fetched,
                    source.storedBytes(),
                    target.cluster().shards().stream()
                            .mapToInt(shard -> indexBuilds(shard.primary()))
                            .sum(),
                    forecast,
                    result.elapsed().toMillis() / 1e3,
                    result.json().get("blockedSeconds", Number.class).longValue());
        }
    }

    /** Returns how many index entries it found. */
    private static long check(ShapeSource source, Sandbox target) {
        List<String> differences = new Judge(target.cluster().client()).compare(source.expected());
        if (!differences.isEmpty()) {
            throw new Failure("the restore differs from its source: " + String.join("\n", differences));
        }
        long entries = 0;
        for (ReplicaSet shard : target.cluster().shards()) {
            shard.awaitReplication();
            if (Set.copyOf(Parallel.map(shard.members().size(), shard.members(), ShapeTrial::hashes))
                            .size()
                    > 1) {
                throw new Failure("the members of " + shard.name() + " hold different documents");
            }
            entries += validate(shard.primary());
        }
        return entries;
    }

    private static List<String> hashes(Node member) {
        return databases(member).stream()
                .map(db -> db.runCommand(new Document("dbHash", 1)).getString("md5"))
                .toList();
    }

    /** Of many collections it validates only some, and takes each index of the others to have an entry for each document. */
    private static long validate(Node member) {
        long entries = 0;
        int validated = 0;
        for (MongoDatabase db : databases(member)) {
            for (String name : db.listCollectionNames().filter(Filters.eq("type", "collection"))) {
                if (validated++ >= MOST_VALIDATED) {
                    entries += db.getCollection(name).estimatedDocumentCount()
                            * db.getCollection(name)
                                    .listIndexes()
                                    .into(new ArrayList<>())
                                    .size();
                    continue;
                }
                Document reply = db.runCommand(new Document("validate", name));
                // It mends a missing multikey flag, and only warns.
                if (!reply.getBoolean("valid")
                        || !reply.getList("warnings", Object.class).isEmpty()) {
                    throw new Failure(member + " finds fault with its files: " + reply.toJson());
                }
                entries += reply.get("keysPerIndex", Document.class).values().stream()
                        .mapToLong(count -> ((Number) count).longValue())
                        .sum();
            }
        }
        return entries;
    }

    private static List<MongoDatabase> databases(Node member) {
        return member.client().listDatabaseNames().into(new ArrayList<>()).stream()
                .filter(name -> !SERVERS_OWN.contains(name))
                .sorted()
                .map(name -> member.client().getDatabase(name).withTimeout(0, TimeUnit.SECONDS))
                .toList();
    }

    private static int indexBuilds(Node member) {
        return member
                .client()
                .getDatabase("local")
                .getCollection("oplog.rs")
                .find(Filters.and(Filters.exists("o.commitIndexBuild"), Filters.nin("ns", "admin.$cmd", "config.$cmd")))
                .into(new ArrayList<>())
                .stream()
                .mapToInt(build ->
                        build.getEmbedded(List.of("o", "indexes"), List.class).size())
                .sum();
    }
}
