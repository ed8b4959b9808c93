package cutline.diff;

import cutline.run.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers items that come in key order into batches of bounded size, each within one collection. */
public final class Batcher<T> {
    private final int mostItems;
    private final int mostBytes;
    private final Consumer<List<T>> out;
    private List<T> batch = new ArrayList<>();
    private long bytes;
    private @Nullable Key lastKey;

    public Batcher(int mostItems, int mostBytes, Consumer<List<T>> out) {
        this.mostItems = mostItems;
        this.mostBytes = mostBytes;
        this.out = out;
    }

    public void add(Key key, T item, int bodyBytes) {
        int size = key.bytes().length + bodyBytes;
        if (batch.size() == mostItems
                || bytes + size > mostBytes
                || (lastKey != null && !lastKey.sameCollection(key))) {
            flush();
        }
        batch.add(item);
        bytes += size;
        lastKey = key;
    }

    public void flush() {
        if (!batch.isEmpty()) {
            List<T> full = batch;
            batch = new ArrayList<>();
            bytes = 0;
            out.accept(full);
        }
    }
}
