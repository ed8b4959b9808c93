package cutline.filebuild.peers;

import java.time.Duration;

/** A build, this one or another, that can be asked for the ranges that it owns. */
interface RangeOwner {
    /** An owner answers within this time, so that one which is silent for much longer is known to be gone. */
    Duration ANSWER_WITHIN = Duration.ofSeconds(1);

    sealed interface Answer {}

    record Delivered(byte[] bytes) implements Answer {}

    enum Withheld implements Answer {
        /** It is fetching the range, or waits for a slower build to make room for it. */
        ASK_AGAIN,
        /** The store refused it, or it is of no use to the others. */
        ASK_THE_STORE,
        /** Ask the next owner. */
        UNREACHABLE
    }

    Answer ask(String asker, StoredRange range);
}
