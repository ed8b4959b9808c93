package cutline.cli.input;

/** The command line cannot be understood. For what only shows once a command runs; the exit status is 2. */
public final class WrongUsage extends RuntimeException {
    public WrongUsage(String message) {
        super(message);
    }
}
