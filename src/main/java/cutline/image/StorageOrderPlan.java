package cutline.image;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Cuts a collection that is read in storage order, or what a predecessor left of it, into ranges of record ids. */
final class StorageOrderPlan {
    /** What a successor copies for the sake of one missing document. */
    private static final int PIECE_BYTES = 128 << 10;

    private static final int LEAST_COMPARED_BYTES = 16 << 20;
    private static final int MOST_COMPARED_RANGES = 192;

    /**
     * Listing every id costs the member as much as a copy does. But where ids are in no order, a 32nd of them lead to nearly all
     * the pieces that are missing. Those are copied first, and then all ids are compared.
     */
    private static final int RANGES_FOR_EACH_SAMPLED = 32;

    private static final int DOCUMENTS_IN_A_SAMPLED_PIECE = 8 * RANGES_FOR_EACH_SAMPLED;

    private final CopyContext copying;
    private final CollectionToCopy source;
    private final Size size;
    private final IdQuantiles ids;
    private final long partBytes;
    private final Optional<RecordRange> all;

    StorageOrderPlan(CopyContext copying, CollectionToCopy source, Size size, IdQuantiles ids, long partBytes) {
        this.copying = copying;
        this.source = source;
        this.size = size;
        this.ids = ids;
        this.partBytes = partBytes;
        this.all = RecordRange.of(copying.scanner, source);
    }

    List<CopyPart> everything() {
        return lastParts(wanted(PIECE_BYTES, (_, pieces) -> pieces.wantAll()));
    }

    /** What to copy first. If that may not be all, {@code later} is given a plan to make once it is committed. */
    List<CopyPart> missing(Consumer<Supplier<List<CopyPart>>> later) {
        UncopiedRecords missing = new UncopiedRecords(copying, source);
        if (source.collated()) {
            return lastParts(wanted(PIECE_BYTES, (records, pieces) -> missing.inStorage(records, pieces::want)));
        }
        long rangeBytes = Math.max(LEAST_COMPARED_BYTES, size.bytes() / MOST_COMPARED_RANGES);
        List<RemainingIdRange> ranges = new IdOrder(copying.scanner, source, size, rangeBytes).ranges();
        Supplier<List<CopyPart>> rest =
                () -> lastParts(wanted(PIECE_BYTES, (_, pieces) -> missing.inRanges(ranges, pieces::want)));
        if (ranges.size() < RANGES_FOR_EACH_SAMPLED) {
            return rest.get();
        }
        later.accept(rest);
        // Where ids do ascend, the last range is the surest to be missing.
        List<RemainingIdRange> sample =
                Lists.transform(Lists.partition(ranges, RANGES_FOR_EACH_SAMPLED), List::getLast);
        long pieceBytes = Math.max(PIECE_BYTES, DOCUMENTS_IN_A_SAMPLED_PIECE * size.documentBytes());
        return parts(wanted(pieceBytes, (_, pieces) -> missing.inRanges(sample, pieces::want)), () -> {});
    }

    private List<RecordRange> wanted(long pieceBytes, BiConsumer<RecordRange, RecordPieces> mark) {
        if (all.isEmpty()) {
            return List.of();
        }
        RecordPieces pieces = new RecordPieces(all.get(), size.bytes() / pieceBytes);
        mark.accept(all.get(), pieces);
        return pieces.ranges((int) Math.ceilDiv(partBytes, pieceBytes));
    }

    /** The collection is copied once all of {@code ranges} are. */
    private List<CopyPart> lastParts(List<RecordRange> ranges) {
        if (ranges.isEmpty()) {
            end();
        }
        AtomicInteger unfinished = new AtomicInteger(ranges.size());
        return parts(ranges, () -> {
            if (unfinished.decrementAndGet() == 0) {
                end();
            }
        });
    }

    private void end() {
        copying.requireSameRecordIds();
        copying.commit(List.of(), List.of(RemainingIdRange.allCopied(source.uuid())));
    }

    private List<CopyPart> parts(List<RecordRange> ranges, Runnable afterEach) {
        return ranges.stream()
                .<CopyPart>map(range -> new CopyPart.ByRecord(source, size, ids, range, afterEach))
                .toList();
    }
}
