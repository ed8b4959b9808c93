package cutline.undo;

import com.google.common.util.concurrent.AtomicLongMap;
import cutline.base.Parallel;
import cutline.past.CollectionAt;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Cursor;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Fate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What an undo would do if nothing had been written since the newest stored time. It cannot foresee what a validator or
 * a unique index will refuse.
 *
 * @param changedTwice documents in which the span changed one field more than once
 * @param samples the first few of each fate
 * @param splitSamples the first few split transactions
 * @param collections their names, by the UUID in their documents' keys
 * @param toWrite how many documents it would change in each
 */
public record UndoPlan(
        UndoCounts counts,
        long changedTwice,
        List<DocumentPlan> samples,
        long splits,
        boolean splitsKnown,
        List<SplitTransaction> splitSamples,
        Map<UUID, String> collections,
        Map<UUID, Long> toWrite) {
    private static final int THREADS = 4;
    private static final int SAMPLES = 3;

    /**
     * @param due says which of a collection's documents have expired
     * @param progress is given the bytes done and their total, from any thread
     */
    static UndoPlan of(Surveys surveys, Function<CollectionAt, DueDocuments> due, BiConsumer<Long, Long> progress) {
        AtomicLong done = new AtomicLong();
        try (SplitFinder splits = surveys.splitFinder()) {
            Tally tally = new Tally(splits);
            surveys.forEach(survey -> {
                DueDocuments expired = due.apply(survey.collection());
                Parallel.forEach(THREADS, survey.divide(survey.hasLargeDocuments() ? 1 : THREADS), range -> {
                    try (Cursor<Found> found = survey.read(
                            range, bytes -> progress.accept(done.addAndGet(bytes), surveys.bytes()), Waiting.PLAINLY)) {
                        found.forEachRemaining(each -> tally.add(each, expired));
                    }
                });
            });
            return tally.toPlan(surveys);
        }
    }

    private static final class Tally {
        private final SplitFinder splits;
        private final AtomicLongMap<UUID> toWrite = AtomicLongMap.create();
        private final AtomicLongMap<Fate> fates = AtomicLongMap.create();
        private final AtomicLong changedTwice = new AtomicLong();
        private final List<DocumentPlan> samples = new ArrayList<>();

        Tally(SplitFinder splits) {
            this.splits = splits;
        }

        void add(Found found, DueDocuments due) {
            DocumentPlan merged =
                    found.document().decide(found.document().reversal().latest());
            DocumentPlan plan = due.canBeAny()
                    ? DocumentPlan.withoutExpired(List.of(merged), due).getFirst()
                    : merged;
            splits.add(plan.result());
            if (plan.needsWrite() && found.changedAFieldTwice()) {
                changedTwice.incrementAndGet();
            }
            if (plan.needsWrite()) {
                toWrite.incrementAndGet(plan.document().key().collection());
            }
            Fate fate = plan.fate();
            if (fates.incrementAndGet(fate) <= SAMPLES && (fate.isUndone() || fate.isConflict())) {
                synchronized (samples) {
                    samples.add(plan);
                }
            }
        }

        UndoPlan toPlan(Surveys surveys) {
            AtomicLong count = new AtomicLong();
            List<SplitTransaction> first = new ArrayList<>();
            splits.visit(split -> {
                if (count.incrementAndGet() <= SAMPLES) {
                    first.add(split);
                }
            });
            samples.sort(Comparator.comparing(DocumentPlan::fate)
                    .thenComparing(plan -> plan.document().key()));
            return new UndoPlan(
                    UndoCounts.of(fates),
                    changedTwice.get(),
                    samples,
                    count.get(),
                    surveys.knowsTransactions(),
                    first,
                    surveys.collections(),
                    toWrite.asMap());
        }
    }
}
