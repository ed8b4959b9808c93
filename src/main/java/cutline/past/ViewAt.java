package cutline.past;

import cutline.oplog.Namespaces;
import org.bson.BsonDocument;

/**
 * One view at one time.
 *
 * @param definition its document in {@code system.views}: {@code _id}, {@code viewOn}, {@code pipeline} and perhaps
 *     {@code collation}
 */
public record ViewAt(String db, String name, BsonDocument definition) {
    static ViewAt of(String db, BsonDocument definition) {
        return new ViewAt(db, definition.getString("_id").getValue().substring(db.length() + 1), definition);
    }

    public String namespace() {
        return db + "." + name;
    }

    /** As {@code listCollections} shows them and {@code create} accepts them. */
    public BsonDocument options() {
        BsonDocument options = definition.clone();
        options.remove("_id");
        return options;
    }

    /** The server makes this view along with a time series' buckets. */
    boolean isOfTimeSeries() {
        return definition.getString("viewOn").getValue().equals(Namespaces.BUCKETS_PREFIX + name);
    }
}
