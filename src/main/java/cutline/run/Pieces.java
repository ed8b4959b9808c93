package cutline.run;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads consecutive key ranges as one stream, with only one of them open at a time. */
final class Pieces extends AbstractIterator<Version> implements Cursor<Version> {
    private final Iterator<KeyRange> unopened;
    private final Function<KeyRange, Cursor<Version>> open;
    private Cursor<Version> current = Cursor.of(List.of());

    Pieces(List<KeyRange> ranges, Function<KeyRange, Cursor<Version>> open) {
        this.unopened = ranges.iterator();
        this.open = open;
    }

    @Override
    protected @Nullable Version computeNext() {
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
