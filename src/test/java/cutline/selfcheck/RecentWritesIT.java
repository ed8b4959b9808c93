package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.ConnectionString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Connector;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void aDocumentIsPickedAtRandomWhateverItsFieldsAreNamed(String version) {
        LocalCluster cluster = LAB.cluster(ClusterSpec.replicaSet().members(1).version(version));
        Server server = LAB.closing(new Connector(new ConnectionString(cluster.uri())))
                .direct(cluster.members().getFirst().address());
        MongoDatabase shop = cluster.client().getDatabase("shop");
        for (String create : List.of(
                "{create: 'plain'}",
                "{create: 'capped', capped: true, size: 1000000}",
                "{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}, collation: {locale: 'de'}}")) {
            Document command = Document.parse(create);
            shop.runCommand(command);
            shop.getCollection(command.getString("create"))
                    .insertMany(IntStream.range(0, 1_000)
                            .mapToObj(id -> new Document("_id", "p" + id).append("$pt", 1.5))
                            .toList());
        }
        MemberSnapshot member = new MemberSnapshot(server, NoOp.write(server));
        List<CatalogEntry> collections = new ArrayList<>();
        MemberSnapshot.listNewestCatalog(
                server, member.time(), listed -> collections.add(CatalogEntry.fromListCatalog(listed)));

        assertThat(collections)
                .filteredOn(collection -> collection.db().equals("shop"))
                .hasSize(3)
                .allSatisfy(collection -> assertThat(IntStream.range(0, 40)
                                .mapToObj(_ -> member.anyId(collection, 500).orElseThrow())
                                .map(id -> RawDocument.of(id).decode().toJson())
                                .distinct())
                        .hasSizeGreaterThan(5)
                        .allMatch(id -> id.matches("\\{\"_id\": \"p\\d+\"}")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void oneWriteOfARareFormIsAmongTheFirstPicked(String version) {
        LocalCluster cluster = LAB.cluster(ClusterSpec.replicaSet().members(1).version(version));
        Server server = LAB.closing(new Connector(new ConnectionString(cluster.uri())))
                .direct(cluster.members().getFirst().address());
        MongoCollection<Document> orders = cluster.client().getDatabase("shop").getCollection("orders");
        orders.insertMany(IntStream.range(0, 3_000)
                .mapToObj(id -> new Document("_id", id).append("notes", "n".repeat(200)))
                .toList());
        orders.insertOne(Document.parse("{_id: {city: 'Leith'}}"));
        ClusterTime before = NoOp.write(server);

        orders.updateMany(Filters.gte("_id", 10), Updates.set("seen", true));
        orders.insertOne(new Document("_id", "x".repeat(100_000)));
        orders.replaceOne(Filters.eq(1), new Document("a", 1));
        orders.updateOne(Filters.eq(2), List.of(Document.parse("{$replaceWith: {notes: '$notes', a: 5}}")));
        orders.deleteOne(Document.parse("{_id: {city: 'Leith'}}"));
        try (ClientSession session = cluster.client().startSession()) {
            session.withTransaction(() -> orders.updateOne(session, Filters.eq(3), Updates.unset("notes")));
        }

        assertThat(RecentWrites.since(before, new MemberSnapshot(server, NoOp.write(server))).stream()
                        .map(written -> RawDocument.of(written.id()).decode().toJson())
                        .limit(5))
                .containsExactlyInAnyOrder(
                        "{\"_id\": 1}",
                        "{\"_id\": 2}",
                        "{\"_id\": 3}",
                        "{\"_id\": 10}",
                        "{\"_id\": {\"city\": \"Leith\"}}");
    }
}
