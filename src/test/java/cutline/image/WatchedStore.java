package cutline.image;

import cutline.store.MemoryStore;
import cutline.store.StoreUnavailable;
import java.util.function.IntConsumer;

/** A store that lets a test act when a given run is about to be uploaded. */
final class WatchedStore extends MemoryStore {
    private IntConsumer beforeUpload = _ -> {};
    private int uploads;

    /** Counts from 1, from now. */
    synchronized void beforeUpload(IntConsumer action) {
        uploads = 0;
        beforeUpload = action;
    }

    /** Ends the current holder's turn: this upload and all later ones fail. */
    void failFromUpload(int number) {
        beforeUpload(count -> {
            if (count >= number) {
                throw new StoreUnavailable("the test ended this turn", null);
            }
        });
    }

    void heal() {
        beforeUpload(_ -> {});
    }

    @Override
    public synchronized boolean putIfAbsent(String key, byte[] bytes) {
        if (key.contains("/slots/") && bytes.length > 0) {
            beforeUpload.accept(++uploads);
        }
        return super.putIfAbsent(key, bytes);
    }
}
