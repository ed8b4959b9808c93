package cutline.undo;

import com.google.common.util.concurrent.AtomicLongMap;
import cutline.base.Parallel;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Fate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * What an undo would do if nothing had been written since the newest stored time. It cannot foresee what a validator or
 * a unique index will refuse.
 *
 * @param changedTwice documents in which the span changed one field more than once
 * @param samples the first few of each fate
 * @param splitSamples the first few split transactions
 */
public record UndoPlan(
        UndoCounts counts,
        long changedTwice,
        List<DocumentPlan> samples,
        long splits,
        boolean splitsKnown,
        List<SplitTransaction> splitSamples) {
    private static final int THREADS = 4;
    private static final int SAMPLES = 3;

    /** @param progress is given the bytes done and their total, from any thread */
    static UndoPlan of(DamageSurvey survey, DueDocuments due, BiConsumer<Long, Long> progress) {
        List<KeyRange> ranges = survey.divide(survey.hasLargeDocuments() ? 1 : THREADS);
        long total = ranges.stream().mapToLong(survey::bytes).sum();
        AtomicLong done = new AtomicLong();
        try (SplitFinder splits = survey.splitFinder()) {
            Tally tally = new Tally(splits, due);
            Parallel.forEach(THREADS, ranges, range -> {
                try (Cursor<Found> found =
                        survey.read(range, bytes -> progress.accept(done.addAndGet(bytes), total), Waiting.PLAINLY)) {
                    found.forEachRemaining(tally::add);
                }
            });
            return tally.toPlan(survey.knowsTransactions());
        }
    }

    private static final class Tally {
        private final SplitFinder splits;
        private final DueDocuments due;
        private final AtomicLongMap<Fate> fates = AtomicLongMap.create();
        private final AtomicLong changedTwice = new AtomicLong();
        private final List<DocumentPlan> samples = new ArrayList<>();

        Tally(SplitFinder splits, DueDocuments due) {
            this.splits = splits;
            this.due = due;
        }

        void add(Found found) {
            DocumentPlan merged =
                    found.document().decide(found.document().reversal().latest());
            DocumentPlan plan = due.canBeAny()
                    ? DocumentPlan.withoutExpired(List.of(merged), due).getFirst()
                    : merged;
            splits.add(plan.result());
            if (plan.needsWrite() && found.changedAFieldTwice()) {
                changedTwice.incrementAndGet();
            }
            Fate fate = plan.fate();
            if (fates.incrementAndGet(fate) <= SAMPLES && (fate.isUndone() || fate.isConflict())) {
                synchronized (samples) {
                    samples.add(plan);
                }
            }
        }

        UndoPlan toPlan(boolean splitsKnown) {
            AtomicLong count = new AtomicLong();
            List<SplitTransaction> first = new ArrayList<>();
            splits.visit(split -> {
                if (count.incrementAndGet() <= SAMPLES) {
                    first.add(split);
                }
            });
            samples.sort(Comparator.comparing(DocumentPlan::fate)
                    .thenComparing(plan -> plan.document().key()));
            return new UndoPlan(UndoCounts.of(fates), changedTwice.get(), samples, count.get(), splitsKnown, first);
        }
    }
}
