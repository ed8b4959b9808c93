package cutline.restore.staging;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.mongo.Endpoint;
import cutline.restore.audit.OplogActivity;
import cutline.restore.fence.Hosts;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group's oplog, to show that its staging copies stay as they were read back. A full copy refuses all of a stale
 * holder's inserts as duplicates, so any later write is a client's. A stale holder's commands are logged even if they change
 * nothing, so after a command the definition is compared again.
 */
final class StagingOplogWatch {
    static final Duration SWEEP_EVERY = Duration.ofSeconds(1);

    private record Full(StagingCopy copy, ClusterTime since) {}

    private final Endpoint group;
    private final Map<UUID, Full> full = new ConcurrentHashMap<>();
    private final Set<UUID> defined = new HashSet<>();
    private @Nullable ClusterTime sweptTo;

    /** Takes over {@code verified}, which an earlier watch has vouched for up to {@code sweptTo}. */
    StagingOplogWatch(Endpoint group, List<StagingCopy> verified, @Nullable ClusterTime sweptTo) {
        this.group = group;
        this.sweptTo = sweptTo;
        for (StagingCopy copy : verified) {
            full.put(copy.uuid(), new Full(copy, ClusterTime.MIN));
            defined.add(copy.uuid());
        }
    }

    /** Null once the oplog has lost a stretch that was not searched, or one that was. Only {@link #verifyAgain} helps then. */
    synchronized @Nullable ClusterTime sweptTo() {
        return sweptTo;
    }

    /** Call it before the read-back, which must see all up to {@code since}: a time after the last insert. */
    void begin(StagingCopy copy, ClusterTime since) {
        full.put(copy.uuid(), new Full(copy, since));
    }

    /**
     * Fails if a client has changed a copy, up to now.
     *
     * @param finished copies that have been read back and indexed since the last sweep
     */
    synchronized void sweep(List<StagingCopy> finished) {
        Set<UUID> toCompare = new HashSet<>();
        finished.forEach(copy -> toCompare.add(copy.uuid()));
        ClusterTime reached = sweptTo == null || full.isEmpty() ? sweptTo : search(sweptTo, toCompare);
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                toCompare,
                uuid -> Objects.requireNonNull(full.get(uuid)).copy().requireDefinition());
        defined.addAll(toCompare);
        sweptTo = reached;
    }

    /** Does without the oplog: compares every copy with the backup again. */
    synchronized void verifyAgain(FillLimits limits) {
        ClusterTime now = group.awaitMajority();
        Parallel.forEach(Hosts.SIDE_BY_SIDE, full.values(), each -> each.copy().verifyAgainstBackup(now, limits));
        sweptTo = now;
    }

    /** Adds the copies that had a command to {@code toCompare}, and returns the next {@link #sweptTo}. */
    private @Nullable ClusterTime search(ClusterTime after, Set<UUID> toCompare) {
        // No election can put an entry before a time that a majority holds. A later copy is read back after it.
        ClusterTime now = group.awaitMajority();
        Map<UUID, Full> watched = Map.copyOf(full);
        ClusterTime firstFull =
                Collections.min(watched.values().stream().map(Full::since).toList());
        Optional<List<OplogActivity>> found = OplogActivity.between(group, after.max(firstFull), now, watched.keySet());
        for (OplogActivity activity : found.orElse(List.of())) {
            Full subject = Objects.requireNonNull(watched.get(activity.collection()));
            if (!activity.isCommand() && activity.last().isAfter(subject.since())) {
                throw subject.copy().changed(activity.describe());
            }
            if (activity.isCommand() && defined.contains(activity.collection())) {
                toCompare.add(activity.collection());
            }
        }
        // Each of these times is a no-op's. If one is gone, so may be the inserts before it.
        Set<ClusterTime> witnesses = Stream.concat(
                        Stream.of(after.max(firstFull)),
                        watched.values().stream().map(Full::since).filter(after::isBefore))
                .collect(Collectors.toSet());
        return found.isPresent() && OplogActivity.isLogged(group, witnesses) ? now : null;
    }
}
