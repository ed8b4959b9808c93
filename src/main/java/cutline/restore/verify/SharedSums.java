package cutline.restore.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import cutline.base.SystemClock;
import cutline.inspect.DocumentSums;
import cutline.inspect.IdRange;
import cutline.job.ErrandKind;
import cutline.job.Errands;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Sums up large collections on both sides, with each shard's agents reading a share of the ids. */
public record SharedSums(Hosts hosts, ClusterAt past, Map<Name, CollectionAt> stored) {
    public static final ErrandKind<Question, Answer> KIND =
            new ErrandKind<>("comparison with a store", Question.class, Answer.class);

    private static final long LEAST_SHARE_BYTES = 8 << 20;

    /** Each range is read from every shard, so there are only enough to keep a share's threads busy. */
    private static final int RANGES_IN_A_SHARE = 4;

    public record Ranges(Name name, List<IdRange> ids, long bytes) {}

    public record Question(Request request, List<Ranges> collections) {}

    /** In the question's order. */
    public record Answer(List<DocumentSums> sums) {}

    /** @param byAgents how many shares the agents read */
    record Sums(Map<Name, DocumentSums> byName, int byAgents) {}

    /** @param progress is given the bytes done and their total */
    Sums of(List<Name> names, Request request, BiConsumer<Long, Long> progress) {
        Errands<Question, Answer> errands = new Errands<>(hosts.control(), hosts.sealing(), new SystemClock(), KIND);
        long total = names.stream().mapToLong(this::bytes).sum();
        int shares = errands.shares(total / LEAST_SHARE_BYTES);
        List<Question> questions = divide(names, shares).stream()
                .map(share -> new Question(request, share))
                .toList();
        Errands.Answers<Answer> answers = errands.run(questions, done -> progress.accept(done, total), this::answer);
        Map<Name, DocumentSums> sums = new HashMap<>();
        Streams.forEachPair(
                questions.stream().flatMap(question -> question.collections().stream()),
                answers.all().stream().flatMap(answer -> answer.sums().stream()),
                (ranges, sum) -> sums.merge(ranges.name(), sum, DocumentSums::plus));
        return new Sums(sums, answers.byAgents());
    }

    public Answer answer(Question question, LongConsumer advanced) {
        List<DocumentSums> sums = new ArrayList<>();
        for (Ranges ranges : question.collections()) {
            sums.add(DocumentSums.of(past, collection(ranges.name()), hosts.router(), ranges.ids()));
            advanced.accept(ranges.bytes());
        }
        return new Answer(sums);
    }

    long bytes(Name name) {
        return collection(name).parts().stream().mapToLong(past::estimateBytes).sum();
    }

    /** Under the name that the cluster has for it. */
    CollectionAt collection(Name name) {
        return Objects.requireNonNull(stored.get(name)).named(name.collection());
    }

    private Collection<List<Ranges>> divide(List<Name> names, int count) {
        ListMultimap<Integer, Ranges> shares = ArrayListMultimap.create();
        for (Name name : names) {
            for (Ranges some : divide(past, name, collection(name), bytes(name), count)) {
                shares.put(shares.size() % count, some);
            }
        }
        return Multimaps.asMap(shares).values();
    }

    /** Into at most {@code count} even shares. Each shard is cut as finely as the whole, as all may hold ids from end to end. */
    static List<Ranges> divide(ClusterAt past, Name name, CollectionAt collection, long bytes, int count) {
        int most = count * RANGES_IN_A_SHARE;
        long pieceBytes = Math.max(
                LEAST_SHARE_BYTES / RANGES_IN_A_SHARE,
                bytes / collection.parts().size() / most);
        List<IdRange> ids = DocumentSums.ranges(past, collection, pieceBytes, most);
        int shares = Math.min(count, ids.size());
        return IntStream.range(0, shares)
                .mapToObj(share -> ids.subList(share * ids.size() / shares, (share + 1) * ids.size() / shares))
                .map(some -> new Ranges(name, some, bytes / ids.size() * some.size()))
                .toList();
    }
}
