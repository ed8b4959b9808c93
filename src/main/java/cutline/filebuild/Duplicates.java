package cutline.filebuild;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.index.IndexSpec;

/** Tells the operator why a unique table cannot hold a document. */
public final class Duplicates {
    private Duplicates() {}

    static Failure inIndex(String collection, IndexSpec index) {
        return index.isId()
                ? onTwoShards(collection)
                : new DuplicateInIndex(
                        "E11000 duplicate key error collection: " + collection + " index: " + index.name());
    }

    public static Refused onTwoShards(String collection) {
        return new Refused(collection + " had a document with one _id on each of two shards, and one shard cannot hold"
                + " both; restore to as many shards as it had");
    }
}
