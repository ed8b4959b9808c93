package cutline.standby.mirror;

import cutline.archive.ArchiveView;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.standby.protocol.Obstacle;
import java.util.function.Supplier;

/** The log of one source shard that a mirror needs to move between two times, in either direction. */
public record LogBetween(GroupView view, ClusterTime from, ClusterTime through) {
    public void requireWhole() {
        if (!view.isLogWhole(from, through)) {
            throw new Obstacle("the source's store has no unbroken log of "
                    + view.group().name() + " from " + from.describe() + " to " + through.describe());
        }
    }

    /** No log leads across the time in which a shard was no part of the source, so one that returns is loaded like a new one. */
    public boolean isBrokenByRejoining(Supplier<ArchiveView> source) {
        // Not by the window, which may lack the seconds around the join. An epoch's first members have not joined then.
        return !view.isLogWhole(from, through)
                && source.get().groups().stream()
                        .flatMap(group -> group.coverage().epochs().stream())
                        .flatMap(epoch -> epoch.shards().stream()
                                .filter(member -> member.since().isAfter(epoch.start())))
                        .anyMatch(member -> member.shard().equals(view.group().shard())
                                && member.since().isAfter(from)
                                && !member.since().isAfter(through));
    }
}
