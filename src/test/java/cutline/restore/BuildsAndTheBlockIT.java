package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Only the index of a small collection is built while user writes are blocked. The oplog shows the order. */
final class BuildsAndTheBlockIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Rewinding shop;

    @BeforeAll
    static void start() {
        sandbox = Rewinding.backedUp(
                LAB.sandbox(ClusterSpec.replicaSet().members(1).testCommands()));
        shop = Rewinding.in(sandbox, "shop");
    }

    @AfterEach
    void empty() {
        shop.run("{dropDatabase: 1}");
    }

    @Test
    void aRewindLoadsALargeCollectionThatHasLostAnIndex() {
        Snapshot good = withTextIndexes();
        UUID small = shop.uuid("small");
        List.of("large", "small").forEach(BuildsAndTheBlockIT::dropIndex);
        shop.remember();

        String plan = sandbox.cli()
                .run(Rewinding.restore(good, "--method=rewind", "--dry-run"))
                .succeeded()
                .out();
        shop.rewindTo(good);

        assertThat(plan).containsPattern("shop.large +load .* would hold up writes");
        assertThat(stepsSince(good)).containsExactly("build large", "block", "build small", "lift");
        assertThat(shop.uuid("small")).isEqualTo(small);
    }

    @Test
    void itLiftsTheBlockForOneThatLosesItAtTheLastMoment() {
        Snapshot good = withTextIndexes();
        Cli.Running rewind;
        try (Trap blocking = Trap.on(shop.restoring().client(), "setUserWriteBlockMode")) {
            rewind = shop.start(good);
            blocking.awaitHits(1);
            dropIndex("large");
            shop.delete("small", "{_id: 1}");
        }

        assertThat(rewind.await().succeeded().json().getString("reason")).contains("Rewound 1 document", "To undo it");

        shop.restoring().assertHolds(good);
        assertThat(stepsSince(good)).containsExactly("block", "lift", "build large", "block", "lift");
    }

    @Test
    void theTtlIndexOfATimeSeriesIsBuiltOnceTheBlockIsLifted() {
        shop.run("{create: 'readings', timeseries: {timeField: 'at', metaField: 'm'}}");
        shop.insert("readings", 10, i -> "{m: %d, at: {$date: %d}}".formatted(i, System.currentTimeMillis()));
        shop.run("{createIndexes: 'readings', indexes: [{key: {at: 1}, name: 'expiring', expireAfterSeconds: 86400,"
                + " partialFilterExpression: {m: 1}}]}");
        Snapshot good = shop.remember();

        shop.restoring().restore(good);

        shop.restoring().assertHolds(good);
        assertThat(stepsSince(good)).endsWith("block", "lift", "build expiring");
    }

    /** Each index has its collection's name. */
    private static Snapshot withTextIndexes() {
        shop.insert("large", 4000, i -> "{_id: %d, body: '%s'}".formatted(i, "word ".repeat(200)));
        shop.insert("small", 10, i -> "{_id: %d, body: 'word'}".formatted(i));
        for (String name : List.of("large", "small")) {
            shop.run("{createIndexes: '%s', indexes: [{key: {body: 'text'}, name: '%s'}]}".formatted(name, name));
        }
        return shop.remember();
    }

    private static void dropIndex(String name) {
        shop.collection(name).dropIndex(name);
    }

    private static List<String> stepsSince(Snapshot start) {
        List<String> steps = new ArrayList<>();
        for (BsonDocument entry : Menagerie.collection(shop.restoring().client(), "local", "oplog.rs")
                .find(Filters.gt("ts", start.time()))) {
            BsonDocument body = entry.getDocument("o");
            if (body.containsKey("commitIndexBuild")) {
                body.getArray("indexes")
                        .forEach(spec -> steps.add(
                                "build " + spec.asDocument().getString("name").getValue()));
            } else if (body.containsKey("createIndexes")
                    && body.getString("name").getValue().equals("large")) {
                steps.add("build large"); // A load of this size makes the index first, and the inserts fill it.
            } else if (entry.getString("ns").getValue().equals("config.user_writes_critical_sections")) {
                switch (entry.getString("op").getValue()) {
                    case "i" -> steps.add("block");
                    case "d" -> steps.add("lift");
                    default -> {}
                }
            }
        }
        return steps;
    }
}
