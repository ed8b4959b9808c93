package cutline.image;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A collection's record ids cut into pieces of equal width, and the set of those that are to be copied. */
final class RecordPieces {
    private final RecordRange all;
    private final long width;
    private final BitSet wanted = new BitSet();

    RecordPieces(RecordRange all, long pieces) {
        this.all = all;
        this.width = Math.ceilDiv(all.width(), Math.max(1, pieces));
    }

    void wantAll() {
        wanted.set(0, pieceOf(all.last()) + 1);
    }

    /** A record outside the collection's range was inserted after that was read, and is in the log. */
    synchronized void want(long recordId) {
        if (recordId >= all.first() && recordId <= all.last()) {
            wanted.set(pieceOf(recordId));
        }
    }

    /** The wanted pieces, with up to {@code mostPieces} neighbours joined. */
    List<RecordRange> ranges(int mostPieces) {
        List<RecordRange> ranges = new ArrayList<>();
        int start = wanted.nextSetBit(0);
        while (start >= 0) {
            int end = Math.min(wanted.nextClearBit(start), start + mostPieces);
            ranges.add(
                    new RecordRange(all.first() + start * width, Math.min(all.last(), all.first() + end * width - 1)));
            start = wanted.nextSetBit(end);
        }
        return ranges;
    }

    private int pieceOf(long recordId) {
        return Math.toIntExact((recordId - all.first()) / width);
    }
}
