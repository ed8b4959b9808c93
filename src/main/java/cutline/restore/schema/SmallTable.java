package cutline.restore.schema;

import com.google.common.collect.Lists;
import cutline.base.Lossless;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.plan.DesiredState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A small system collection that the server will not rename, and that is therefore rewritten where it is. */
record SmallTable(Endpoint group, Name name, CommandFence fence) {
    /** Each command waits for a majority, and user writes may be blocked. But a successor must wait for one that has begun. */
    private static final int DOCUMENTS_IN_COMMAND = 100;

    private static final int BYTES_IN_COMMAND = 1 << 20;

    List<BsonDocument> read() {
        return group.find(name.db(), name.collection(), new BsonDocument());
    }

    boolean holds(List<BsonDocument> wanted) {
        return bytesOf(read()).equals(bytesOf(wanted));
    }

    /** Makes {@code wanted} its only documents. */
    void set(List<BsonDocument> wanted) {
        Set<BsonValue> ids = idsOf(wanted);
        while (true) {
            List<BsonDocument> present = read();
            try {
                put(wanted, present);
                delete(present.stream()
                        .filter(document -> !ids.contains(document.get("_id")))
                        .toList());
                return;
            } catch (Rejected rejected) {
                // No block keeps a client from dropping an account, and one that has gone cannot be replaced.
                if (idsOf(read()).containsAll(idsOf(present))) {
                    throw rejected;
                }
            }
        }
    }

    /** Inserts those whose ids are free. */
    void add(List<BsonDocument> documents) {
        List<BsonDocument> present = read();
        Set<BsonValue> taken = idsOf(present);
        put(
                documents.stream()
                        .filter(document -> !taken.contains(document.get("_id")))
                        .toList(),
                present);
    }

    /** The server makes no collection for a fenced insert. A late one is empty, and changes nothing that exists. */
    void create(BsonDocument options) {
        BsonDocument create = Fields.of("create", name.collection());
        create.putAll(options);
        Rejected.unless(() -> group.change(name.db(), create), ErrorCodes.NAMESPACE_EXISTS);
    }

    private void put(List<BsonDocument> documents, List<BsonDocument> present) {
        Set<ByteBuffer> unchanged = bytesOf(present);
        Set<BsonValue> taken = idsOf(present);
        // Only scripts can have a validator.
        BsonDocument options =
                Fields.of("bypassDocumentValidation", name.collection().equals(DesiredState.SCRIPTS));
        List<BsonDocument> changed = documents.stream()
                .filter(document -> !unchanged.contains(bytesOf(document)))
                .toList();
        List<BsonDocument> edits = changed.stream()
                .map(document -> taken.contains(document.get("_id"))
                        ? FencedEdit.replace(name, document)
                        : FencedEdit.insert(name, document))
                .toList();
        int largest = changed.stream()
                .mapToInt(document -> bytesOf(document).remaining())
                .max()
                .orElse(1);
        Lists.partition(edits, Math.clamp(BYTES_IN_COMMAND / largest, 1, DOCUMENTS_IN_COMMAND))
                .forEach(some -> fence.write(group, some, options));
    }

    private void delete(List<BsonDocument> documents) {
        fence.write(
                group,
                documents.stream()
                        .map(document -> FencedEdit.delete(name, document))
                        .toList());
    }

    private static Set<BsonValue> idsOf(List<BsonDocument> documents) {
        return documents.stream().map(document -> document.get("_id")).collect(Collectors.toSet());
    }

    private static Set<ByteBuffer> bytesOf(List<BsonDocument> documents) {
        return documents.stream().map(SmallTable::bytesOf).collect(Collectors.toSet());
    }

    /** Documents that differ only in the order of their fields are equal as maps. */
    private static ByteBuffer bytesOf(BsonDocument document) {
        return ByteBuffer.wrap(Lossless.encode(document));
    }
}
