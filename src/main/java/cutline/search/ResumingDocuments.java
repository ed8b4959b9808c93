package cutline.search;

import com.google.common.collect.AbstractIterator;
import cutline.fold.Folded;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.store.FreshView;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The documents of a key range. Where an object has gone from the store, it renews its source and goes on after the last key. */
final class ResumingDocuments extends AbstractIterator<Folded> implements Cursor<Folded> {
    private final KeyRange range;
    private final Function<KeyRange, Cursor<Folded>> open;
    private final Runnable renew;
    private @Nullable Cursor<Folded> documents;
    private @Nullable Key last;

    ResumingDocuments(KeyRange range, Function<KeyRange, Cursor<Folded>> open, Runnable renew) {
        this.range = range;
        this.open = open;
        this.renew = renew;
    }

    @Override
    protected @Nullable Folded computeNext() {
        Optional<Folded> next = FreshView.retrying(this::read, () -> {
            close();
            renew.run();
        });
        return next.isPresent() ? next.get() : endOfData();
    }

    private Optional<Folded> read() {
        if (documents == null) {
            documents = open.apply(last == null ? range : range.after(last));
        }
        if (!documents.hasNext()) {
            return Optional.empty();
        }
        Folded document = documents.next();
        last = document.key();
        return Optional.of(document);
    }

    @Override
    public void close() {
        if (documents != null) {
            documents.close();
            documents = null;
        }
    }
}
