package cutline.oplog;

import cutline.base.Lossless;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the few names that every oplog entry repeats only once. Threads may share it without a lock, as what it holds never changes. */
final class RecentTexts {
    private static final int PLACES = 1024;
    private static final int LONGEST_KEPT = 256;

    private final @Nullable Known[] known = new Known[PLACES];

    private record Known(byte[] bytes, String text) {}

    String of(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = 31 * hash + bytes[at];
        }
        int place = hash & (PLACES - 1);
        Known found = known[place];
        if (found != null && Arrays.equals(found.bytes(), 0, found.bytes().length, bytes, from, to)) {
            return found.text();
        }
        String text = Lossless.text(bytes, from, to - from);
        if (to - from <= LONGEST_KEPT) {
            known[place] = new Known(Arrays.copyOfRange(bytes, from, to), text);
        }
        return text;
    }
}
