package cutline.restore.files;

import cutline.base.Refused;
import cutline.index.KeyServer;
import cutline.index.NotWritable;
import cutline.index.StoredEntries;
import cutline.wiredtiger.TableReader;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.StoredCollection;
import cutline.wiredtiger.swap.StoredIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/**
 * The last test of our index entries, and the only one that sees their type bits. Staging holds the witnesses, so a
 * stopped member's files show what its own server makes of each type of value in the data. See journal/sample-check.md.
 */
public final class WitnessEntries {
    private WitnessEntries() {}

    /** @throws Refused if the files that we built cannot be trusted on this member */
    public static void requireSame(FolderState files, String namespace) {
        difference(files, namespace).ifPresent(difference -> {
            throw new Refused("its server does not index " + namespace + " as Cutline does: " + difference);
        });
    }

    /** It reads all of the collection and its indexes. */
    public static Optional<String> difference(FolderState files, String namespace) {
        return difference(files, namespace, KeyServer.NONE);
    }

    /** It also compares the indexes whose keys {@code server} lists. */
    public static Optional<String> difference(FolderState files, String namespace, KeyServer server) {
        try {
            return compare(files, namespace, files.collection(namespace).orElseThrow(), server);
        } catch (NotWritable doubt) {
            return Optional.of(String.valueOf(doubt.getMessage()));
        }
    }

    private static Optional<String> compare(
            FolderState files, String namespace, StoredCollection collection, KeyServer server) {
        List<BsonDocument> specs =
                collection.indexes().stream().map(StoredIndex::spec).toList();
        StoredEntries entries = new StoredEntries(collection.options(), specs, server);
        boolean isClustered = collection.options().containsKey("clusteredIndex");
        files.scanRecords(namespace, (key, keyAt, keyLength, value, valueAt, valueLength) -> {
            byte[] document = slice(value, valueAt, valueLength);
            if (isClustered) {
                entries.addClusteredRecord(slice(key, keyAt, keyLength), document);
            } else {
                entries.addRecord(TableReader.recordId(key, keyAt), document);
            }
        });
        for (StoredIndex index : collection.indexes()) {
            int number = collection.indexes().indexOf(index);
            files.scanIndex(
                    namespace,
                    index.name(),
                    (key, keyAt, keyLength, value, valueAt, valueLength) -> entries.addStored(
                            number, slice(key, keyAt, keyLength), slice(value, valueAt, valueLength)));
        }
        return entries.difference();
    }

    private static byte[] slice(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
