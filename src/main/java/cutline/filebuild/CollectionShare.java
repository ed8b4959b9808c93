package cutline.filebuild;

import cutline.wiredtiger.PartWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** What one stretch gives one collection: all that its threads share. Each of them adds to it through a {@link DocumentFeed}. */
final class CollectionShare {
    private final CollectionLayout layout;
    private final RecordIds ids;
    private final AtomicLong idsTaken = new AtomicLong();
    private final List<TableShare> tables;
    private final Marks marks;

    CollectionShare(BuildContext context, CollectionLayout layout, RecordIds ids, Destination.Tables out, int threads) {
        this.layout = layout;
        this.ids = ids;
        long sorts =
                layout.tables().stream().filter(table -> !table.comesInOrder()).count();
        long sortBytes = context.sortBytesEach(threads, sorts);
        this.tables = IntStream.range(0, layout.tables().size())
                .mapToObj(number -> new TableShare(number, layout.tables().get(number), context.disk(), out, sortBytes))
                .toList();
        this.marks = new Marks(layout.request(), context.means().keyServer());
        context.crashes().whyGivenUp(layout.request().name()).ifPresent(this::giveUp);
    }

    CollectionRequest request() {
        return layout.request();
    }

    boolean hasCollatedKeys() {
        return layout.source().hasCollatedKeys();
    }

    TableShare records() {
        return tables.get(CollectionLayout.RECORDS);
    }

    TableShare index(int number) {
        return tables.get(CollectionLayout.ofIndex(number));
    }

    /** Only for a capped collection. */
    TableShare unordered() {
        return tables.getLast();
    }

    Marks marks() {
        return marks;
    }

    NumberedRecords newNumbering(PartWriter writer, long expectedBytes) {
        return new NumberedRecords(records(), ids, idsTaken, writer, expectedBytes);
    }

    void giveUpIndex(int number, String reason) {
        layout.lostWith(number).forEach(table -> tables.get(table).giveUp(reason));
    }

    void giveUp(String reason) {
        tables.forEach(table -> table.giveUp(reason));
    }

    /** Every feed has finished. It hands over its last parts. */
    StretchResult.Share end() {
        return new StretchResult.Share(
                layout.source().number(),
                tables.stream().map(TableShare::end).toList(),
                marks.save(),
                layout.source().orderedFrom());
    }
}
