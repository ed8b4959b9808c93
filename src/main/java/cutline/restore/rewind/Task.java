package cutline.restore.rewind;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a rewind's leader asks of the groups in one round. The restore's rows know it only by its {@link #name}. */
record Task(Kind kind, int round) {
    /** The rounds before this one run while clients still write. So do more, if the block is lifted again; see {@link Rounds#planned}. */
    static final int FIRST_BLOCKED_ROUND = 3;

    private static final Pattern NAME = Pattern.compile("([a-z]+) \\(round (\\d+)\\)");

    enum Kind {
        SURVEY,
        FILL,
        REMOVE,
        REWRITE
    }

    static Task survey(int round) {
        return new Task(Kind.SURVEY, round);
    }

    static Task fill(int round) {
        return new Task(Kind.FILL, round);
    }

    static Task remove(int round) {
        return new Task(Kind.REMOVE, round);
    }

    static Task rewrite(int round) {
        return new Task(Kind.REWRITE, round);
    }

    static Task named(String name) {
        Matcher parts = NAME.matcher(name);
        checkArgument(parts.matches(), "no rewind has a task called '%s'", name);
        return new Task(Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)), Integer.parseInt(parts.group(2)));
    }

    String name() {
        return kind.name().toLowerCase(Locale.ROOT) + " (round " + round + ")";
    }
}
