package cutline.filebuild;

import cutline.bson.BsonOutput;
import cutline.filebuild.sort.SortedEntries;
import cutline.wiredtiger.EntrySum;
import cutline.wiredtiger.TableSum;
import java.util.Arrays;

/** Finds the sorted entries that have the whole key of the one before. Any thread may emit a wildcard index's array path. */
final class Repeats {
    private final BsonOutput previous = new BsonOutput(0);
    private final EntrySum found = new EntrySum();

    boolean isOne(SortedEntries entries) {
        byte[] bytes = entries.bytes();
        int key = entries.keyAt();
        int value = key + entries.keyLength();
        if (Arrays.equals(previous.array(), 0, previous.size(), bytes, key, value)) {
            found.add(bytes, key, entries.fieldsLength(), bytes, value, entries.end() - value);
            return true;
        }
        previous.clear();
        previous.put(bytes, key, value);
        return false;
    }

    /** As an index's contents count them, without their record ids. */
    TableSum sum() {
        return found.total();
    }
}
