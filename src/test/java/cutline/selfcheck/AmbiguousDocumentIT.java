package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import cutline.kit.Lab;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.Sandbox;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A document that repeats a field, and whose id is too long for the log to look its update up. */
class AmbiguousDocumentIT {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static final String ID = "o".repeat(1100);

    @Test
    void itStillHasAHistoryAndCanBeForgotten() {
        Sandbox sandbox = LAB.sandbox(ClusterSpec.replicaSet().members(1));
        MongoCollection<RawBsonDocument> orders =
                sandbox.cluster().client().getDatabase("shop").getCollection("orders", RawBsonDocument.class);
        orders.insertOne(RawBsonDocument.parse("{_id: '%s', state: 'new', state: 'paid'}".formatted(ID)));
        sandbox.init();
        sandbox.cli().json("backup");
        orders.updateMany(Filters.empty(), Updates.set("state", "shipped"));
        // So that some time lies between that update and the copy which mends it.
        orders.insertOne(RawBsonDocument.parse("{_id: 'later'}"));
        new Operating(sandbox).remember();
        sandbox.cli().json("backup", "--wait-for-lock", "5min");
        assertThat(sandbox.cli().json("list").getList("withdrawn", Object.class))
                .isNotEmpty();

        assertThat(sandbox.cli()
                        .run("history", "shop.orders", "--id", ID, "--json")
                        .succeeded()
                        .out())
                .contains("paid");

        orders.deleteOne(Filters.eq(ID));
        assertThat(sandbox.cli().json("forget", "shop.orders", "--id", ID, "--yes"))
                .containsEntry("documents", 1);
    }
}
