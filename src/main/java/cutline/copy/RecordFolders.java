package cutline.copy;

import cutline.archive.Archive;
import cutline.chain.Sequence;
import cutline.copy.Documents.Document;
import cutline.store.ObjectStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The newest version in each of a store's top-level {@link Sequence}s, such as the ledger and the withdrawals. They are found
 * by their form, so a new kind is copied without a change here.
 *
 * @param newest by folder, with its slash
 */
record RecordFolders(SortedMap<String, String> newest) {
    private static final String LEDGER = Archive.LEDGER + "/";

    static RecordFolders of(ObjectStore store) {
        return new RecordFolders(Sequence.newestInEachFolder(store));
    }

    Optional<String> ledger() {
        return Optional.ofNullable(newest.get(LEDGER));
    }

    /** The ledger first, and the others by name, which puts the withdrawals last. */
    List<Document> readNewerThan(RecordFolders copied, ObjectStore store) {
        List<String> keys = newest.values().stream()
                .filter(key -> !copied.newest.containsValue(key))
                .sorted(Comparator.comparing(key -> !key.startsWith(LEDGER)))
                .toList();
        return store.each(keys, key -> read(store, key));
    }

    /** The newest version in the same folder as {@code version}. */
    Optional<String> before(Document version) {
        return Optional.ofNullable(newest.get(folderOf(version.key())));
    }

    private static String folderOf(String key) {
        return key.substring(0, key.indexOf('/') + 1);
    }

    /** A damaged version is read from its spare. */
    private static Document read(ObjectStore store, String key) {
        return Documents.readIfSound(store, key)
                .or(() -> Documents.readIfSound(store, Sequence.SPARES + key)
                        .map(spare -> new Document(key, spare.bytes())))
                .orElseGet(() -> Documents.read(store, key));
    }
}
