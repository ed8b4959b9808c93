package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Verify;
import com.mongodb.ConnectionString;
import com.mongodb.MongoSocketException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.kit.ExpectedFailure;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Connector;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentWritesIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    @Test
    @ExpectedFailure("A sample that meets a stored field named $pt aborts MongoDB 7.0 and 8.0")
    void aDocumentIsPickedAtRandomWhateverItsFieldsAreNamed() {
        LocalCluster cluster = LAB.cluster(ClusterSpec.replicaSet().members(1).version("8.0.23"));
        Server server = LAB.closing(new Connector(new ConnectionString(cluster.uri())))
                .direct(cluster.members().getFirst().address());
        cluster.client()
                .getDatabase("shop")
                .getCollection("places")
                .insertMany(IntStream.range(0, 1_000)
                        .mapToObj(id -> new Document("_id", id).append("$pt", 1.5))
                        .toList());
        MemberSnapshot member = new MemberSnapshot(server, NoOp.write(server));
        CatalogEntry places = new CatalogEntry("shop", "places", new UUID(0, 1), new BsonDocument(), List.of());

        Throwable thrown = catchThrowable(() -> member.anyId(places, 500).orElseThrow());

        Verify.verify(thrown == null || thrown instanceof MongoSocketException, "%s", thrown);
        assertThat(thrown).isNull();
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
