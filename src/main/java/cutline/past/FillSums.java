package cutline.past;

import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.fold.FoldedDocuments;
import cutline.run.Cutting;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.LentVersions;
import cutline.run.RunPiece;
import cutline.run.RunPieces;
import cutline.run.RunReader;
import cutline.wiredtiger.EntrySum;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sums up the documents that a fold takes from the sources of {@link Fill}s, before any later change. They are what the
 * members built. Threads may share it, and the sums count once each document has been read exactly once.
 */
public final class FillSums {
    /** Of the heap, for reading ahead. With much less, requests would be small and many. */
    private static final int HEAP_SHARE = 4;

    private final Map<UUID, Tally> tallies = new ConcurrentHashMap<>();

    private record Tally(LongAdder documents, LongAdder bytes, LongAdder hash) {
        void add(RawDocument document) {
            documents.increment();
            bytes.add(document.length());
            hash.add(EntrySum.ofValue(document.bytes(), document.offset(), document.length()));
        }
    }

    /** Folds the sources of one restore's {@code fills} for their sums alone. */
    public static Map<UUID, DocumentSum> fold(List<Fill> fills, Archive source, int threads) {
        FillSums sums = new FillSums();
        List<Fill.Logged> logged =
                fills.stream().map(fill -> new Fill.Logged(fill, fill.time())).toList();
        Fills all = new Fills(logged, _ -> source, new RunReader(source.store()), sums);
        Budget budget = new Budget(Budget.shareOfProcess(HEAP_SHARE), threads);
        Parallel.flatMap(
                        threads,
                        all.in(KeyRange.ALL),
                        share -> readUnlessLarge(share) ? List.<Fills.Share>of() : List.of(share))
                .forEach(large -> readInPieces(large, budget));
        return sums.byCollection();
    }

    private static boolean readUnlessLarge(Fills.Share share) {
        KeyRange whole = share.inSource(KeyRange.ALL);
        boolean isSmall = share.source().estimateBytes(whole) <= RunReader.PIECE_BYTES;
        if (isSmall) {
            read(share, whole, () -> share.source().read(whole));
        }
        return isSmall;
    }

    /** As a build does: each stored run once, in large requests. */
    private static void readInPieces(Fills.Share share, Budget budget) {
        GroupAt source = share.source();
        List<KeyRange> whole = List.of(share.inSource(KeyRange.ALL));
        try (RunPieces pieces = source.pieces(whole, Cutting.every(RunReader.PIECE_BYTES), budget)) {
            Parallel.forEach(budget.processors(), Collections.nCopies(budget.processors(), pieces), shared -> {
                for (RunPiece piece = shared.take(); piece != null; piece = shared.take()) {
                    RunPiece taken = piece;
                    read(share, taken.range(), () -> source.read(taken));
                }
            });
        }
    }

    private static void read(Fills.Share share, KeyRange inSource, Supplier<FoldedDocuments> documents) {
        LargeDocuments.runInTurnIf(share.source().hasLargeDocuments(inSource), () -> {}, () -> {
            try (LentVersions taken = share.images(documents.get())) {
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
