package cutline.filebuild;

import cutline.base.Parallel;
import cutline.filebuild.sort.SpilledRun;
import cutline.wiredtiger.PlacedBatch;
import cutline.wiredtiger.TableFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one result of a stretch lies in this member's files. It grows as the parts come, so a peer can follow it. Thread-safe. */
final class Offer {
    private final List<Item> items = new ArrayList<>();

    /** Parts, and last a {@link Result} or {@link Withdrawn}. */
    sealed interface Item {}

    record OfBatch(int collection, int table, TableFile file, PlacedBatch batch) implements Item {}

    record OfRun(int collection, int table, Path spillFile, SpilledRun run) implements Item {}

    /** @param bytes of a {@link StretchResult} */
    record Result(byte[] bytes) implements Item {}

    record Withdrawn() implements Item {}

    synchronized void add(Item item) {
        items.add(item);
        notifyAll();
    }

    /** Null if it has not come within {@code patience}. */
    synchronized @Nullable Item await(int place, Duration patience) {
        long until = System.nanoTime() + patience.toNanos();
        try {
            for (long left = patience.toNanos(); place >= items.size() && left > 0; left = until - System.nanoTime()) {
                wait(Math.ceilDiv(left, 1_000_000));
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        return place < items.size() ? items.get(place) : null;
    }

    synchronized Stream<Path> spillFiles() {
        return List.copyOf(items).stream()
                .flatMap(item -> item instanceof OfRun part ? Stream.of(part.spillFile()) : Stream.empty());
    }
}
