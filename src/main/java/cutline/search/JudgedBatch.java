package cutline.search;

import cutline.mongo.FilterJudge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has pairs of documents judged many at a time, as that can take a request. Verdicts come in order. For one thread. */
final class JudgedBatch<T> {
    private static final int BYTES = 2 << 20;
    private static final int OVERHEAD_BYTES = 100;

    private final FilterJudge judge;
    private final Verdict<T> verdict;
    private final List<Pair<T>> pairs = new ArrayList<>();
    private final List<byte[]> documents = new ArrayList<>();
    private long bytes;

    /** A document that is absent does not match. */
    interface Verdict<T> {
        void accept(T item, boolean firstMatches, boolean secondMatches);
    }

    /** The places of its documents, or -1. */
    private record Pair<T>(T item, int first, int second) {}

    JudgedBatch(FilterJudge judge, Verdict<T> verdict) {
        this.judge = judge;
        this.verdict = verdict;
    }

    void add(T item, byte @Nullable [] first, byte @Nullable [] second) {
        pairs.add(new Pair<>(item, place(first), place(second)));
        if (bytes > BYTES) {
            flush();
        }
    }

    void flush() {
        BitSet matching = judge.matching(documents);
        for (Pair<T> pair : pairs) {
            verdict.accept(
                    pair.item(),
                    pair.first() >= 0 && matching.get(pair.first()),
                    pair.second() >= 0 && matching.get(pair.second()));
        }
        pairs.clear();
        documents.clear();
        bytes = 0;
    }

    private int place(byte @Nullable [] document) {
        if (document == null) {
            return -1;
        }
        documents.add(document);
        bytes += document.length + OVERHEAD_BYTES;
        return documents.size() - 1;
    }
}
