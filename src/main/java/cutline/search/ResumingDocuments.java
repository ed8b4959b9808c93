package cutline.search;

import com.google.common.collect.AbstractIterator;
import cutline.fold.Folded;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.store.MissingObject;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The documents of a key range. Where an object has gone from the store, it renews its source and goes on after the last key. */
final class ResumingDocuments extends AbstractIterator<Folded> implements Cursor<Folded> {
    private final KeyRange range;
    private final Function<KeyRange, Cursor<Folded>> open;
    private final Runnable renew;
    private final Set<String> missed = new HashSet<>();
    private @Nullable Cursor<Folded> documents;
    private @Nullable Key last;

    ResumingDocuments(KeyRange range, Function<KeyRange, Cursor<Folded>> open, Runnable renew) {
        this.range = range;
        this.open = open;
        this.renew = renew;
    }

    @Override
    protected @Nullable Folded computeNext() {
        while (true) {
            try {
                if (documents == null) {
                    documents = open.apply(last == null ? range : range.after(last));
                }
                if (!documents.hasNext()) {
                    return endOfData();
                }
                Folded document = documents.next();
                last = document.key();
                return document;
            } catch (MissingObject missing) {
                if (!missed.add(missing.key())) {
                    throw missing; // A fresh view still names it, so it is really gone.
                }
                close();
                renew.run();
            }
        }
    }

    @Override
    public void close() {
        if (documents != null) {
            documents.close();
            documents = null;
        }
    }
}
