package cutline.restore;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.bson.Fields;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/** Tells a loaded collection from a written one, whose documents are in no oplog. */
record LoggedInserts(LocalCluster cluster) {
    long into(UUID collection) {
        return cluster.groups().stream()
                .mapToLong(group -> into(collection, group))
                .sum();
    }

    /** Since the group last emptied it, which drops the witnesses. */
    static long into(UUID collection, ReplicaSet group) {
        MongoCollection<BsonDocument> oplog =
                Menagerie.collection(group.primary().client(), "local", "oplog.rs");
        BsonDocument drop = oplog.find(Filters.and(
                        Filters.eq("ui", new BsonBinary(collection)), Filters.eq("op", "c"), Filters.exists("o.drop")))
                .sort(Fields.of("$natural", -1))
                .first();
        BsonTimestamp since = drop == null ? new BsonTimestamp() : drop.getTimestamp("ts");
        List<BsonDocument> pipeline = List.of(
                Fields.of("$match", Fields.of("ts", Fields.of("$gt", since))),
                BsonDocument.parse("{$project: {entry: {$ifNull: ['$o.applyOps', ['$$ROOT']]}}}"),
                BsonDocument.parse("{$unwind: '$entry'}"),
                Fields.of("$match", Fields.of("entry.op", "i", "entry.ui", collection)),
                Fields.of("$count", "inserts"));
        long inserts = 0;
        for (BsonDocument found : oplog.aggregate(pipeline)) {
            inserts += found.getNumber("inserts").longValue();
        }
        return inserts;
    }
}
