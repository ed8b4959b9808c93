package cutline.restore.schema;

import cutline.bson.Fields;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** What every route adds to its inserts. */
public final class InsertOptions {
    private static final BsonString CONSTRAINT = new BsonString("constraint");

    private InsertOptions() {}

    /**
     * Stores documents unchanged, even if they break a newer validator. The server refuses the bypass under a constraint, and
     * from 8.3 on for buckets, which have no validator of their own.
     *
     * @param options of the collection that is written to
     */
    public static BsonDocument asTheyWere(BsonDocument options, boolean isTimeSeries) {
        return Fields.of(
                "bypassDocumentValidation", !isTimeSeries && !hasConstraint(options), "bypassEmptyTsReplacement", true);
    }

    /**
     * Whether its validation level is {@code constraint}, which can be set only at its creation. Only {@link VerbatimInserts}
     * gets past that, and so only {@code applyOps} or a validator that reads the clock leaves a document that breaks it.
     */
    public static boolean hasConstraint(BsonDocument options) {
        return CONSTRAINT.equals(options.get("validationLevel"));
    }
}
