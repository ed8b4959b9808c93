package cutline.filebuild;

import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.filebuild.TableBuild.DuplicateKey;
import cutline.index.IndexEntry;
import cutline.index.IndexSpec;
import cutline.wiredtiger.Compressor;
import cutline.wiredtiger.TableReader;
import org.bson.BsonDocument;

/** Tells the operator which document a unique table cannot hold. */
record Duplicates(CollectionRequest request, BuildFolder folder, String compressor) {
    Failure inRecords(DuplicateKey duplicate) {
        return onTwoShards(duplicate.afterFields());
    }

    Failure inIndex(DuplicateKey duplicate, IndexSpec index, TableBuild records) {
        String error = "E11000 duplicate key error collection: " + request.name() + " index: " + index.name();
        if (request.isClustered()) {
            return new Failure(error);
        }
        byte[] document = TableReader.findRecord(
                        folder.file(records.built().file()),
                        Compressor.named(compressor),
                        records.built().checkpoint(),
                        IndexEntry.recordId(duplicate.afterFields(), 0))
                .orElseThrow();
        return index.isId()
                ? onTwoShards(document)
                : new Failure(error + ": the document with " + idOf(document) + " has the same key as another");
    }

    private Refused onTwoShards(byte[] document) {
        return new Refused(request.name() + " had a document with " + idOf(document)
                + " on each of two shards, and one shard cannot hold both; restore to as many shards as it had");
    }

    private static String idOf(byte[] document) {
        return new BsonDocument("_id", RawDocument.of(document).decode().get("_id")).toJson();
    }
}
