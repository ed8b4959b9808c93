package cutline.standby.mirror;

import com.google.common.hash.Hashing;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest change in a source's log, up to {@code through}. Memory snapshots that are put back go on within the same term.
 * But their history lacks that change if it parted before it, and has a later one if its documents came to differ afterwards.
 *
 * @param hash of all the versions at {@code time}
 */
public record LastChange(ClusterTime time, long hash, ClusterTime through) {
    /** Reads only the log that {@code known} has not seen, and of that only the newest runs. */
    static LastChange of(
            GroupView view, RunReader reader, @Nullable LastChange known, ClusterTime through, Runnable progressed) {
        if (known != null && !through.isAfter(known.through)) {
            return known;
        }
        ClusterTime unseen = view.layers().expired().max(known == null ? ClusterTime.MIN : known.through);
        ClusterTime after = view.layers().layers().stream()
                .map(Layer::newest)
                .filter(newest -> newest.isAfter(unseen) && !newest.isAfter(through))
                .map(ClusterTime::previous)
                .reduce(unseen, ClusterTime::max);
        LastChange found = newest(view, reader, after, through, progressed);
        if (found.isNone() && after.isAfter(unseen)) {
            found = newest(view, reader, unseen, through, progressed);
        }
        return found.isNone() && known != null ? new LastChange(known.time, known.hash, through) : found;
    }

    /** Once that change has expired, it must be the last that has. */
    boolean standsIn(GroupView view, RunReader reader, Runnable progressed) {
        LastChange found = of(view, reader, null, through, progressed);
        return equals(found) || (found.isNone() && time.equals(view.layers().expired()));
    }

    private static LastChange newest(
            GroupView view, RunReader reader, ClusterTime after, ClusterTime through, Runnable progressed) {
        List<RunRef> newestFirst = view.logRuns(after, through).all().stream()
                .sorted(Comparator.comparing(RunRef::newest).reversed())
                .toList();
        LastChange last = new LastChange(ClusterTime.MIN, 0, through);
        for (RunRef run : newestFirst) {
            if (run.newest().isBefore(last.time)) {
                break;
            }
            LastChange before = last;
            last = LargeDocuments.inTurnIf(
                    LargeDocuments.areIn(List.of(run)), progressed, () -> before.with(reader, run, after));
            progressed.run();
        }
        return last;
    }

    private LastChange with(RunReader reader, RunRef run, ClusterTime after) {
        ClusterTime newest = time;
        long sum = hash;
        try (Cursor<Version> versions = reader.scan(List.of(run), KeyRange.ALL)) {
            while (versions.hasNext()) {
                Version version = versions.next();
                ClusterTime at = version.time();
                if (at.isAfter(after) && !at.isAfter(through) && !at.isBefore(newest)) {
                    sum = (at.equals(newest) ? sum : 0) + hashOf(version);
                    newest = at;
                }
            }
        }
        return new LastChange(newest, sum, through);
    }

    private boolean isNone() {
        return time.equals(ClusterTime.MIN);
    }

    private static long hashOf(Version version) {
        return Hashing.murmur3_128()
                .newHasher()
                .putBytes(version.key().bytes())
                .putBytes(version.body())
                .hash()
                .asLong();
    }
}
