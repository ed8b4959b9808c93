package cutline.copy;

import cutline.archive.Archive;
import cutline.chain.Sequence;
import cutline.copy.Documents.Document;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The newest version in each of a store's top-level {@link Sequence}s, such as the ledger and the withdrawals. They are found
 * by their form, so a new kind is copied without a change here.
 *
 * @param newest by folder, with its slash
 */
record RecordFolders(SortedMap<String, String> newest) {
    private static final String LEDGER = Archive.LEDGER + "/";

    private static final Pattern VERSION = Pattern.compile("[^/]+/\\d{12}");

    /** One request for each top-level folder. */
    static RecordFolders of(ObjectStore store) {
        SortedMap<String, String> newest = new TreeMap<>();
        List<Listed> next = store.list("", 1);
        while (!next.isEmpty()) {
            String key = next.getFirst().key();
            String folder = folderOf(key);
            if (VERSION.matcher(key).matches()) {
                newest.put(folder, key);
            }
            next = store.listAfter("", folder.isEmpty() || key.compareTo(folder + "~") > 0 ? key : folder + "~", 1);
        }
        return new RecordFolders(newest);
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
