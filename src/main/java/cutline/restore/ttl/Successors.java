package cutline.restore.ttl;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.mongo.MemberOplog;
import cutline.past.Descent;
import cutline.past.Descent.Copy;
import cutline.past.Name;
import cutline.past.Sighting;
import cutline.past.Sighting.Event;
import cutline.restore.audit.LoggedNames;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A resharding, a {@code movePrimary} and a rename into another database copy a collection under a new UUID. The recent oplogs
 * tell that copy from a collection that has only taken the name, whose documents must not start to expire.
 */
public final class Successors {
    private static final Duration LOOK_BACK = Duration.ofMinutes(15);

    private final Descent descent;
    private final ClusterTime wholeAfter;
    private final ListMultimap<UUID, UUID> copies = ArrayListMultimap.create();

    public Successors(Hosts hosts, ClusterTime now) {
        this(LoggedNames.since(hosts, lookBackFrom(now)), latestStart(hosts).max(lookBackFrom(now)));
    }

    /** @param wholeAfter {@code descent} has every command after this time */
    Successors(Descent descent, ClusterTime wholeAfter) {
        this.descent = descent;
        this.wholeAfter = wholeAfter;
        descent.copies(Descent.WITH_INDEXES).forEach(this::add);
    }

    /** The last copy of {@code gone}, among the {@code live} collections. */
    public Optional<UUID> of(UUID gone, Map<Name, UUID> live) {
        descent.lastOf(gone)
                .filter(end -> end.event() == Event.DROPPED)
                .ifPresent(drop -> addEarlyCopy(drop, live.get(drop.name())));
        return Streams.stream(Traverser.<UUID>forGraph(copies::get).breadthFirst(gone))
                .skip(1)
                .filter(live::containsValue)
                .findFirst();
    }

    /** When a live collection got its name, if that was recent. Ask before {@link #of}, which may assume a time. */
    public Optional<ClusterTime> namedAt(UUID collection) {
        return descent.lastOf(collection).map(Sighting::time);
    }

    /** A long move made its copy before the commands that were read. That shows only if no oplog lacks any since the drop. */
    private void addEarlyCopy(Sighting drop, @Nullable UUID namesake) {
        if (namesake != null && !descent.collections().contains(namesake)) {
            descent.addEnd(drop.collection(), drop.time());
            descent.add(Sighting.of(wholeAfter.next(), namesake, drop.name(), Event.SEEN));
            descent.originsOf(namesake, Descent.WITH_INDEXES).forEach(this::add);
        }
    }

    private static ClusterTime lookBackFrom(ClusterTime now) {
        return ClusterTime.of(now.seconds() - LOOK_BACK.toSeconds(), 0);
    }

    private static ClusterTime latestStart(Hosts hosts) {
        return Collections.max(Parallel.map(
                Hosts.GROUPS_AT_ONCE,
                hosts.dataGroups(),
                group -> MemberOplog.retrying(group).start()));
    }

    private void add(Copy copy) {
        copies.put(copy.original(), copy.copy());
    }
}
