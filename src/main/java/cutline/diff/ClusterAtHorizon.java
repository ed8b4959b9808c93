package cutline.diff;

import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Membership;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.past.ClusterAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The live cluster as its own store shows it at a recent time, the horizon. Every holder sees the same. */
public record ClusterAtHorizon(ArchiveView view, RunReader reader, ClusterAt cluster) {
    /** {@code view} must ignore dirty spans, as a rewind looks at the cluster while it changes it. */
    public static ClusterAtHorizon at(ClusterTime horizon, ArchiveView view, RunReader reader) {
        return new ClusterAtHorizon(view, reader, ClusterAt.asOnServers(view, horizon, reader));
    }

    public ClusterTime horizon() {
        return cluster.time();
    }

    /** A group that has lasted since {@code past} and has not logged all of that time. */
    public Optional<Group> groupWithGapSince(ClusterAt past) {
        for (Group group : cluster.groups()) {
            // A shard that was rebuilt has its old name, a new replica set id and a log of its own.
            boolean wasThere =
                    past.groups().stream().anyMatch(then -> then.shard().equals(group.shard()));
            if (wasThere
                    && !(past.groups().contains(group) && viewOf(group.shard()).isLogWhole(past.time(), horizon()))) {
                return Optional.of(group);
            }
        }
        return Optional.empty();
    }

    /** A shard's log starts only after it has joined and ends when it leaves, so some of its changes are unknown. */
    public boolean shardsChangedSince(ClusterTime time) {
        return memberships().stream()
                .flatMap(shard -> Stream.of(shard.since(), shard.until()))
                .anyMatch(change -> isBetween(time, change));
    }

    /** The same, but only up to when the cluster had just these {@code shards}. */
    public boolean shardsChangedBetween(ClusterTime time, List<String> shards) {
        return memberships().stream()
                .anyMatch(shard -> isBetween(time, shards.contains(shard.shard()) ? shard.since() : shard.until()));
    }

    private List<Membership> memberships() {
        return viewOf(cluster.groups().getFirst().shard())
                .coverage()
                .epochAt(horizon())
                .orElseThrow()
                .shards();
    }

    public RunSet logRuns(String shard, ClusterTime after) {
        return viewOf(shard).logRuns(after, horizon());
    }

    /** What {@code runs} hold of {@code range} from {@code after} through the horizon. */
    public Cursor<Version> changes(RunSet runs, KeyRange range, ClusterTime after) {
        return reader.scan(runs.in(range), range).filter(version -> isBetween(after, version.time()));
    }

    private boolean isBetween(ClusterTime after, ClusterTime time) {
        return time.isAfter(after) && !time.isAfter(horizon());
    }

    private GroupView viewOf(String shard) {
        return cluster.groups().stream()
                .filter(group -> group.shard().equals(shard))
                .flatMap(group -> view.group(group.id()).stream())
                .findAny()
                .orElseThrow();
    }
}
