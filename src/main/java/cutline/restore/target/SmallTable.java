package cutline.restore.target;

import cutline.bson.Fields;
import cutline.restore.plan.Name;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A small system collection that the server will not rename, and that is therefore rewritten where it is. */
record SmallTable(Endpoint group, Name name, Runnable stillLeading) {
    List<BsonDocument> read() {
        return group.find(name.db(), name.collection(), new BsonDocument());
    }

    boolean holds(List<BsonDocument> wanted) {
        return Set.copyOf(read()).equals(Set.copyOf(wanted));
    }

    /** Makes {@code wanted} its only documents. */
    void set(List<BsonDocument> wanted) {
        List<BsonDocument> present = read();
        Set<BsonDocument> unchanged = Set.copyOf(present);
        Set<BsonValue> ids =
                wanted.stream().map(document -> document.get("_id")).collect(Collectors.toSet());
        for (BsonDocument document : wanted) {
            if (!unchanged.contains(document)) {
                write("update", Fields.of("q", byId(document), "u", document, "upsert", true));
            }
        }
        for (BsonDocument document : present) {
            if (!ids.contains(document.get("_id"))) {
                write("delete", Fields.of("q", byId(document), "limit", 1));
            }
        }
    }

    private void write(String verb, BsonDocument statement) {
        stillLeading.run();
        group.change(name.db(), Fields.of(verb, name.collection(), verb + "s", List.of(statement)));
    }

    private static BsonDocument byId(BsonDocument document) {
        return new BsonDocument("_id", document.get("_id"));
    }
}
