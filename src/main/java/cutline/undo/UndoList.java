package cutline.undo;

import cutline.base.Records;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.undo.write.Conflict;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * One list that an undo leaves for the operator, in pages of control rows, as it may run to millions. Every leader
 * writes the same pages, so the first to arrive stands.
 */
public final class UndoList<T extends Record> {
    private static final int PAGE_BYTES = 512 << 10;

    private final Rows<Page> pages;
    private final Class<T> type;

    public record Page(List<BsonDocument> entries) {}

    private UndoList(Control control, String undo, String list, Class<T> type) {
        this.pages = new Rows<>(control.table(), "undo-list/" + undo + "/" + list + "/", Page.class);
        this.type = type;
    }

    public static UndoList<Conflict> conflicts(Control control, String undo) {
        return new UndoList<>(control, undo, "conflicts", Conflict.class);
    }

    public static UndoList<SplitTransaction> splits(Control control, String undo) {
        return new UndoList<>(control, undo, "splits", SplitTransaction.class);
    }

    /** It reads each page only when it gets there. */
    public Stream<T> read() {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> pages.value(number.toString()))
                .takeWhile(Optional::isPresent)
                .flatMap(page -> page.orElseThrow().entries().stream())
                .map(entry -> Records.fromDocument(entry, type));
    }

    /** Saves what {@code source} gives to its argument, and returns how many that was. */
    long write(Consumer<Consumer<T>> source) {
        PageWriter writer = new PageWriter();
        source.accept(writer::add);
        writer.flush();
        return writer.entries;
    }

    /** From the last page down, so that a delete which is cut short can be repeated. */
    void delete() {
        int count = 0;
        while (pages.get(Integer.toString(count)).isPresent()) {
            count++;
        }
        while (--count >= 0) {
            pages.deleteIf(Integer.toString(count), _ -> true);
        }
    }

    private final class PageWriter {
        private List<BsonDocument> page = new ArrayList<>();
        private int bytes;
        private int number;
        private long entries;

        void add(T entry) {
            page.add(Records.toDocument(entry));
            entries++;
            bytes += Records.toBytes(entry).length;
            if (bytes > PAGE_BYTES) {
                flush();
            }
        }

        void flush() {
            if (!page.isEmpty()) {
                pages.insert(Integer.toString(number++), new Page(page));
                page = new ArrayList<>();
                bytes = 0;
            }
        }
    }
}
