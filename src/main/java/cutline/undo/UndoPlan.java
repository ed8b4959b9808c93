package cutline.undo;

import com.google.common.collect.Lists;
import cutline.base.SystemClock;
import cutline.job.Errands;
import cutline.mongo.Cluster;
import cutline.undo.PlanShare.Sample;
import cutline.undo.write.Fate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * What an undo would do if nothing had been written since the newest stored time. It cannot foresee what a validator or
 * a unique index will refuse.
 *
 * @param changedTwice documents in which the span changed one field more than once
 * @param samples the first few of each fate
 * @param splitSamples the first few split transactions
 * @param toWrite how many documents it would change in each collection
 * @param byAgents how many of its shares the agents made
 */
public record UndoPlan(
        UndoCounts counts,
        long changedTwice,
        List<Sample> samples,
        long splits,
        boolean splitsKnown,
        List<SplitTransaction> splitSamples,
        Map<String, Long> toWrite,
        int byAgents) {
    private static final int THREADS = 4;

    /** Of log. Less is read before an agent would have begun. */
    private static final long LEAST_SHARE_BYTES = 4 << 20;

    /** @param progress is given the bytes done and their total, from any thread */
    public static UndoPlan of(Cluster cluster, Surveys surveys, BiConsumer<Long, Long> progress) {
        Errands<PlanShare.Question, PlanShare> errands =
                new Errands<>(cluster.control(), cluster.sealing(), new SystemClock(), PlanShare.KIND);
        Errands.Answers<PlanShare> answers = errands.run(
                surveys.questions(errands.shares(surveys.bytes() / LEAST_SHARE_BYTES)),
                done -> progress.accept(done, surveys.bytes()),
                (question, advanced) -> PlanShare.of(cluster, surveys, question.ranges(), THREADS, advanced));
        List<PlanShare> shares = answers.all();
        SplitShare splits = SplitShare.sum(Lists.transform(shares, PlanShare::splits));
        Map<String, Long> toWrite = new TreeMap<>();
        shares.forEach(share ->
                share.toWrite().forEach(each -> toWrite.merge(each.collection(), each.documents(), Long::sum)));
        return new UndoPlan(
                shares.stream().map(PlanShare::counts).reduce(UndoCounts.NONE, UndoCounts::plus),
                shares.stream().mapToLong(PlanShare::changedTwice).sum(),
                Stream.of(Fate.values())
                        .flatMap(fate -> firstSamples(shares, fate))
                        .toList(),
                splits.settled(),
                splits.cutAt() == null && surveys.knowsTransactions(),
                splits.first(),
                toWrite,
                answers.byAgents());
    }

    private static Stream<Sample> firstSamples(List<PlanShare> shares, Fate fate) {
        return shares.stream()
                .flatMap(share -> share.samples().stream())
                .filter(sample -> sample.fate() == fate)
                .sorted(Comparator.comparing(Sample::key))
                .limit(PlanShare.SAMPLES);
    }
}
