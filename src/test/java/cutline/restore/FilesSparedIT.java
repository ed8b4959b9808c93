package cutline.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.kit.Lab;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Node;
import cutline.lab.sandbox.Sandbox;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.BsonDateTime;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A group is loaded, and not restarted, if its members would forget something that matters. */
class FilesSparedIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String DB = "shop";

    private static Restoring files;
    private static Node member;

    @BeforeAll
    static void backUp() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        files = new Restoring(sandbox, "files");
        member = sandbox.cluster().members().getFirst();
        Menagerie.insert(files.client(), DB, "orders", 100, "{_id: %d}"::formatted);
        sandbox.init();
        sandbox.cli().json("backup");
    }

    @AfterEach
    void dropSeries() {
        Menagerie.collection(files.client(), DB, "weather").drop();
    }

    @Test
    void aStoppedTtlMonitorStaysStopped() {
        Snapshot good = files.remember();
        member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: false}"));

        files.restore(good);

        assertThat(member.admin(Document.parse("{setParameter: 1, ttlMonitorEnabled: true}")))
                .containsEntry("was", false);
        files.assertHolds(good);
    }

    @Test
    void aRestoredSeriesKeepsItsFarTimes() {
        measureIn(1900);
        Snapshot good = files.remember();
        dropSeries();

        files.restore(good);

        assertThat(measurementsBefore(1980)).isOne();
    }

    @Test
    void soDoesOneOutsideTheRestore() {
        measureIn(1900);

        files.restore(files.remember(), "--only", "shop.orders");

        assertThat(measurementsBefore(1980)).isOne();
    }

    @Test
    void timesThatAStartingServerNoticesCostNoLoad() {
        measureIn(1960);
        Object process = member.admin(new Document("serverStatus", 1)).get("pid");

        files.restore(files.remember(), "--only", "shop.orders");

        assertThat(member.admin(new Document("serverStatus", 1)).get("pid")).isNotEqualTo(process);
        assertThat(measurementsBefore(1980)).isOne();
    }

    @Test
    void aSeriesWithFarTimesOfBothKindsIsWritten() {
        Menagerie.run(files.client(), "ages", "{create: 'series', timeseries: {timeField: 't', metaField: 'm'}}");
        for (int year : List.of(2020, 2050, 2120)) {
            Menagerie.insert(
                    files.client(),
                    "ages",
                    "series",
                    50,
                    m -> "{t: {$date: '%d-01-01T00:00:00Z'}, m: %d}".formatted(year, m));
        }
        Snapshot good = files.remember();
        files.client().getDatabase("ages").drop();

        String id = files.restore(good, "--only", "ages").getString("id");

        files.assertHolds(good);
        assertThat(files.sandbox().cli().run("events", id).succeeded().out().replaceAll("\\s+", " "))
                .doesNotContain("could not be taken");
        files.client().getDatabase("ages").drop();
    }

    @Test
    void aCrowdOfTinyCollectionsIsLoadedAndOnlyALargerOneNeedsARestart() {
        for (int tenant = 0; tenant < 120; tenant++) {
            Menagerie.insert(files.client(), "tenants", "t" + tenant, 3, "{_id: %1$d, tags: [%1$d, 'a']}"::formatted);
        }
        Menagerie.insert(
                files.client(), "tenants", "large", 400, i -> "{_id: %d, text: '%s'}".formatted(i, "x".repeat(1000)));
        Snapshot good = files.remember();
        files.client().getDatabase("tenants").drop();
        Object process = member.admin(new Document("serverStatus", 1)).get("pid");

        Document result = files.restore(good, "--only", "tenants");

        files.assertHolds(good);
        assertThat(member.admin(new Document("serverStatus", 1)).get("pid")).isNotEqualTo(process);
        assertThat(files.sandbox().cli().run("events").succeeded().out()).contains("will load 120 tiny collections");
        Map<String, List<Document>> byRoute = result.getList("collections", Document.class).stream()
                .collect(Collectors.groupingBy(each -> each.getString("verified")));
        assertThat(byRoute.get("written")).hasSize(1).allMatch(each -> each.get("whyLoaded") == null);
        assertThat(byRoute.get("loaded"))
                .hasSize(120)
                .allMatch(each -> each.getString("whyLoaded").contains("tiny"));

        process = member.admin(new Document("serverStatus", 1)).get("pid");
        files.restore(good, "--only", "tenants.t*");

        files.assertHolds(good);
        assertThat(member.admin(new Document("serverStatus", 1)).get("pid")).isEqualTo(process);
        files.client().getDatabase("tenants").drop();
    }

    @Test
    void noValueReachesAnOperatorOrALog() {
        Menagerie.insert(
                files.client(),
                DB,
                "people",
                10,
                "{_id: 's3cret%d', name: 's3cret', tags: ['s3cret', 'b'], odd: {s3cret: NumberDecimal('1E-310')}}"
                        ::formatted);
        Menagerie.run(files.client(), DB, """
                {createIndexes: 'people', indexes: [{key: {'odd.$**': 1}, name: 'givenUp'},
                  {key: {name: 1}, name: 'name', collation: {locale: 'en', strength: 2}}, {key: {tags: 1}, name: 'tags'}]}""");
        Snapshot good = files.remember();

        files.restore(good);

        files.assertHolds(good);
        // The oplog has every row that the tables ever held.
        List<String> seen = member.client()
                .getDatabase("local")
                .getCollection("oplog.rs", RawBsonDocument.class)
                .find(Filters.in("ns", "admin.cutline.state", "admin.cutline.events", "admin.cutline.commands"))
                .map(entry -> new String(RawDocument.of(entry).copy(), StandardCharsets.ISO_8859_1))
                .into(new ArrayList<>());
        assertThat(seen).anyMatch(row -> row.contains("restore/files/")).noneMatch(row -> row.contains("s3cret"));
        assertThat(files.sandbox().agent(member).log()).doesNotContain("s3cret");
    }

    private static void measureIn(int year) {
        Menagerie.run(files.client(), DB, "{create: 'weather', timeseries: {timeField: 't'}}");
        for (int each : List.of(year, 2020)) {
            Menagerie.collection(files.client(), DB, "weather").insertOne(Fields.of("t", startOf(each)));
        }
    }

    private static long measurementsBefore(int year) {
        return Menagerie.collection(files.client(), DB, "weather").countDocuments(Filters.lt("t", startOf(year)));
    }

    private static BsonDateTime startOf(int year) {
        return new BsonDateTime(Instant.parse(year + "-01-01T00:00:00Z").toEpochMilli());
    }
}
