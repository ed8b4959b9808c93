package cutline.image;

import cutline.base.Parallel;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** Works out what is left to copy, and in which order to read each collection. */
final class Planner {
    /** A collection this small is read in {@code _id} order whatever that is, as the member's cache will hold it. */
    private static final long SMALL_BYTES = 8 << 20;

    private static final int MOST_PARTS_PER_TASK = 256;
    private static final int LEAST_PART_BYTES = 8 << 20;
    private static final int MOST_PART_BYTES = 256 << 20;
    private static final int PARTS_PER_WORKER = 4;
    /** What a successor copies for the sake of one missing document. */
    private static final int PIECE_BYTES = 128 << 10;

    private final CopyContext copying;

    Planner(CopyContext copying) {
        this.copying = copying;
    }

    /** Each task is for one worker. Small collections that are neighbours in {@code sources} share one, and its runs. */
    List<List<CopyPart>> plan(List<CollectionToCopy> sources) {
        List<Sized> sized = Parallel.map(CopyRateLimit.MOST_WORKERS, sources, source -> {
            copying.heldLease.progressed();
            return new Sized(source, copying.scanner.retries().get(() -> Size.of(copying.server(), source)));
        });
        copying.expect(sized.stream().mapToLong(each -> each.size().bytes()).sum());
        List<List<CopyPart>> large = new ArrayList<>();
        List<List<CopyPart>> small = new ArrayList<>();
        long room = 0;
        for (List<CopyPart> parts :
                Parallel.map(CopyRateLimit.MOST_WORKERS, sized, each -> partsOf(each.source(), each.size()))) {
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
        List<RunRef> copied = copying.committed.runsOf(source.uuid());
        if (copied.isEmpty() || source.clustered()) {
            IdOrder order = new IdOrder(copying.scanner, source, size, partBytes(size));
            if (source.clustered() || order.followsStorage()) {
                List<RemainingIdRange> ranges = order.ranges();
                copying.commit(List.of(), ranges);
                return byId(source, size, ranges);
            }
        }
        return byRecord(source, size, copied);
    }

    private static List<CopyPart> byId(CollectionToCopy source, Size size, List<RemainingIdRange> ranges) {
        return ranges.stream()
                .filter(range -> !range.copied())
                .<CopyPart>map(range -> new CopyPart.ById(source, size, range))
                .toList();
    }

    private List<CopyPart> byRecord(CollectionToCopy source, Size size, List<RunRef> copied) {
        Optional<RecordRange> all = RecordRange.of(copying.scanner, source);
        List<RecordRange> ranges =
                all.map(range -> uncopied(source, size, range, copied)).orElse(List.of());
        if (ranges.isEmpty()) {
            copying.requireSameRecordIds();
            copying.commit(List.of(), List.of(RemainingIdRange.allCopied(source.uuid())));
        }
        AtomicInteger unfinished = new AtomicInteger(ranges.size());
        return ranges.stream()
                .<CopyPart>map(range -> new CopyPart.ByRecord(source, size, range, unfinished))
                .toList();
    }

    private List<RecordRange> uncopied(CollectionToCopy source, Size size, RecordRange all, List<RunRef> copied) {
        RecordPieces pieces = new RecordPieces(all, size.bytes() / PIECE_BYTES);
        if (copied.isEmpty()) {
            pieces.wantAll();
        } else {
            markMissing(source, all, copied, pieces);
        }
        return pieces.ranges(partBytes(size) / PIECE_BYTES);
    }

    /** One at a time, for the sake of memory. */
    private synchronized void markMissing(
            CollectionToCopy source, RecordRange all, List<RunRef> copied, RecordPieces pieces) {
        copying.heldLease.note("finding what is left of " + source.db() + "." + source.name());
        new UncopiedRecords(copying, source).forEach(copied, all, pieces::want);
    }

    private static int partBytes(Size size) {
        return Math.clamp(
                size.bytes() / (CopyRateLimit.MOST_WORKERS * PARTS_PER_WORKER), LEAST_PART_BYTES, MOST_PART_BYTES);
    }

    private record Sized(CollectionToCopy source, Size size) {}
}
