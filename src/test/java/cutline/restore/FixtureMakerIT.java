package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.archive.Archive;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.kit.Lab;
import cutline.kit.OddBson;
import cutline.lab.judge.Contents;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Child;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Folders;
import cutline.lab.sandbox.LocalStore;
import cutline.lab.sandbox.Sandbox;
import cutline.store.Fixture;
import cutline.store.KeyFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Has the build that CUTLINE_LAUNCHER names write a {@link Fixture} into {@code target/fixtures}. Run it for each release,
 * with CUTLINE_MAKE_FIXTURES=1, and commit the result under {@code src/test/resources/stores}.
 */
@EnabledIfEnvironmentVariable(named = "CUTLINE_MAKE_FIXTURES", matches = "1")
class FixtureMakerIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private final Random random = new Random(1);
    private Fixture fixture;
    private Sandbox sandbox;
    private MongoClient client;
    private Cli cli;

    @Test
    void everyKind() throws IOException {
        start("every-kind", true, ClusterSpec.sharded(2));
        Menagerie menagerie = new Menagerie(sandbox.cluster());
        menagerie.create();
        new Rarities(client).create();
        // A slow copy cuts a run every second, and these are more than a manifest's page holds.
        Menagerie.insert(client, "annex", "pages", 135, i -> "{_id: %d, pad: '%s'}".formatted(i, "p".repeat(300_000)));
        cli.json("backup", "--max-rate", "290KB");
        remember("copied");
        menagerie.evolve();
        Snapshot evolved = remember("evolved");
        compact("shard0", Menagerie.DB);
        remember("compacted");
        Menagerie.run(client, Menagerie.DB, "{delete: 'ranged', deletes: [{q: {k: {$gt: 30}}, limit: 0}]}");
        remember("damaged");
        cli.json("restore", "--yes", "--only", "zoo.ranged", "--time", ClusterTime.of(evolved.time()) + "");
        menagerie.wreck();
        cli.json("backup");
        remember("wrecked");
        finish();
    }

    /** Updates whose log entries do not say where the server put {@code _id}, compacted into a base. */
    @Test
    void movedIds() throws IOException {
        start("moved-ids", false, ClusterSpec.sharded(2));
        Menagerie.run(client, "admin", "{enableSharding: 'ids', primaryShard: 'shard0'}");
        List<String> names = List.of("moved", "lostNumbers", "lostObjectIds", "lostStrings", "untouched");
        for (String name : names) {
            String id = name.equals("lostObjectIds") ? "{$oid: '%024d'}" : name.equals("lostStrings") ? "'%03d'" : "%d";
            Menagerie.run(client, "admin", "{shardCollection: 'ids.%s', key: {_id: 1}}".formatted(name));
            Menagerie.run(
                    client,
                    "admin",
                    "{moveRange: 'ids.%s', min: {_id: {$minKey: 1}}, max: {_id: %s}, toShard: 'shard1'}"
                            .formatted(name, id.formatted(10)));
            Menagerie.insert(
                    client,
                    "ids",
                    name,
                    20,
                    i -> "{_id: %s, notes: '%s', sum: 1}".formatted(id.formatted(i), "n".repeat(200)));
        }
        cli.json("backup");
        update("moved", "{_id: 11}", "{state: 'paid', _id: 11}");
        update("moved", "{_id: 12}", "[{$replaceRoot: {newRoot: {$mergeObjects: [{fee: 0}, '$$ROOT']}}}]");
        for (String name : names.subList(1, 4)) {
            update(name, "{}", "[{$replaceWith: {notes: '$notes', total: '$sum'}}]");
        }
        remember("logged");
        compact("shard0", "ids");
        update("moved", "{_id: 11}", "{$set: {state: 'sent'}}");
        remember("compacted");
        finish();
    }

    @Test
    void repeatedField() throws IOException {
        start("repeated-field", false, ClusterSpec.replicaSet());
        client.getDatabase("defined")
                .runCommand(OddBson.parse("{create: 'adults', validator: {age: {$gte: 18}, ag^: {$lte: 65}}}"));
        Menagerie.insert(client, "defined", "adults", 1, _ -> "{_id: 1, age: 30}");
        cli.json("backup");
        remember("copied");
        finish();
    }

    private void start(String name, boolean encrypted, ClusterSpec spec) {
        Path folder = Checkout.root().resolve("target/fixtures").resolve(name);
        Folders.delete(folder);
        fixture = new Fixture(Folders.create(folder));
        sandbox = LAB.sandboxWithoutAgents(spec.members(1));
        client = sandbox.cluster().client();
        String key = encrypted ? fixture.keyFile().toString() : "";
        if (encrypted) {
            new KeyFile(fixture.keyFile()).create();
        }
        sandbox.startAgents(member -> AgentSpec.beside(member).with(KeyFile.VARIABLE, key));
        cli = sandbox.cli().with(KeyFile.VARIABLE, key);
        LocalStore store = sandbox.store();
        // So short a history is compacted every few seconds.
        cli.json(
                "init",
                "--store",
                store.url(),
                "--endpoint",
                store.endpoint(),
                "--schedule",
                "off",
                "--retain",
                "900s");
    }

    private void update(String collection, String filter, String change) {
        Menagerie.run(
                client,
                "ids",
                "{update: '%s', updates: [{q: %s, u: %s, multi: %s}]}"
                        .formatted(collection, filter, change, filter.equals("{}")));
    }

    private Snapshot remember(String name) throws IOException {
        Snapshot now = new Judge(client).now();
        sandbox.awaitRestorable(ClusterTime.of(now.time()), cli);
        new Snapshot(now.time(), Maps.transformValues(now.namespaces(), FixtureMakerIT::withoutWitnesses))
                .save(fixture.folder().resolve(name + ".snapshot"));
        return now;
    }

    private static Contents withoutWitnesses(Contents all) {
        return new Contents(all.facts(), all.count(), all.bytes(), all.digest(), all.order(), List.of());
    }

    /** Rewrites one document until the log outweighs the data. */
    private void compact(String shard, String db) {
        Menagerie.insert(client, db, "noise", 1, _ -> "{_id: 1}");
        ClusterTime start = ClusterTime.of(new Judge(client).time());
        Await.until("a compacted base of " + shard, Duration.ofMinutes(8), () -> {
            byte[] noise = new byte[300];
            random.nextBytes(noise);
            Menagerie.collection(client, db, "noise").updateOne(Filters.eq(1), Updates.set("noise", noise));
            return hasBaseAfter(shard, start);
        });
    }

    private boolean hasBaseAfter(String shard, ClusterTime time) {
        try {
            fixture.copyFrom(objects());
            return new Archive(fixture.open())
                    .view().groups().stream()
                            .filter(group -> group.group().shard().equals(shard))
                            .map(GroupView::layers)
                            .flatMap(layers -> layers.bases().stream())
                            .anyMatch(base -> base.time().isAfter(time));
        } catch (IOException | UncheckedIOException | Failure sweptMeanwhile) {
            return false;
        }
    }

    private void finish() throws IOException {
        sandbox.agents().forEach(Child::kill);
        fixture.copyFrom(objects());
        assertThat(new Archive(fixture.open()).view().window().spans()).isNotEmpty();
    }

    private Path objects() {
        return sandbox.store().bucketFolder().resolve(LocalStore.PREFIX);
    }
}
