package cutline.past;

import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.LentVersions;
import cutline.run.RunReader;
import cutline.wiredtiger.EntrySum;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Sums up the documents that a fold takes from the sources of {@link Fill}s, before any later change. They are what the
 * members built. Threads may share it, and the sums count once each document has been read exactly once.
 */
public final class FillSums {
    private static final long PIECE_BYTES = 256 << 20;

    private final Map<UUID, Tally> tallies = new ConcurrentHashMap<>();

    private record Tally(LongAdder documents, LongAdder bytes, LongAdder hash) {
        void add(RawDocument document) {
            documents.increment();
            bytes.add(document.length());
            hash.add(EntrySum.ofValue(document.bytes(), document.offset(), document.length()));
        }
    }

    private record Piece(Fills.Share share, KeyRange inSource) {}

    /** Folds the sources of one restore's {@code fills} for their sums alone. */
    public static Map<UUID, DocumentSum> fold(List<Fill> fills, Archive source, int threads) {
        FillSums sums = new FillSums();
        List<Fill.Logged> logged =
                fills.stream().map(fill -> new Fill.Logged(fill, fill.time())).toList();
        Fills all = new Fills(logged, _ -> source, new RunReader(source.store()), sums);
        List<Piece> pieces = Parallel.flatMap(threads, all.in(KeyRange.ALL), share -> {
                    KeyRange whole = share.inSource(KeyRange.ALL);
                    return whole.cutAt(share.source().splitPoints(whole, PIECE_BYTES)).stream()
                            .map(range -> new Piece(share, range))
                            .toList();
                })
                .toList();
        Parallel.forEach(threads, pieces, FillSums::read);
        return sums.byCollection();
    }

    private static void read(Piece piece) {
        GroupAt source = piece.share().source();
        LargeDocuments.runInTurnIf(source.hasLargeDocuments(piece.inSource()), () -> {}, () -> {
            try (LentVersions taken = piece.share().images(source.read(piece.inSource()))) {
                while (taken.nextHead() != null) {}
            }
        });
    }

    /** Of every filled collection, also one that got no document. */
    public Map<UUID, DocumentSum> byCollection() {
        return Map.copyOf(Maps.transformValues(
                tallies,
                tally -> new DocumentSum(
                        tally.documents().sum(),
                        tally.bytes().sum(),
                        tally.hash().sum())));
    }

    Consumer<RawDocument> of(UUID collection) {
        return tallies.computeIfAbsent(collection, _ -> new Tally(new LongAdder(), new LongAdder(), new LongAdder()))
                ::add;
    }
}
