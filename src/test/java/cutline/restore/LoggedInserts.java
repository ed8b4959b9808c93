package cutline.restore;

import cutline.bson.Fields;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.ReplicaSet;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;

/** Tells a loaded collection from a written one, whose documents are in no oplog. */
record LoggedInserts(LocalCluster cluster) {
    long into(UUID collection) {
        return cluster.groups().stream().mapToLong(group -> into(collection, group)).sum();
    }

    static long into(UUID collection, ReplicaSet group) {
        List<BsonDocument> pipeline = List.of(
                BsonDocument.parse("{$project: {entry: {$ifNull: ['$o.applyOps', ['$$ROOT']]}}}"),
                BsonDocument.parse("{$unwind: '$entry'}"),
                Fields.of("$match", Fields.of("entry.op", "i", "entry.ui", collection)),
                Fields.of("$count", "inserts"));
        long inserts = 0;
            for (BsonDocument found : Menagerie.collection(group.primary().client(), "local", "oplog.rs")
                    .aggregate(pipeline)) {
                inserts += found.getNumber("inserts").longValue();
            }
        return inserts;
    }
}
