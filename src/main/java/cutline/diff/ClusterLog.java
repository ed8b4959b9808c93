package cutline.diff;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import cutline.archive.ArchiveView;
import cutline.archive.DirtySpan;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.Membership;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.past.ClusterAt;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Every group's log from just after a span's start through its end, with no gap, and with erased documents. Threads may share it. */
public final class ClusterLog {
    static final int GROUPS_AT_ONCE = 64;

    private final ArchiveView offered;
    private final ArchiveView view;
    private final RunReader reader;
    private final Span span;
    private final ClusterAt start;

    /** Several names are often looked up at the same few times. Each entry can hold a large routing table. */
    private final Cache<ClusterTime, ClusterAt> recent =
            CacheBuilder.newBuilder().maximumSize(4).concurrencyLevel(1).build();

    private final List<GroupLog> groups;
    private final WriteOrigins origins = new WriteOrigins(this);

    private ClusterLog(ArchiveView offered, ArchiveView view, RunReader reader, Span span) {
        this.offered = offered;
        this.view = view;
        this.reader = reader;
        this.span = span;
        this.start = ClusterAt.of(view, span.from(), reader).withErased();
        List<GroupView> atStart = view.groupsAt(span.from());
        List<Supplier<GroupLog>> logs = new ArrayList<>(List.of(() -> logOf(atStart.getFirst(), span)));
        for (Membership member : view.window().shardsIn(span)) {
            Span own = new Span(
                    span.from().max(member.since()),
                    span.to().min(member.until().previous()));
            List<GroupView> then = own.from().equals(span.from()) ? atStart : view.groupsAt(own.from());
            logs.add(() ->
                    logOf(Iterables.find(then, group -> group.group().shard().equals(member.shard())), own));
        }
        this.groups = Parallel.map(GROUPS_AT_ONCE, logs, Supplier::get);
    }

    private GroupLog logOf(GroupView group, Span own) {
        return new GroupLog(
                reader,
                group,
                own,
                Suppliers.memoize(() -> at(own.from()).group(group.group().shard())));
    }

    /** Refuses if any of the log is missing. Times that an operator or a restore took out of the window still have theirs. */
    public static ClusterLog of(ArchiveView view, RunReader reader, Span span) {
        ArchiveView logged = view.asLogged();
        List<Span> missing = Span.without(List.of(span), logged.window().spans());
        if (!missing.isEmpty()) {
            throw new Refused("the stored log has a gap from %s to %s; see 'cutline list'"
                    .formatted(
                            missing.getFirst().from().describe(),
                            missing.getFirst().to().describe()));
        }
        return new ClusterLog(view, logged, reader, span);
    }

    /** The parts of {@code wanted} that {@link #of} accepts, oldest first. */
    public static List<Span> storedParts(ArchiveView view, Span wanted) {
        return Span.without(
                List.of(wanted),
                Span.without(List.of(wanted), view.asLogged().window().spans()));
    }

    /** {@code part} lies within the span. */
    public ClusterLog limitedTo(Span part) {
        return part.equals(span) ? this : new ClusterLog(offered, view, reader, part);
    }

    public Span span() {
        return span;
    }

    public ClusterAt at(ClusterTime time) {
        return time.equals(span.from())
                ? start
                : recent.asMap()
                        .computeIfAbsent(
                                time, _ -> ClusterAt.of(view, time, reader).withErased());
    }

    /** The leading one first. A shard that joined or left in the span has the log of its own share. */
    public List<GroupLog> groups() {
        return groups;
    }

    /** The time in the span after which every group's log has its {@link cutline.oplog.LogNotes}. */
    ClusterTime notedAfter() {
        return groups.stream().flatMap(group -> group.notedAfter().stream()).reduce(span.from(), ClusterTime::max);
    }

    /** The last time up to {@code time} to which {@code namespace} can be restored. The log also has times that cannot. */
    Optional<ClusterTime> lastRestorable(String namespace, ClusterTime time) {
        return offered.about(List.of(namespace)).window().spans().stream()
                .filter(stretch -> !stretch.from().isAfter(time))
                .map(stretch -> stretch.to().min(time))
                .reduce(ClusterTime::max);
    }

    /** If a restore was changing the cluster at {@code time}, when that ended. */
    Optional<ClusterTime> endOfRestoreAt(ClusterTime time) {
        return offered.ledger().dirty().stream()
                .filter(restore -> restore.contains(time))
                .map(DirtySpan::until)
                .reduce(ClusterTime::max);
    }

    /** Whether its reader is given {@code time}, within a restore, and this store still has the source of {@code fill}. */
    boolean serves(ClusterTime time, Fill fill) {
        return offered.window().contains(time)
                && fill.from() == null
                && !fill.time().isBefore(offered.ledger().floor());
    }

    WriteOrigins origins() {
        return origins;
    }

    ArchiveView offered() {
        return offered;
    }

    RunReader reader() {
        return reader;
    }
}
