package cutline.restore.schema;

import cutline.bson.Fields;
import cutline.past.CollectionAt;
import org.bson.BsonDocument;

/** What every route adds to its inserts. */
public final class InsertOptions {
    private InsertOptions() {}

    /**
     * Stores documents unchanged, even if they break a newer validator. Buckets have no validator of their own, and 8.3
     * refuses that flag for them.
     */
    public static BsonDocument asTheyWere(CollectionAt collection) {
        return Fields.of("bypassDocumentValidation", !collection.isTimeSeries(), "bypassEmptyTsReplacement", true);
    }
}
