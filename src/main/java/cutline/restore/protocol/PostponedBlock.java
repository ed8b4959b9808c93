package cutline.restore.protocol;

import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.LiveAgents;

/** Whether a rewind may go on among clients that it knows of. Its own times are the only ones with the writes that it takes back. */
public final class PostponedBlock {
    /** A leader without it forgets that the block is due, and counts the rounds among clients towards its limit. */
    public static final String FEATURE = "restore/postponed-block";

    private PostponedBlock() {}

    public static boolean isAllowed(Control control) {
        return !new DirtySpans(control).hideThePresent()
                && LiveAgents.of(control).allSupport(FEATURE);
    }
}
