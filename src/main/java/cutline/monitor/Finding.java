package cutline.monitor;

import java.util.Collection;
import java.util.stream.Collectors;

/** Something that was checked, and what to do about it. {@code fix} is empty when all is well. */
public record Finding(Level level, String what, String fix) {
    private static final int NAMES_SHOWN = 3;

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

    /** The first few names and a count of the rest, so that one finding stays short however many groups it is about. */
    static String some(Collection<String> names) {
        String first = names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "));
        return names.size() > NAMES_SHOWN ? first + " and " + (names.size() - NAMES_SHOWN) + " more" : first;
    }
}
