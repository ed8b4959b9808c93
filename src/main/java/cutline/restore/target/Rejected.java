package cutline.restore.target;

import cutline.base.Failure;

/** The server turned a command down, and would do so again. */
public final class Rejected extends Failure {
    public static final int UNAUTHORIZED = 13;
    public static final int NAMESPACE_NOT_FOUND = 26;
    public static final int INDEX_NOT_FOUND = 27;
    public static final int NAMESPACE_EXISTS = 48;
    public static final int UUID_MISMATCH = 361;
    public static final int MIXED_SCHEMA = 408;
    public static final int DUPLICATE_KEY = 11000;

    private final int code;

    Rejected(String message, int code) {
        super(message);
        this.code = code;
    }

    /** Runs a command whose work may have been done already. False if it was turned down with one of {@code codes}. */
    public static boolean unless(Runnable command, int... codes) {
        try {
            command.run();
            return true;
        } catch (Rejected rejected) {
            for (int code : codes) {
                if (rejected.code == code) {
                    return false;
                }
            }
            throw rejected;
        }
    }

    public int code() {
        return code;
    }
}
