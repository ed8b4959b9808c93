package cutline.search;

import static java.util.Objects.requireNonNullElse;

import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.diff.Candidates;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.CollectionHistory.Generation;
import cutline.diff.DocumentWrites;
import cutline.diff.SchemaChanges;
import cutline.diff.Summaries;
import cutline.diff.Write;
import cutline.filter.FieldPath;
import cutline.mongo.FilterJudge;
import cutline.oplog.Namespaces;
import cutline.oplog.WriteSummary;
import cutline.oplog.WriteSummary.Tally;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.search.Activity.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the writes of a span. The log's summaries answer where they can. Documents are read where there are none, to judge
 * {@code bad}, and to see whether {@code field} changed.
 */
public final class ChangeSearch {
    private final ArchiveView view;
    private final RunReader reader;
    private final Question question;
    private final Optional<Scans> scans;
    private final List<Span> parts;
    private final TimeAxis axis;
    private final Map<String, Activity> activities = new ConcurrentHashMap<>();
    private final Map<String, String> leftOut = new ConcurrentHashMap<>();
    private final List<Span> unknown = new ArrayList<>();

    /**
     * @param wanted chooses namespaces, as applications name them
     * @param field counts only the updates that changed this
     * @param bad counts only the write after which each document first matched this
     */
    public record Question(
            Span span,
            Predicate<String> wanted,
            @Nullable FieldPath field,
            @Nullable Where bad) {}

    public static ChangeReport run(ArchiveView view, Question question, Scans scans) {
        return new ChangeSearch(view, question, Optional.of(scans)).run();
    }

    /**
     * Cheap enough for an agent: it reads no document and no routing table. So it lists no change of schema, and reports the times
     * that have no summaries as unknown.
     */
    public static ChangeReport summariesOf(ArchiveView view, Span span) {
        return new ChangeSearch(view, new Question(span, _ -> true, null, null), Optional.empty()).run();
    }

