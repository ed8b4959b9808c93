package cutline.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The stretches in which cluster time was not the time of day. A time of day there is refused and not mapped, as nothing
 * says which clock was right. They are kept apart from the log, from which older releases drop what they do not know.
 */
public final class WrongTimes {
    private static final int MOST_SPANS = 256;
    private static final int VERSIONS_KEPT = 4;

    private final ObjectStore store;
    private final Sequence<Stretches> versions;

    /** Oldest first. Each covers whole seconds. */
    public record Stretches(List<Span> spans) {}

    WrongTimes(ObjectStore store, String folder) {
        this.store = store;
        this.versions = new Sequence<>(store, folder, StoredForm.of(Stretches.class));
    }

    public List<Span> read() {
        return spansOf(versions.last());
    }

    /** Any holder may call it, also a stale one: what it has read is true. */
    public void add(List<Span> found) {
        while (true) {
            Optional<Sequence.Numbered<Stretches>> last = versions.last();
            List<Span> joined = join(spansOf(last), found);
            if (joined.equals(spansOf(last))) {
                return;
            }
            long next = last.map(version -> version.index() + 1).orElse(0L);
            // It is read back all the same, as it may have landed where an old version used to be.
            if (versions.create(next, new Stretches(joined)) && next >= VERSIONS_KEPT) {
                store.delete(versions.key(next - VERSIONS_KEPT));
            }
        }
    }

    /** A time of day is the end of a second, which no oplog entry has. Any other time is a cluster time. */
    public void requireMeaningful(ClusterTime time, Supplier<ArchiveView> forAdvice) {
        if (time.equals(ClusterTime.endOfSecond(time.instant()))) {
            read().stream().filter(span -> span.contains(time)).findAny().ifPresent(span -> {
                ArchiveView view = forAdvice.get();
                throw new Refused(
                        Refused.Kind.TIME,
                        ("%s has no one meaning: a server's clock was wrong, and cluster time was not the time"
                                        + " of day from %s to %s.%s%s")
                                .formatted(
                                        time.instant(),
                                        span.from().instant(),
                                        span.to().instant(),
                                        backupsInstead(time.instant(), view),
                                        clusterTimesInstead(span, view)));
            });
        }
    }

    /** Those that ended nearest to the time that was asked for, by the clock of the agent that ended them. */
    private static String backupsInstead(Instant wanted, ArchiveView view) {
        List<Span> restorable = view.window().spans();
        List<String> backups = view.ledger().backups().stream()
                .filter(backup -> Optional.ofNullable(backup.time())
                        .filter(time -> restorable.stream().anyMatch(span -> span.contains(time)))
                        .isPresent())
                .sorted(Comparator.comparing(
                        backup -> Duration.between(backup.endedAt(), wanted).abs()))
                .map(backup -> backup.id() + " (ended "
                        + Instant.ofEpochSecond(backup.endedAt().getEpochSecond()) + ")")
                .toList();
        return backups.isEmpty() ? "" : "\nGive a backup instead: " + Units.some(backups) + ".";
    }

    private static String clusterTimesInstead(Span wrong, ArchiveView view) {
        ClusterTime before = wrong.from().previous();
        List<String> choices = new ArrayList<>();
        if (view.window().contains(before)) {
            choices.add(before.instant() + ", the last sure time of day");
        }
        view.window().spans().stream()
                .filter(span ->
                        !span.to().isBefore(wrong.from()) && !span.from().isAfter(wrong.to()))
                .map(span -> "any from " + span.from().max(wrong.from()) + " to "
                        + span.to().min(wrong.to().previous()))
                .forEach(choices::add);
        return choices.isEmpty()
                ? ""
                : "\nOr give one of these times: " + String.join("; ", choices)
                        + ". 'cutline history' shows the cluster time of each of a document's versions.";
    }

    private static List<Span> join(List<Span> known, List<Span> found) {
        RangeSet<ClusterTime> times = TreeRangeSet.create();
        for (List<Span> spans : List.of(known, found)) {
            spans.forEach(
                    span -> times.add(Range.closedOpen(span.from(), span.to().next())));
        }
        List<Span> joined = new ArrayList<>(Span.allOf(times));
        while (joined.size() > MOST_SPANS) {
            // The oldest have probably expired, and refusing too much is safe.
            Span oldest = joined.removeFirst();
            joined.set(0, new Span(oldest.from(), joined.getFirst().to()));
        }
        return joined;
    }

    private static List<Span> spansOf(Optional<Sequence.Numbered<Stretches>> version) {
        return version.map(last -> last.value().spans()).orElse(List.of());
    }
}
