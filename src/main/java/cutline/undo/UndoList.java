package cutline.undo;

import com.google.common.collect.Maps;
import cutline.archive.Erasure;
import cutline.base.Records;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.mongo.Failovers;
import cutline.past.ErasedDocuments;
import cutline.undo.write.Conflict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One list that an undo leaves for the operator, in pages of control rows, as it may run to millions. Every leader
 * writes the same pages, so the first to arrive stands.
 */
public final class UndoList<T extends Record> {
    private static final int PAGE_BYTES = 512 << 10;

    private final Rows<Page> pages;
    private final Class<T> type;
    private final Sealing sealing;

    /**
     * @param entries in a row, just one: the whole page, sealed. Earlier releases saved them in the clear
     * @param erased how many ids {@link #erase} has taken out of it, if any
     */
    public record Page(List<BsonDocument> entries, @Nullable Integer erased) {}

    private UndoList(Control control, Sealing sealing, String undo, String list, Class<T> type) {
        this.pages = new Rows<>(control.table(), "undo-list/" + undo + "/" + list + "/", Page.class);
        this.type = type;
        this.sealing = sealing;
    }

    public static UndoList<Conflict> conflicts(Control control, Sealing sealing, String undo) {
        return new UndoList<>(control, sealing, undo, "conflicts", Conflict.class);
    }

    public static UndoList<SplitTransaction> splits(Control control, Sealing sealing, String undo) {
        return new UndoList<>(control, sealing, undo, "splits", SplitTransaction.class);
    }

    /** Takes the erased ids out of the lists of every undo so far. A filter on reading would not do, as the lists outlast the erasure. */
    public static void erase(Control control, Sealing sealing, Erasure erasure) {
        ErasedDocuments erased = ErasedDocuments.of(erasure.ids());
        Predicate<BsonDocument> isKept = id -> !erased.contains(RawDocument.of(id));
        for (Row<UndoState> row : UndoState.rows(control).list()) {
            UndoState undo = row.value();
            Collection<String> concerned = Maps.filterEntries(
                            undo.collections(), each -> erasure.concerns(each.getValue(), each.getKey()))
                    .values();
            Predicate<Conflict> stays = conflict -> isKept.test(conflict.id())
                    || (conflict.collection() != null && !concerned.contains(conflict.collection()));
            if (!concerned.isEmpty()) {
                conflicts(control, sealing, undo.id())
                        .rewrite(each -> Optional.of(each).filter(stays), _ -> 1);
                splits(control, sealing, undo.id())
                        .rewrite(
                                each -> Optional.of(each.keeping(isKept)),
                                each -> each.ids().size());
            }
        }
    }

    /** It reads each page only when it gets there. */
    public Stream<T> read() {
        return readPages().flatMap(this::entriesOf);
    }

    /** How many ids {@link #erase} has taken out. */
    public long erased() {
        return readPages().mapToLong(UndoList::erasedFrom).sum();
    }

    private Stream<Page> readPages() {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> Failovers.read(() -> pages.value(number.toString())))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .map(this::open);
    }

    private Page seal(Page page) {
        return new Page(List.of(sealing.seal(Records.toDocument(page))), null);
    }

    private Page open(Page saved) {
        return saved.entries().stream()
                .filter(Sealing::isSealed)
                .findAny()
                .map(page -> Records.fromDocument(sealing.open(page), Page.class))
                .orElse(saved);
    }

    private Stream<T> entriesOf(Page page) {
        return page.entries().stream().map(entry -> Records.fromDocument(entry, type));
    }

    private static int erasedFrom(Page page) {
        return Objects.requireNonNullElse(page.erased(), 0);
    }

    private void rewrite(Function<T, Optional<T>> remainder, ToIntFunction<T> idCount) {
        UnaryOperator<Page> change = saved -> {
            Page page = open(saved);
            List<T> left = entriesOf(page)
                    .flatMap(entry -> remainder.apply(entry).stream())
                    .toList();
            int gone = entriesOf(page).mapToInt(idCount).sum()
                    - left.stream().mapToInt(idCount).sum();
            return gone == 0
                    ? saved
                    : seal(new Page(left.stream().map(Records::toDocument).toList(), erasedFrom(page) + gone));
        };
        int number = 0;
        while (pages.update(Integer.toString(number), change).isPresent()) {
            number++;
        }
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
                pages.insert(Integer.toString(number++), seal(new Page(page, null)));
                page = new ArrayList<>();
                bytes = 0;
            }
        }
    }
}
