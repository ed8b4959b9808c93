package cutline.mongo;

import cutline.base.Failure;

/** The server turned a command down, and would do so again. */
public final class Rejected extends Failure {

    private final int code;

    public Rejected(String message, int code) {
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
