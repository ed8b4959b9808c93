package cutline.cli;

/** How a command ended. Scripts rely on these numbers. */
public final class ExitStatus {
    public static final int DONE = 0;
    public static final int FAILED = 1;
    public static final int WRONG_USAGE = 2;
    public static final int REFUSED = 3;
    public static final int NO_SUCH_DOCUMENT = 4;

    private ExitStatus() {}
}
