package cutline.oplog;

import cutline.bson.RawDocument;
import cutline.run.Key;
import cutline.run.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one oplog entry does.
 *
 * @param clientWrites those of {@code versions} that write to a user's collection, and are no part of a migration
 * @param clientEntries the operation that made each of those
 * @param excludedWrites a key for each write to an excluded collection, with a serial number in place of its id
 * @param updates what a {@link DiffListener} is told
 * @param undo the id of the undo whose transaction this is part of
 * @param writesMetadata see {@link Namespaces#isMetadata}
 */
record EntryEffects(
        List<Version> versions,
        List<Version> clientWrites,
        List<Entry> clientEntries,
        List<Key> excludedWrites,
        List<Update> updates,
        @Nullable String undo,
        boolean writesMetadata) {
    record Update(Version diff, String namespace, RawDocument target) {}
}
