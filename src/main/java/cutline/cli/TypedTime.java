package cutline.cli;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.cli.input.Times;
import cutline.cli.output.Output;
import cutline.past.Reading;
import java.util.List;

/** Turns a time as it was typed into a cluster time. Every typed time passes through here. */
final class TypedTime {
    private TypedTime() {}

    /** Says what {@code latest} is, or waits for a time that the log is about to reach. */
    static ClusterTime settle(Archive archive, ClusterTime time, Output output) {
        return settle(archive, List.of(), time, output);
    }

    /** The same for a reader of only {@code names}; see {@link cutline.archive.ArchiveView#about}. */
    static ClusterTime settle(Archive archive, List<String> names, ClusterTime time, Output output) {
        if (!time.equals(Times.LATEST)) {
            Past.awaitIfRecent(archive, names, time);
            // The end of a span is checked nowhere else, as the cluster is not opened there.
            archive.wrongTimes().requireMeaningful(time, () -> archive.view().about(names));
            return time;
        }
        ClusterTime newest = Reading.newest(archive, names);
        output.note("Taking latest as " + Times.exactly(newest) + ".");
        return newest;
    }
}
