package cutline.monitor;

/** Something that was checked, and what to do about it. {@code fix} is empty when all is well. */
public record Finding(Level level, String what, String fix) {

    /** Worst first. */
    public enum Level {
        PROBLEM,
        WARNING,
        GOOD
    }

    static Finding problem(String what, String fix) {
        return new Finding(Level.PROBLEM, what, fix);
    }

    static Finding warning(String what, String fix) {
        return new Finding(Level.WARNING, what, fix);
    }

    static Finding good(String what) {
        return new Finding(Level.GOOD, what, "");
    }
}
