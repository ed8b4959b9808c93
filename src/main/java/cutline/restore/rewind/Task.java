package cutline.restore.rewind;

import java.util.Locale;

/** What a rewind's leader asks of the groups. A task's name is its kind and then its round. */
enum Task {
    SURVEY,
    FILL,
    REWRITE;

    /** The rounds before this one run while clients still write. */
    static final int FIRST_BLOCKED_ROUND = 3;

    static Task kindOf(String name) {
        return valueOf(name.substring(0, name.indexOf(' ')).toUpperCase(Locale.ROOT));
    }

    String in(int round) {
        return name().toLowerCase(Locale.ROOT) + " (round " + round + ")";
    }
}
