package cutline.base;

import org.jspecify.annotations.Nullable;

/** Something that a later release wrote, and that this one must leave as it is. */
public final class NewerRelease extends Failure {
    /**
     * Raise it in a release that adds something which must not be lost, and have that release write it as the
     * {@code leastWriter} of the ledger or of a control row before it stores the first such thing.
     */
    public static final int WRITER_VERSION = 3;

    public NewerRelease(String what, String detail) {
        super(what + " is from a newer release of Cutline (" + detail + "); upgrade this one");
    }

    /** {@code leastWriter} is null where any release may write. */
    public static void requireWritable(String what, @Nullable Integer leastWriter) {
        if (leastWriter != null && leastWriter > WRITER_VERSION) {
            throw new NewerRelease(what, "it needs writer version " + leastWriter + ", and this is " + WRITER_VERSION);
        }
    }
}
