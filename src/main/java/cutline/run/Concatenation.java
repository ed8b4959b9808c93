package cutline.run;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads consecutive parts as one stream, with only one of them open at a time. */
final class Concatenation<P, T> extends AbstractIterator<T> implements Cursor<T> {
    private final Iterator<P> unopened;
    private final Function<P, Cursor<T>> open;
    private Cursor<T> current = Cursor.of(List.of());

    Concatenation(List<P> parts, Function<P, Cursor<T>> open) {
        this.unopened = parts.iterator();
        this.open = open;
    }

    @Override
    protected @Nullable T computeNext() {
        while (!current.hasNext()) {
            if (!unopened.hasNext()) {
                return endOfData();
            }
            current.close();
            current = open.apply(unopened.next());
        }
        return current.next();
    }

    @Override
    public void close() {
        current.close();
    }
}
