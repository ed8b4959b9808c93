package cutline.undo;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.AtomicLongMap;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.inspect.FieldChange;
import cutline.inspect.TypedId;
import cutline.job.AgentContext;
import cutline.job.ErrandKind;
import cutline.mongo.Cluster;
import cutline.mongo.Endpoint;
import cutline.restore.ttl.DueDocuments;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.undo.DamageSurvey.Found;
import cutline.undo.write.Conflict;
import cutline.undo.write.DamagedDocument;
import cutline.undo.write.DocumentPlan;
import cutline.undo.write.Fate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * An {@link UndoPlan}'s findings in some ranges of ids. A document can change shards, so the shares are by id, as the workers' are.
 *
 * @param toWrite how many documents it would change, by collection
 */
public record PlanShare(
        UndoCounts counts, long changedTwice, List<Sample> samples, List<Writes> toWrite, SplitShare splits) {
    public static final ErrandKind<Question, PlanShare> KIND =
            new ErrandKind<>("plan of an undo", Question.class, PlanShare.class);

    static final int SAMPLES = 3;

    /** An agent has its own jobs to find memory for. */
    private static final int AGENT_THREADS = 2;

    private static final int VALUE_WIDTH = 60;
    private static final int CHANGE_WIDTH = 100;

    /** @param collections the UUID of each one's keys, in the request's order */
    public record Question(UndoRequest request, ClusterTime horizon, List<UUID> collections, List<KeyRange> ranges) {}

    public record Writes(String collection, long documents) {}

    /** One document, with its id and its change cut short for the screen. */
    public record Sample(Key key, String collection, Fate fate, String id, String change) {}

    public static PlanShare byAgent(AgentContext agent, Question question, LongConsumer advanced) {
        UndoRequest request = question.request();
        Archive archive = agent.archive(agent.control().requireSettings().store());
        ArchiveView view = UndoContext.remembering(archive).view().about(request.namespaces());
        Map<UUID, String> names = new HashMap<>();
        Streams.forEachPair(question.collections().stream(), request.namespaces().stream(), names::put);
        Surveys surveys = new Surveys(
                request, SurveyBasis.of(request, view, question.horizon(), agent.cluster()), names, _ -> {});
        return of(agent.cluster(), surveys, question.ranges(), AGENT_THREADS, advanced);
    }

    static PlanShare of(Cluster cluster, Surveys surveys, List<KeyRange> ranges, int threads, LongConsumer advanced) {
        Endpoint server = new Endpoint(cluster.config(), () -> {});
        Map<UUID, KeyRange> own = Maps.uniqueIndex(ranges, range -> range.from().collection());
        try (SplitFinder splits = surveys.splitFinder(own)) {
            Tally tally = new Tally(splits, surveys.collections());
            surveys.forEach(own::containsKey, survey -> {
                DueDocuments expired = new DueDocuments(
                        server,
                        survey.collection().options(),
                        survey.collection().indexes());
                KeyRange range = Objects.requireNonNull(own.get(survey.keyedAs()));
                Parallel.forEach(threads, survey.divide(range, survey.hasLargeDocuments() ? 1 : threads), part -> {
                    try (Cursor<Found> found = survey.read(part, advanced, Waiting.PLAINLY)) {
                        SilentTwins twins = survey.silentTwins(each -> tally.add(each, expired));
                        found.forEachRemaining(twins::add);
                        twins.flush();
                    }
                });
            });
            return tally.toShare();
        }
    }

    private static String change(DocumentPlan plan) {
        Conflict conflict = plan.conflict();
        if (conflict != null) {
            return conflict.describe();
        }
        byte[] live = plan.live();
        byte[] wanted = plan.wanted();
        if (live == null || wanted == null) {
            return wanted == null ? "remove" : "reinsert";
        }
        String changes = FieldChange.between(
                        RawDocument.of(live).decode(), RawDocument.of(wanted).decode())
                .stream()
                .map(change -> change.path() + ": " + show(change.before()) + " -> " + show(change.after()))
                .collect(Collectors.joining(", "));
        return changes.isEmpty() ? "put its fields back in order" : Ascii.truncate(changes, CHANGE_WIDTH, "...");
    }

    private static String show(@Nullable BsonValue value) {
        return value == null ? "(none)" : Ascii.truncate(TypedId.show(value), VALUE_WIDTH, "...");
    }

    private static final class Tally {
        private final SplitFinder splits;
        private final Map<UUID, String> names;
        private final AtomicLongMap<String> toWrite = AtomicLongMap.create();
        private final AtomicLongMap<Fate> fates = AtomicLongMap.create();
        private final AtomicLong changedTwice = new AtomicLong();
        private final List<Sample> samples = new CopyOnWriteArrayList<>();

        Tally(SplitFinder splits, Map<UUID, String> names) {
            this.splits = splits;
            this.names = names;
        }

        void add(Found found, DueDocuments due) {
            DamagedDocument document = found.document();
            DocumentPlan merged = document.likelyPlan();
            DocumentPlan plan = due.canBeAny()
                    ? DocumentPlan.withoutExpired(List.of(merged), due).getFirst()
                    : merged;
            String collection = Objects.requireNonNull(names.get(document.key().collection()));
            splits.add(plan.result());
            if (plan.needsWrite() && found.changedAFieldTwice()) {
                changedTwice.incrementAndGet();
            }
            if (plan.needsWrite()) {
                toWrite.incrementAndGet(collection);
            }
            Fate fate = plan.fate();
            if (fates.incrementAndGet(fate) <= SAMPLES && (fate.isUndone() || fate.isConflict())) {
                samples.add(new Sample(
                        document.key().floor(),
                        collection,
                        fate,
                        show(RawDocument.of(document.id()).decode().get("_id")),
                        change(plan)));
            }
        }

        PlanShare toShare() {
            List<Writes> writes = toWrite.asMap().entrySet().stream()
                    .map(each -> new Writes(each.getKey(), each.getValue()))
                    .toList();
            return new PlanShare(
                    UndoCounts.of(fates), changedTwice.get(), samples, writes, SplitShare.of(splits::visitTouched));
        }
    }
}
