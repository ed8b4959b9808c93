package cutline.restore.files;

import cutline.filebuild.BuiltCollection;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Compares the indexes that were built, which were ordered from the backup, with those that the target has made. */
record BuiltIndexes(BuiltCollection built) {
    private static final BsonInt32 USUAL_VERSION = new BsonInt32(2);

    /** Whether the files hold the index that {@code listIndexes} shows as {@code listed}. A clustered one is the records. */
    boolean covers(BsonDocument listed) {
        return listed.containsKey("clustered")
                || built.indexes().stream()
                        .anyMatch(index -> index.name().equals(CatalogEntry.indexName(listed))
                                && version(index.spec()) == version(listed)
                                && Definitions.sameIndex(index.spec(), listed));
    }

    private static int version(BsonDocument spec) {
        return spec.getNumber("v", USUAL_VERSION).intValue();
    }
}
