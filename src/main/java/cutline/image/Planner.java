package cutline.image;

import cutline.base.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** Works out what is left to copy, and in which order to read each collection. */
final class Planner {
    /** A collection this small is read in {@code _id} order whatever that is, as the member's cache will hold it. */
    private static final long SMALL_BYTES = 8 << 20;

    private static final int MOST_PARTS_PER_TASK = 256;
    private static final int LEAST_PART_BYTES = 8 << 20;
    private static final int MOST_PART_BYTES = 256 << 20;
    private static final int PARTS_PER_WORKER = 4;
    private final CopyContext copying;
    private final Queue<Supplier<List<CopyPart>>> later = new ConcurrentLinkedQueue<>();

    Planner(CopyContext copying) {
        this.copying = copying;
    }

    /** Each task is for one worker. Small collections that are neighbours in {@code sources} share one, and its runs. */
    List<List<CopyPart>> plan(List<CollectionToCopy> sources) {
        List<Sized> sized = Parallel.map(CopyShape.USUAL_WORKERS, sources, source -> {
            copying.heldLease.progressed();
            return new Sized(source, copying.scanner.retries().get(() -> Size.of(copying.server(), source)));
        });
        copying.expect(sized.stream().mapToLong(each -> each.size().bytes()).sum());
        List<List<CopyPart>> large = new ArrayList<>();
        List<List<CopyPart>> small = new ArrayList<>();
        long room = 0;
        for (List<CopyPart> parts :
                Parallel.map(CopyShape.USUAL_WORKERS, sized, each -> partsOf(each.source(), each.size()))) {
            for (CopyPart part : parts) {
                if (part instanceof CopyPart.ByRecord || part.size().bytes() > SMALL_BYTES) {
                    large.add(List.of(part));
                    room = 0;
                    continue;
                }
                if (room <= 0 || small.getLast().size() == MOST_PARTS_PER_TASK) {
                    small.add(new ArrayList<>());
                    room = SMALL_BYTES;
                }
                small.getLast().add(part);
                room -= part.size().bytes();
            }
        }
        small.addAll(large);
        return small;
    }

    /** What could not be planned until the tasks of {@link #plan} were committed. */
    List<List<CopyPart>> planRest() {
        return later.stream()
                .flatMap(parts -> parts.get().stream())
                .map(List::of)
                .toList();
    }

    private List<CopyPart> partsOf(CollectionToCopy source, Size size) {
        List<RemainingIdRange> planned = copying.committed.rangesOf(source.uuid());
        if (!planned.isEmpty()) {
            return byId(source, size, planned);
        }
        if (source.capped() && !source.clustered()) {
            return List.of(new CopyPart.Capped(source, size));
        }
        if (size.bytes() <= SMALL_BYTES) {
            return byId(source, size, List.of(RemainingIdRange.whole(source.uuid())));
        }
        boolean begun = !copying.committed.runsOf(source.uuid()).isEmpty();
        IdOrder order = new IdOrder(copying.scanner, source, size, partBytes(size));
        if (source.clustered() || (!begun && order.followsStorage())) {
            List<RemainingIdRange> ranges = order.ranges();
            copying.commit(List.of(), ranges);
            return byId(source, size, ranges);
        }
        StorageOrderPlan plan = new StorageOrderPlan(copying, source, size, order.quantiles(), partBytes(size));
        return begun ? resume(plan) : plan.everything();
    }

    /** One at a time, for the sake of memory. */
    private synchronized List<CopyPart> resume(StorageOrderPlan plan) {
        return plan.missing(later::add);
    }

    private static List<CopyPart> byId(CollectionToCopy source, Size size, List<RemainingIdRange> ranges) {
        return ranges.stream()
                .filter(range -> !range.copied())
                .<CopyPart>map(range -> new CopyPart.ById(source, size, range))
                .toList();
    }

    private int partBytes(Size size) {
        return Math.clamp(
                size.bytes() / (copying.shape().sharers() * (long) PARTS_PER_WORKER),
                LEAST_PART_BYTES,
                MOST_PART_BYTES);
    }

    private record Sized(CollectionToCopy source, Size size) {}
}
