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

    private final Copying copying;

    Planner(Copying copying) {
        this.copying = copying;
    }

    /** Each task is for one worker. Small collections that are neighbours in {@code sources} share one, and its runs. */
    List<List<Part>> plan(List<Source> sources) {
        List<Sized> sized = Parallel.map(Pace.MOST_WORKERS, sources, source -> {
            copying.hold.progressed();
            return new Sized(source, copying.scanner.retries().get(() -> Size.of(copying.server(), source)));
        });
        copying.expect(sized.stream().mapToLong(each -> each.size().bytes()).sum());
        List<List<Part>> large = new ArrayList<>();
        List<List<Part>> small = new ArrayList<>();
        long room = 0;
        for (List<Part> parts : Parallel.map(Pace.MOST_WORKERS, sized, each -> partsOf(each.source(), each.size()))) {
            for (Part part : parts) {
                if (part instanceof Part.ByRecord || part.size().bytes() > SMALL_BYTES) {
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

    private List<Part> partsOf(Source source, Size size) {
        List<IdRange> planned = copying.committed.rangesOf(source.uuid());
        if (!planned.isEmpty()) {
            return byId(source, size, planned);
        }
        if (source.capped() && !source.clustered()) {
            return List.of(new Part.Capped(source, size));
        }
        if (size.bytes() <= SMALL_BYTES) {
            return byId(source, size, List.of(IdRange.whole(source.uuid())));
        }
        List<RunRef> copied = copying.committed.runsOf(source.uuid());
        if (copied.isEmpty() || source.clustered()) {
            IdOrder order = new IdOrder(copying.scanner, source, size, partBytes(size));
            if (source.clustered() || order.followsStorage()) {
                List<IdRange> ranges = order.ranges();
                copying.commit(List.of(), ranges);
                return byId(source, size, ranges);
            }
        }
        return byRecord(source, size, copied);
    }

    private static List<Part> byId(Source source, Size size, List<IdRange> ranges) {
        return ranges.stream()
                .filter(range -> !range.copied())
                .<Part>map(range -> new Part.ById(source, size, range))
                .toList();
    }

    private List<Part> byRecord(Source source, Size size, List<RunRef> copied) {
        Optional<RecordRange> all = RecordRange.of(copying.scanner, source);
        List<RecordRange> ranges =
                all.map(range -> uncopied(source, size, range, copied)).orElse(List.of());
        if (ranges.isEmpty()) {
            copying.requireSameRecordIds();
            copying.commit(List.of(), List.of(IdRange.allCopied(source.uuid())));
        }
        AtomicInteger unfinished = new AtomicInteger(ranges.size());
        return ranges.stream()
                .<Part>map(range -> new Part.ByRecord(source, size, range, unfinished))
                .toList();
    }

    private List<RecordRange> uncopied(Source source, Size size, RecordRange all, List<RunRef> copied) {
        RecordPieces pieces = new RecordPieces(all, size.bytes() / PIECE_BYTES);
        if (copied.isEmpty()) {
            pieces.wantAll();
        } else {
            markMissing(source, all, copied, pieces);
        }
        return pieces.ranges(partBytes(size) / PIECE_BYTES);
    }

    /** One at a time, for the sake of memory. */
    private synchronized void markMissing(Source source, RecordRange all, List<RunRef> copied, RecordPieces pieces) {
        copying.hold.note("finding what is left of " + source.db() + "." + source.name());
        new Missing(copying, source).forEach(copied, all, pieces::want);
    }

    private static int partBytes(Size size) {
        return Math.clamp(size.bytes() / (Pace.MOST_WORKERS * PARTS_PER_WORKER), LEAST_PART_BYTES, MOST_PART_BYTES);
    }

    private record Sized(Source source, Size size) {}
}
