package cutline.lab.generated;

import cutline.fold.CatalogEntry;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.store.ObjectStore;
import java.util.List;

/** Where a {@link GeneratedStore}'s objects go. Several threads call it at once. */
public interface StoreLayout {
    /** Each holds the same documents. */
    List<CatalogEntry> collections();

    /** Returns the object's key. */
    String put(String name, byte[] bytes);

    /** Stores a run of {@link GeneratedStore#COLLECTION}'s documents for each of the {@link #collections}. */
    List<RunRef> putDocuments(String name, RunBytes run);

    /** The one collection, stored as it is. */
    static StoreLayout plain(ObjectStore store, CatalogEntry collection) {
        return new StoreLayout() {
            @Override
            public List<CatalogEntry> collections() {
                return List.of(collection);
            }

            @Override
            public String put(String name, byte[] bytes) {
                store.putIfAbsent("generated/" + name, bytes);
                return "generated/" + name;
            }

            @Override
            public List<RunRef> putDocuments(String name, RunBytes run) {
                return List.of(run.storedAs().apply(put(name, run.bytes())));
            }
        };
    }
}
