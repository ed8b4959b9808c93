package cutline.search;

import cutline.diff.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Is given writes by key and time, and passes on those after which a document did not match again. It follows each document
 * by its states, as its shard key may change and its id may be another's too.
 */
final class LastMatches implements JudgedBatch.Verdict<Write> {
    private final Consumer<Write> out;
    private final List<Lapsed> lapsed = new ArrayList<>();

    /** A document that stopped matching with {@code write}, and is now {@code state}. */
    private static final class Lapsed {
        final Write write;
        byte @Nullable [] state;

        Lapsed(Write write) {
            this.write = write;
            this.state = write.after();
        }
    }

    LastMatches(Consumer<Write> out) {
        this.out = out;
    }

    @Override
    public void accept(Write write, boolean matched, boolean matches) {
        for (Iterator<Lapsed> all = lapsed.iterator(); all.hasNext(); ) {
            Lapsed each = all.next();
            if (each.state == null || !each.write.key().equals(write.key())) {
                all.remove();
                out.accept(each.write);
            } else if (Arrays.equals(each.state, write.before())) {
                each.state = write.after();
                if (matches) {
                    all.remove();
                }
            }
        }
        if (matched && !matches) {
            lapsed.add(new Lapsed(write));
        }
    }

    void flush() {
        lapsed.forEach(each -> out.accept(each.write));
        lapsed.clear();
    }
}
