package cutline.chain;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.bson.BsonBinary;
import org.jspecify.annotations.Nullable;

/**
 * Every 32nd link of a log repeats those that its writer appended since the last, so that a reader of thousands needs few
 * requests. A recap only saves requests: any link may lack one, and an older release ignores it. See journal/unmerged-slices.md.
 *
 * @param brief what such a reader needs of a state
 */
record Recaps<S, E>(StoredForm<Link<S, E>> form, UnaryOperator<S> brief) {
    static final int EVERY = 32;

    /** Any link may be read as the tail, so none is made large. */
    private static final int MOST_BYTES = 64 << 10;

    static boolean isDueAt(long index) {
        return index % EVERY == 0;
    }

    BsonBinary of(Link<S, E> link) {
        return new BsonBinary(form.encode(link.inBrief(brief)));
    }

    static @Nullable List<BsonBinary> ifSmall(List<BsonBinary> earlier) {
        long bytes = earlier.stream().mapToLong(each -> each.getData().length).sum();
        return earlier.isEmpty() || bytes > MOST_BYTES ? null : List.copyOf(earlier);
    }

    /** The links that {@code link} repeats, in brief. */
    List<Link<S, E>> in(Link<S, E> link, String key) {
        return Objects.requireNonNullElse(link.recap(), List.<BsonBinary>of()).stream()
                .map(each -> form.decode(key, each.getData()))
                .toList();
    }
}
