package cutline.retention;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.Damaged;
import cutline.store.MissingObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One group's share of retention, in rounds. A round deletes what both it and the last one found to be garbage, so
 * the time between rounds is the grace given to readers that cannot pin. The second look is for a bucket that was put back
 * in between, where the same objects are needed again. The leading group also raises the floor and clears up after removed
 * shards.
 */
public final class Retention {
    private final Archive archive;
    private final Group group;
    private final Map<Group, Sweep> sweeps = new HashMap<>();
    private final Map<Group, Garbage> found = new LinkedHashMap<>();
    private final Set<Group> unfinished = new LinkedHashSet<>();
    private final DeletePace pace;
    private final Consumer<String> events;
    private final Runnable beforeFloorRises;

    public enum Round {
        /** All that was due is gone. */
        FINISHED,
        /** More is due than one round deletes. The next need not wait, and takes up no new garbage before that is gone. */
        UNFINISHED,
        /** A restore may be reading what is due. */
        HELD
    }

    /** Without pauses, for a caller that takes its steps in turn on a clock of its own. */
    public Retention(Archive archive, Group group) {
        this(archive, group, _ -> {});
    }

    public Retention(Archive archive, Group group, Consumer<Duration> sleep) {
        this(archive, group, sleep, _ -> {}, () -> {});
    }

    /** See {@link ExpiryRule#apply(Consumer, Runnable)}. */
    public Retention(
            Archive archive,
            Group group,
            Consumer<Duration> sleep,
            Consumer<String> events,
            Runnable beforeFloorRises) {
        this.beforeFloorRises = beforeFloorRises;
        this.events = events;
        this.archive = archive;
        this.group = group;
        this.pace = DeletePace.ofAgent(sleep);
    }

    public Round round(Duration retain) {
        return round(retain, false);
    }

    /** What was due stays so if this throws. See {@link ExpiryRule} for {@code locksKept}. */
    public Round round(Duration retain, boolean locksKept) {
        Set<Group> toSweep = new LinkedHashSet<>(found.keySet());
        toSweep.add(group);
        if (group.leads()) {
            toSweep.addAll(expire(new ExpiryRule(archive, retain, locksKept)));
        }
        if (!unfinished.isEmpty()) {
            toSweep.retainAll(unfinished);
            unfinished.clear();
        }
        List<Round> rounds = toSweep.stream().map(this::sweep).toList();
        if (rounds.contains(Round.UNFINISHED)) {
            return Round.UNFINISHED;
        }
        return rounds.contains(Round.HELD) ? Round.HELD : Round.FINISHED;
    }

    private Round sweep(Group swept) {
        Garbage earlier = found.getOrDefault(swept, Garbage.NONE);
        if (earlier.isPinned(archive)) {
            return Round.HELD;
        }
        Garbage now = find(swept);
        if (!earlier.alsoIn(now).tryDelete(archive, pace)) {
            unfinished.add(swept);
            return Round.UNFINISHED;
        }
        Garbage later = now.notIn(earlier);
        found.compute(swept, (_, _) -> later.isEmpty() ? null : later);
        return Round.FINISHED;
    }

    private Garbage find(Group swept) {
        try {
            return sweeps.computeIfAbsent(swept, _ -> new Sweep(archive, swept)).find();
        } catch (Damaged | MissingObject unreadable) {
            if (swept.equals(group)) {
                throw unreadable;
            }
            // The self-check reports a removed shard's damage. It must not stop the other groups' sweeps.
            return Garbage.NONE;
        }
    }

    /** Returns the groups that have left the cluster. */
    private List<Group> expire(ExpiryRule expiry) {
        LedgerState ledger = expiry.apply(events, beforeFloorRises);
        ArchiveView all = new ArchiveView(archive, ledger);
        expiry.releaseRemovedShards(all);
        List<Group> left = new ArrayList<>();
        for (GroupView view : all.groups()) {
            boolean isGone = ExpiryRule.isGone(view, ledger.floor());
            if (isGone) {
                expiry.retire(view);
            }
            if (isGone || all.window().departureOf(view.group()).isPresent()) {
                left.add(view.group());
            }
        }
        return left;
    }
}
