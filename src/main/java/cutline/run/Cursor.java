package cutline.run;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An iterator that holds buffers, requests or temporary files until it is closed, which may be done twice. For one thread at a time. */
public interface Cursor<T> extends Iterator<T>, AutoCloseable {
    @Override
    void close();

    static <T> Cursor<T> of(Iterable<T> items) {
        return of(items.iterator(), () -> {});
    }

    static <T> Cursor<T> of(Iterator<T> items, Runnable onClose) {
        return new Cursor<>() {
            @Override
            public boolean hasNext() {
                return items.hasNext();
            }

            @Override
            public T next() {
                return items.next();
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }

    /** The cursors of {@code parts}, one after another. Only one is open at a time. */
    static <P, T> Cursor<T> concat(List<P> parts, Function<P, Cursor<T>> open) {
        return new Concatenation<>(parts, open);
    }

    /** What {@code next} gives, until it gives null. */
    static <T> Cursor<T> until(Supplier<@Nullable T> next, Runnable onClose) {
        Iterator<T> items = new AbstractIterator<>() {
            @Override
            protected @Nullable T computeNext() {
                T item = next.get();
                return item == null ? endOfData() : item;
            }
        };
        return of(items, onClose);
    }

    /** Sorted cursors as one, without exact duplicates. Closing it closes them all. */
    static Cursor<Version> merge(List<? extends Cursor<Version>> sorted) {
        return MergedVersions.of(sorted).toCursor();
    }

    default Cursor<T> filter(Predicate<T> keep) {
        return of(Iterators.filter(this, keep::test), this::close);
    }

    default <R> Cursor<R> map(Function<T, R> change) {
        return of(Iterators.transform(this, change::apply), this::close);
    }

    /** Reads what is left into memory, and closes the cursor. */
    default List<T> toList() {
        try {
            return Lists.newArrayList(this);
        } finally {
            close();
        }
    }
}
