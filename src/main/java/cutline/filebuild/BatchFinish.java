package cutline.filebuild;

import cutline.base.Parallel;
import cutline.filebuild.CollectionBuild.Described;
import java.util.List;
import java.util.stream.Stream;

/** Finishes the tables of a receiver that has all its stretches. Each member does that by itself. */
record BatchFinish(BuildContext context, Receiver receiver, int threads) {
    /** A sort below this size is merged by one thread, beside others. */
    private static final long SMALL_SORT_BYTES = 8 << 20;

    private record Unfinished(CollectionBuild collection, TableBuild table) {}

    List<Described> run() {
        List<CollectionBuild> collections = receiver.complete();
        for (CollectionBuild collection : collections) {
            CappedOrder.of(context, collection, threads).ifPresent(order -> {
                receiver.saveIfDue();
                context.crashes().blaming(collection.request(), order::writeInOrder);
            });
        }
        collections.forEach(CollectionBuild::giveUpUnproven);
        finishTables(collections);
        return collections.stream().map(CollectionBuild::describe).toList();
    }

    private void finishTables(List<CollectionBuild> collections) {
        long memory = context.mergeBytesEach(threads);
        context.meter()
                .beginMerging(unfinished(collections)
                        .mapToLong(each -> each.table().bytesToSort())
                        .sum());
        Parallel.forEach(
                Receiver.SYNCS_AT_ONCE,
                unfinished(collections)
                        .filter(each -> each.table().sort() == null)
                        .toList(),
                each -> each.collection().finish(each.table(), 1, memory));
        Parallel.forEach(
                threads,
                unfinished(collections)
                        .filter(each -> each.table().bytesToSort() < SMALL_SORT_BYTES)
                        .toList(),
                each -> each.collection().finish(each.table(), 1, memory));
        for (Unfinished each : unfinished(collections).toList()) {
            receiver.saveIfDue();
            each.collection().finish(each.table(), threads, memory);
        }
    }

    private static Stream<Unfinished> unfinished(List<CollectionBuild> collections) {
        return collections.stream()
                .flatMap(collection -> collection.tables().stream()
                        .filter(TableBuild::isOpen)
                        .map(table -> new Unfinished(collection, table)));
    }
}
