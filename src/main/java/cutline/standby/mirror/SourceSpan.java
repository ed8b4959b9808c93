package cutline.standby.mirror;

import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.RunSet;
import cutline.archive.Seam;
import cutline.base.ClusterTime;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One source shard's log after {@code from} and up to {@code through}, and its state at any time. Threads may share it. */
final class SourceSpan {
    private final GroupView view;
    private final RunReader reader;
    private final ClusterTime from;
    private final ClusterTime through;
    private final RunSet runs;
    private final @Nullable Seam uncrossed;
    private final Map<ClusterTime, GroupAt> states = new ConcurrentHashMap<>();

    /** Throws an obstacle unless the store has all of it. Past {@code uncrossed}, states are those of the line before it. */
    SourceSpan(GroupView view, RunReader reader, ClusterTime from, ClusterTime through, @Nullable Seam uncrossed) {
        new LogBetween(view, from, through).requireWhole();
        this.view = view;
        this.reader = reader;
        this.from = from;
        this.through = through;
        this.uncrossed = uncrossed;
        this.runs = from.equals(through) ? RunSet.of(List.of()) : view.logRuns(from, through);
    }

    Cursor<Version> versions(KeyRange range) {
        return reader.scan(runs.in(range), range)
                .filter(version ->
                        version.time().isAfter(from) && !version.time().isAfter(through));
    }

    /** Whether the store still has the state at {@code time}, which need not be in the span. */
    boolean covers(ClusterTime time) {
        return view.coverage().baseFor(time).isPresent();
    }

    boolean hasLargeDocuments() {
        return LargeDocuments.areIn(runs.all());
    }

    /** With orphans and erased documents, as the shard had them. It reads nothing until it is asked. */
    GroupAt at(ClusterTime time) {
        return states.computeIfAbsent(
                time,
                _ -> new GroupAt(
                        reader,
                        uncrossed == null || time.isBefore(uncrossed.time())
                                ? view.sourcesAt(time)
                                : view.sources(uncrossed.before(), time)));
    }

    /** The same state from the oldest base of its line. Empty unless compaction has made a later one, which {@link #at} reads. */
    Optional<GroupAt> fromOldestBase(ClusterTime time) {
        Base newest = view.coverage().baseFor(time).orElseThrow();
        return view.bases().stream()
                .filter(base ->
                        base.epoch() == newest.epoch() && view.lineOf(base).equals(view.lineOf(newest)))
                .findFirst()
                .filter(base -> !base.equals(newest))
                .map(base -> new GroupAt(reader, view.sources(base, time)));
    }

    GroupAt atStart() {
        return at(from);
    }
}
