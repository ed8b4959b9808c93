package cutline.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The one test of what can be restored. A time passes if the leading group covers it, and so does every shard that the
 * cluster had at that time.
 */
public record Window(List<Coverage> groups, ClusterTime floor, List<DirtySpan> dirty) {
    /** Oldest first. */
    public List<Span> spans() {
        RangeSet<ClusterTime> times = TreeRangeSet.create();
        leader().ifPresent(leader -> leader.epochs().forEach(epoch -> times.addAll(timesIn(leader, epoch))));
        times.remove(Range.lessThan(floor));
        dirty.forEach(span -> times.remove(Range.closedOpen(span.after().next(), span.until())));
        return Span.allOf(times);
    }

    public boolean contains(ClusterTime time) {
        return spans().stream().anyMatch(span -> span.contains(time));
    }

    /** The window of a cluster that had only these {@code shards}. */
    public Window among(Predicate<String> shards) {
        return keeping((_, member) -> shards.test(member.shard()));
    }

    /** Passes over each shard that has joined for a second time, until it has a new image. */
    public Window withoutRejoined() {
        return keeping((epoch, member) -> epoch.shards().stream()
                        .noneMatch(other -> other.shard().equals(member.shard())
                                && other.since().isBefore(member.since()))
                || groups.stream().anyMatch(group -> !timesAs(member, group).isEmpty()));
    }

    private Window keeping(BiPredicate<Epoch, Membership> counts) {
        UnaryOperator<Epoch> narrowed = epoch -> new Epoch(
                epoch.number(),
                epoch.start(),
                epoch.settled(),
                epoch.shards().stream()
                        .filter(member -> counts.test(epoch, member))
                        .toList(),
                epoch.endReason());
        return new Window(
                groups.stream()
                        .map(group -> new Coverage(
                                group.group(),
                                group.epochs().stream().map(narrowed).toList(),
                                group.bases()))
                        .toList(),
                floor,
                dirty);
    }

    /** The groups that count at a restorable {@code time}, the leading one first. */
    public List<Group> groupsAt(ClusterTime time) {
        Coverage leader = leader().orElseThrow();
        List<Group> counted = new ArrayList<>(List.of(leader.group()));
        for (Membership member : leader.epochAt(time).orElseThrow().shards()) {
            if (member.holdsAt(time)) {
                counted.add(groups.stream()
                        .filter(group -> timesAs(member, group).contains(time))
                        .max(Comparator.comparing(
                                group -> group.epochAt(time).orElseThrow().start()))
                        .orElseThrow()
                        .group());
            }
        }
        return counted;
    }

    /** The shards that count at any time of a restorable {@code span}. One that was removed and added again is there twice. */
    public List<Membership> shardsIn(Span span) {
        return leader().orElseThrow().epochAt(span.from()).orElseThrow().shards().stream()
                .filter(member ->
                        !member.since().isAfter(span.to()) && member.until().isAfter(span.from()))
                .toList();
    }

    /** When a shard was removed, or another replica set took its place. Empty if it is still in the cluster, or that is unknown. */
    public Optional<ClusterTime> departureOf(Group shard) {
        List<Membership> members = leader().stream()
                .flatMap(leader -> leader.epochs().reversed().stream().limit(1))
                .flatMap(epoch -> epoch.shards().stream())
                .toList();
        if (shard.leads() || members.isEmpty()) {
            return Optional.empty();
        }
        Optional<Epoch> last = epochsOf(shard::equals).max(Comparator.comparing(Epoch::start));
        ClusterTime logged = last.map(Epoch::settled).orElse(ClusterTime.MIN);
        ClusterTime listed = members.stream()
                .filter(member -> member.shard().equals(shard.shard()))
                .map(Membership::until)
                .reduce(logged, ClusterTime::max);
        if (!listed.equals(ClusterTime.MAX)) {
            return Optional.of(listed);
        }
        return last.flatMap(own -> epochsOf(other -> other.shard().equals(shard.shard()))
                .map(Epoch::start)
                .filter(own.start()::isBefore)
                .reduce(ClusterTime::min));
    }

    private Stream<Epoch> epochsOf(Predicate<Group> wanted) {
        return groups.stream().filter(each -> wanted.test(each.group())).flatMap(each -> each.epochs().stream());
    }

    /** The restorable time closest to {@code time}. */
    public Optional<ClusterTime> nearest(ClusterTime time) {
        return spans().stream()
                .map(span -> time.max(span.from()).min(span.to()))
                .min(Comparator.comparing(
                        candidate -> candidate.max(time).value()
                                - candidate.min(time).value(),
                        Long::compareUnsigned));
    }

    private Optional<Coverage> leader() {
        return groups.stream().filter(coverage -> coverage.group().leads()).findAny();
    }

    private RangeSet<ClusterTime> timesIn(Coverage leader, Epoch epoch) {
        RangeSet<ClusterTime> times = TreeRangeSet.create();
        leader.timesIn(epoch).ifPresent(times::add);
        for (Membership member : epoch.shards()) {
            RangeSet<ClusterTime> uncovered = TreeRangeSet.create();
            uncovered.add(Range.closedOpen(member.since(), member.until()));
            groups.forEach(group -> uncovered.removeAll(timesAs(member, group)));
            times.removeAll(uncovered);
        }
        return times;
    }

    /** A shard's name can be used again by another replica set. An epoch belongs to the membership it began in. */
    private static RangeSet<ClusterTime> timesAs(Membership member, Coverage group) {
        RangeSet<ClusterTime> times = TreeRangeSet.create();
        if (!group.group().leads() && group.group().shard().equals(member.shard())) {
            group.epochs().stream()
                    .filter(epoch -> member.holdsAt(epoch.start()))
                    .forEach(epoch -> group.timesIn(epoch).ifPresent(times::add));
        }
        return times;
    }
}
