package cutline.run;

import java.util.function.Supplier;

/**
 * Release 0.1.0 stored whole keys in indexes, links and manifests, which a few huge ids make megabytes long. They are short
 * once decoded, but dozens are read side by side.
 */
public final class LongKeys {
    private static final int USUAL_BYTES = 2 << 20;
    private static final Object TURN = new Object();

    private LongKeys() {}

    /** Runs {@code decoding}, which takes {@code bytes} of memory a few times over, alone if that is much. */
    public static <T> T oneAtATime(long bytes, Supplier<T> decoding) {
        if (bytes <= USUAL_BYTES) {
            return decoding.get();
        }
        synchronized (TURN) {
            return decoding.get();
        }
    }
}
