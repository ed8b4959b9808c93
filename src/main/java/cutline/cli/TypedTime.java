package cutline.cli;

import cutline.archive.Archive;
import cutline.base.ClusterTime;
import cutline.cli.input.Times;
import cutline.cli.output.Output;

/** Turns a time as it was typed into one that the store can be asked about. */
final class TypedTime {
    private TypedTime() {}

    /** Says what {@code latest} is, or waits for a time that the log is about to reach. */
    static ClusterTime settle(Archive archive, ClusterTime time, Output output) {
        if (!time.equals(Times.LATEST)) {
            Past.awaitIfRecent(archive, time);
            return time;
        }
        ClusterTime newest = Past.newest(archive.view());
        output.note("Taking latest as " + Times.exactly(newest) + ".");
        return newest;
    }
}
