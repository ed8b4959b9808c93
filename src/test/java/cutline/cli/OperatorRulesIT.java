package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.model.Filters;
import cutline.base.ClusterTime;
import cutline.control.Event;
import cutline.kit.Lab;
import cutline.kit.Reconfiguration;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Cli;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Access;
import cutline.mongo.Cluster;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When and where the agents copy, what the events say, and what is not offered. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatorRulesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Sandbox sandbox;
    private static Cli cli;

    @BeforeAll
    static void backUp() {
        sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(3));
        cli = sandbox.cli();
        sandbox.cluster()
                .client()
                .getDatabase("shop")
                .getCollection("notes")
                .insertMany(IntStream.range(0, 200)
                        .mapToObj(id -> new Document("_id", id).append("text", "x".repeat(10_000)))
                        .toList());
        sandbox.init();
        cli.json("backup");
    }

    @Test
    @Order(1)
    void theScheduledFullCopyIsLimitedAndReadsTheTaggedMember() {
        // The primary is otherwise the last choice.
        String tagged = sandbox.cluster().config().primary().address();
        Reconfiguration.reconfigure(
                sandbox.cluster().config(),
                members -> members.stream()
                        .filter(member -> member.getString("host").equals(tagged))
                        .forEach(member -> member.put("tags", new Document("use", "backup"))));
        Await.until("the tag to be known", () -> {
            cli.json("init", "--prefer-tag", "use = backup", "--max-rate", "1kB");
            return !cli.run("status").out().contains("has the tags");
        });

        cli.json("init", "--full-schedule", "*/5 * * * * *");
        Document part = Await.value(
                "the copy", () -> sandbox.heldGroup(sandbox.cluster().config().name()));
        cli.json("init", "--full-schedule", "Sundays at 2:30");

        assertThat(part).containsEntry("holder", tagged);
        Document request = sandbox.cluster()
                .client()
                .getDatabase("admin")
                .getCollection("cutline.state")
                .find(Filters.eq("lock"))
                .first()
                .getEmbedded(List.of("value", "request"), Document.class);
        assertThat(request).containsEntry("full", true).containsEntry("bytesPerSecond", 1000L);
        assertThat(cli.run("status").out()).contains("30 2 * * sun", "use=backup");
        cli.json("cancel");
        assertThat(cli.json("init", "--full-schedule", "auto", "--max-rate", "off", "--prefer-tag", "off"))
                .containsEntry("fullSchedule", "auto")
                .containsEntry("maxRate", null)
                .containsEntry("preferTags", new Document());
    }

    @Test
    @Order(2)
    void eventsNameTheLoginAndWhatWasRestored() {
        String time = cli.json("backup").getString("time");
        String id = cli.json("restore", "--yes", "--time", time, "--only", "shop.notes", "--as", "shop.old")
                .getString("id");

        List<Document> events = cli.json("events", id).getList("events", Document.class);
        String login = new ConnectionString(sandbox.environment().get("CUTLINE_CLUSTER")).getUsername();
        assertThat(events).anySatisfy(event -> {
            assertThat(event.getString("source")).startsWith(login + "@admin (");
            assertThat(event.getString("message")).contains("started restore of shop.notes as shop.old", time);
        });
        assertThat(events)
                .anySatisfy(event -> assertThat(event.getString("message")).startsWith("restore is done"));
        try (Cluster cluster =
                Cluster.connect(new ConnectionString(sandbox.cluster().uri(Access.OPERATOR)))) {
            assertThat(cluster.control().cappedTables().audited(2))
                    .extracting(Event::job)
                    .containsExactly(id, id);
        }
    }

    @Test
    @Order(3)
    void timesOfANewerVersionAreNotOffered() {
        ClusterTime before = Sandbox.time(cli.json("backup"), "time");
        setVersion("7.0");
        ClusterTime after = Sandbox.time(cli.json("backup"), "time");

        for (String command : List.of("status", "list")) {
            ClusterTime first = Sandbox.time(
                    cli.json(command).getList("restorable", Document.class).getFirst(), "from");
            assertThat(first).isGreaterThan(before).isLessThan(after);
            cli.json("restore", "--dry-run", "--time", first.toString());
            assertThat(cli.run(
                                    "restore",
                                    "--dry-run",
                                    "--time",
                                    first.previous().toString())
                            .err())
                    .contains("compatibility");
        }
        setVersion("8.0");
        assertThat(Sandbox.time(
                        cli.json("status").getList("restorable", Document.class).getFirst(), "from"))
                .isLessThan(before);
    }

    @Test
    @Order(4)
    void anEmptyStoreGetsABackupAtOnce() {
        Cli.Result moved =
                cli.run("init", "--store", sandbox.store().url() + "-next").succeeded();

        assertThat(moved.err()).contains("history starts again");
        assertThat(cli.json("wait", moved.out().strip().replaceFirst("(?s).*cutline wait ", "")))
                .containsEntry("state", "done");
    }

    private static void setVersion(String version) {
        sandbox.cluster().admin(new Document("setFeatureCompatibilityVersion", version).append("confirm", true));
    }
}
