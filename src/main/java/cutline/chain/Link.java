package cutline.chain;

import java.util.List;
import java.util.function.UnaryOperator;
import org.bson.BsonBinary;
import org.jspecify.annotations.Nullable;

/**
 * One record of a chain.
 *
 * @param holder names one run of one process
 * @param seal whether this link opens a new holder's turn; a seal repeats the state and commits nothing
 * @param appends how many links up to and including this one are not seals
 * @param nextSlot the lowest slot that has never been reserved
 * @param reserved slots that may be written to and are not committed
 * @param state the job's whole state, which must stay small
 * @param entries what this link alone commits
 * @param recap null in most links; see {@link Recaps}
 */
public record Link<S, E>(
        long index,
        long token,
        String holder,
        boolean seal,
        long appends,
        long nextSlot,
        List<Long> reserved,
        S state,
        List<E> entries,
        @Nullable List<BsonBinary> recap) {
    public Link(
            long index,
            long token,
            String holder,
            boolean seal,
            long appends,
            long nextSlot,
            List<Long> reserved,
            S state,
            List<E> entries) {
        this(index, token, holder, seal, appends, nextSlot, reserved, state, entries, null);
    }

    /** What a reader of thousands keeps of it. */
    Link<S, E> inBrief(UnaryOperator<S> wanted) {
        return new Link<>(index, token, "", seal, appends, nextSlot, List.of(), wanted.apply(state), entries);
    }

    /** How many links up to and including this one are seals. */
    public long seals() {
        return index + 1 - appends;
    }

    /** Whether one seal opened the turn in which both were written. */
    public boolean isInTurnOf(Link<?, ?> other) {
        return token == other.token && holder.equals(other.holder) && seals() == other.seals();
    }
}
