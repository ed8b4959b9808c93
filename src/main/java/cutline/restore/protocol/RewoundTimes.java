package cutline.restore.protocol;

import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.LiveAgents;

/** The times of a rewind are the only ones that have the writes which it accepts and takes back. */
public final class RewoundTimes {
    /** Supported by an agent that keeps {@link cutline.archive.DirtySpan#readableThrough} when it rewrites a span. */
    public static final String FEATURE = "readable rewinds";

    private RewoundTimes() {}

    /** If not, the rewind must turn clients away as soon as it sees them. */
    public static boolean willBeReadable(Control control, String operation) {
        return !new DirtySpans(control).hasAnotherHidingThePresent(operation)
                && LiveAgents.of(control).allSupport(FEATURE);
    }
}
