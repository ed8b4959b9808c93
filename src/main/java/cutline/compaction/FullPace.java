package cutline.compaction;

import cutline.base.Budget;
import cutline.base.Failure;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Packing;
import cutline.run.RunPiece;
import cutline.run.RunPieces;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Writes part of a base on all processors, which read as a restore by files does: each stored run once, in large requests. It is for
 * a base without which no new time can be restored. See journal/base-after-an-import.md.
 */
final class FullPace {
    /** A little less than a run, so that most pieces make one. */
    private static final long MOST_PIECE_BYTES = 30 << 20;
    /** The run that it is writing, twice, and a block of each layer. */
    private static final long HEAP_FOR_A_THREAD = 48 << 20;
    /** What the log and the other duties may need. */
    private static final long HEAP_FOR_THE_REST = 224 << 20;

    /** A thread spends about as long uploading a run as making it. */
    private static final int THREADS_FOR_A_PROCESSOR = 2;

    private static final Budget BUDGET = budgetWithin(Budget.ofProcess());

    private final ObjectStore store;
    private final Images images;
    private final long pieceBytes;

    FullPace(ObjectStore store, Images images, long mostPieceBytes) {
        this.store = store;
        this.images = images;
        this.pieceBytes = Math.min(mostPieceBytes, MOST_PIECE_BYTES);
    }

    private static Budget budgetWithin(Budget all) {
        Budget forThreads = new Budget(all.memoryBytes() / 3, THREADS_FOR_A_PROCESSOR * all.processors());
        return new Budget(
                Math.max(1, (all.memoryBytes() - HEAP_FOR_THE_REST) / 3), forThreads.threads(HEAP_FOR_A_THREAD));
    }

    void write(List<KeyRange> neighbours, LayersWriter.Upload upload) {
        upload.reserveByDemand();
        try (RunPieces pieces = images.pieces(joined(neighbours), pieceBytes, BUDGET)) {
            store.each(Collections.nCopies(BUDGET.processors(), pieces), shared -> work(shared, upload));
        }
    }

    private LayersWriter.Upload work(RunPieces pieces, LayersWriter.Upload upload) {
        try {
            List<RunPiece> some = takeForOneRun(pieces);
            for (; !some.isEmpty() && !upload.hasFailed(); some = takeForOneRun(pieces)) {
                add(some, upload);
            }
        } catch (Failure unreadable) {
            upload.fail(unreadable);
        }
        return upload;
    }

    private void add(List<RunPiece> some, LayersWriter.Upload upload) {
        KeyRange range = joined(some.stream().map(RunPiece::range).toList());
        LargeDocuments.inTurnFor(
                images.runsFor(range), () -> upload.add(() -> Cursor.concat(some, images::versions), Packing.QUICK));
    }

    /** Small collections share a run. */
    private synchronized List<RunPiece> takeForOneRun(RunPieces pieces) {
        List<RunPiece> some = new ArrayList<>();
        for (long bytes = 0; bytes < pieceBytes / 2; ) {
            RunPiece piece = pieces.take();
            if (piece == null) {
                break;
            }
            some.add(piece);
            bytes += piece.rawBytes();
        }
        return some;
    }

    private static KeyRange joined(List<KeyRange> neighbours) {
        return new KeyRange(neighbours.getFirst().from(), neighbours.getLast().to());
    }
}