    private ChangeSearch(ArchiveView view, Question question, Optional<Scans> scans) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.question = question;
        this.scans = scans;
        this.parts = ClusterLog.storedParts(view, question.span());
        if (parts.isEmpty()) {
            throw new Refused("the store has no log of those times; 'cutline list' shows the times that it has");
        }
        this.axis =
                TimeAxis.of(new Span(parts.getFirst().from(), parts.getLast().to()));
    }

    private ChangeReport run() {
        unknown.addAll(Span.without(List.of(question.span()), parts));
        List<SchemaChanges.Change> schemaChanges = new ArrayList<>();
        for (Span part : parts) {
            ClusterLog log = ClusterLog.of(view, reader, part);
            noteLeftOut(log);
            count(log);
            if (scans.isPresent()) {
                schemaChanges.addAll(SchemaChanges.in(log, this::isWanted));
            }
        }
        unknown.sort(Comparator.comparing(Span::from));
        return new ChangeReport(
                new Span(parts.getFirst().from(), parts.getLast().to()),
                axis,
                activities.entrySet().stream()
                        .filter(each -> each.getValue().total().count() > 0)
                        .sorted(Comparator.comparingLong((Map.Entry<String, Activity> each) ->
                                        -each.getValue().total().count())
                                .thenComparing(Map.Entry::getKey))
                        .toList(),
                schemaChanges,
                unknown,
                new TreeMap<>(leftOut));
    }

    private void count(ClusterLog log) {
        Summaries summaries = new Summaries(log);
        Span unsummarised = new Span(log.span().from(), summaries.span().from());
        boolean hasOlderLog = unsummarised.from().isBefore(unsummarised.to());
        FieldPath field = question.field();
        if (question.bad() != null) {
            Set<String> written = ConcurrentHashMap.newKeySet();
            summaries.read(this::isWanted, own -> own.forEachRemaining(each -> written.add(each.namespace())));
            written.addAll(hasOlderLog ? touched(log.limitedTo(unsummarised)) : Set.of());
            written.forEach(name -> scan(log, name));
            return;
        }
        if (field == null) {
            sum(summaries);
        } else {
            countField(log, summaries, field);
        }
        if (hasOlderLog && scans.isEmpty()) {
            unknown.add(new Span(unsummarised.from().next(), unsummarised.to()));
        } else if (hasOlderLog) {
            ClusterLog older = log.limitedTo(unsummarised);
            touched(older).forEach(name -> scan(older, name));
        }
    }

    /** Each group counts for itself, so that its thread waits for no other. */
    private void sum(Summaries summaries) {
        summaries.read(this::isWanted, ofGroup -> {
            Map<String, Activity> own = new HashMap<>();
            ofGroup.forEachRemaining(each -> own.computeIfAbsent(each.namespace(), _ -> new Activity(axis))
                    .add(each.summary()));
            own.forEach((name, activity) -> activity(name).addAll(activity));
        });
    }

    private void noteLeftOut(ClusterLog log) {
        boolean needsDocuments = question.bad() != null || question.field() != null;
        Parallel.forEach(
                log.groups().size(),
                log.groups(),
                group -> group.collections().forEach(entry -> {
                    Name name = new Name(entry.db(), entry.name());
                    String visible = name.visible().toString();
                    if (!name.ordinary() || !question.wanted().test(visible)) {
                        return;
                    }
                    if (entry.isExcluded() && !Namespaces.isWorking(entry.namespace())) {
                        leftOut.put(visible, "was excluded from the backups");
                    } else if (needsDocuments && entry.isTimeSeries()) {
                        leftOut.putIfAbsent(visible, "is a time series, whose log has buckets and not measurements");
                    }
                }));
    }

    private boolean isWanted(String namespace) {
        return question.wanted().test(namespace) && !leftOut.containsKey(namespace);
    }

    /** The summaries show when the field may have changed. Only the documents show that it did, as the oplog also names one that stayed. */
    private void countField(ClusterLog log, Summaries summaries, FieldPath field) {
        List<String> labels = Stream.concat(
                        field.ancestors().stream(),
                        Stream.of(field.toString(), field + ".", WriteSummary.REPLACEMENT, WriteSummary.UNLISTED))
                .toList();
        Map<String, Tally> possible = new ConcurrentHashMap<>();
        summaries.read(
                this::isWanted,
                own -> own.forEachRemaining(
                        each -> possible.merge(each.namespace(), each.summary().total(labels), Tally::plus)));
        possible.forEach((name, tally) -> {
            if (tally.count() > 0) {
                scan(log.limitedTo(new Span(tally.first().previous(), tally.last())), name);
            }
        });
    }

    /** The wanted names of the collections that any log names. */
    private Set<String> touched(ClusterLog log) {
        Set<String> names = ConcurrentHashMap.newKeySet();
        Parallel.forEach(
                log.groups().size(),
                log.groups(),
                group -> group.collections()
                        .filter(entry -> Namespaces.isUserCollection(entry.db(), entry.name()))
                        .forEach(entry -> {
                            String name = Withdrawal.visible(entry.namespace());
                            if (isWanted(name) && !names.contains(name) && group.touches(entry.uuid())) {
                                names.add(name);
                            }
                        }));
        return names;
    }

    private void scan(ClusterLog log, String namespace) {
        Name name = Name.parse(namespace);
        CollectionHistory history = new CollectionHistory(log, name.db(), name.collection());
        for (Generation generation : history.generations()) {
            history.writes(generation).ifPresent(writes -> scan(writes, activity(namespace)));
        }
    }

    private void scan(DocumentWrites writes, Activity whole) {
        Where bad = question.bad();
        FieldPath field = question.field();
        FilterJudge judge = bad == null ? null : bad.judgeFor(writes.collection());
        Predicate<Version> candidates = bad != null
                ? Candidates.beginningToMatch(
                        bad.filter(),
                        FilterJudge.hasCollation(writes.collection().options()))
                : Candidates.changing(field == null ? List.of() : List.of(field));
        scans.orElseThrow().writes(writes, requireNonNullElse(bad, Where.EVERYTHING), candidates, piece -> {
            Activity activity = new Activity(axis);
            if (judge == null) {
                piece.filter(this::counts).forEachRemaining(write -> add(write, activity));
            } else {
                addFirstMatches(piece, judge, activity);
            }
            whole.addAll(activity);
        });
    }

    private void addFirstMatches(Cursor<Write> writes, FilterJudge judge, Activity activity) {
        AtomicReference<@Nullable Key> id = new AtomicReference<>();
        BitSet counted = new BitSet();
        JudgedBatch<Write> batch = new JudgedBatch<>(judge, (write, matched, matches) -> {
            if (!write.key().equals(id.getAndSet(write.key()))) {
                counted.clear();
            }
            if (matches && !matched && counts(write) && !counted.get(write.document())) {
                counted.set(write.document());
                add(write, activity);
            }
        });
        writes.forEachRemaining(write -> batch.add(write, write.before(), write.after()));
        batch.flush();
    }

    private boolean counts(Write write) {
        FieldPath field = question.field();
        byte[] before = write.before();
        byte[] after = write.after();
        return field == null || (before != null && after != null && field.differs(before, after));
    }

    private void add(Write write, Activity activity) {
        FieldPath field = question.field();
        byte[] before = write.before();
        byte[] after = write.after();
        Tally one = Tally.of(write.time());
        if (before == null || after == null) {
            activity.add(before == null ? Kind.INSERTS : Kind.DELETES, one);
        } else if (field == null) {
            activity.add(Kind.UPDATES, one);
            ChangedPaths.between(before, after, path -> activity.addField(path, one));
        } else {
            activity.add(Kind.UPDATES, one);
            activity.addField(field.toString(), one);
        }
    }

    private Activity activity(String namespace) {
        return activities.computeIfAbsent(namespace, _ -> new Activity(axis));
    }
}
