package cutline.work;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link Strand} of this thread what it is doing. A thread hands its strand to those that it starts. On a thread that
 * has none, such as the log's, every call does nothing.
 */
public final class Work {
    private static final InheritableThreadLocal<@Nullable Strand> STRAND = new InheritableThreadLocal<>();
    private static final ThreadLocal<Boolean> IS_WAITING = ThreadLocal.withInitial(() -> false);
    private static final Scope NOTHING = () -> {};

    private Work() {}

    /** The thread that opened it must close it. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    /** Puts this thread on {@code strand}, or on none, until the scope is closed. */
    public static Scope on(@Nullable Strand strand) {
        Strand before = STRAND.get();
        STRAND.set(strand);
        return () -> STRAND.set(before);
    }

    public static void enter(WorkKind step) {
        Strand strand = STRAND.get();
        if (strand != null) {
            strand.enter(step);
        }
    }

    /** Whichever steps {@code work} enters, this thread is back at its own afterwards. */
    public static void aside(Runnable work) {
        Strand strand = STRAND.get();
        WorkKind before = strand == null ? WorkKind.WAITING : strand.step();
        try {
            work.run();
        } finally {
            enter(before);
        }
    }

    /** This thread can do nothing until the scope is closed. A wait within a wait counts as the outer one. */
    public static Scope awaiting(Cause cause) {
        Strand strand = STRAND.get();
        if (strand == null || IS_WAITING.get()) {
            return NOTHING;
        }
        IS_WAITING.set(true);
        strand.addWaits(cause, 1);
        return () -> {
            strand.addWaits(cause, -1);
            IS_WAITING.set(false);
        };
    }

    public static <T> T await(Cause cause, Supplier<T> call) {
        try (Scope _ = awaiting(cause)) {
            return call.get();
        }
    }

    public static void count(Moved.Kind kind, long bytes) {
        Strand strand = STRAND.get();
        if (strand != null) {
            strand.count(kind, bytes);
        }
    }

    public static void countBlock(long packedBytes, long unpackedBytes) {
        count(Moved.Kind.PACKED, packedBytes);
        count(Moved.Kind.UNPACKED, unpackedBytes);
    }

    /** See {@link Strand.Done}. */
    public static void report(long bytesDone, long bytesTotal) {
        Strand strand = STRAND.get();
        if (strand != null) {
            strand.report(new Strand.Done(bytesDone, bytesTotal));
        }
    }

    /** Passes on what a process that works for this thread has measured. */
    public static void relay(Measured measured) {
        Strand strand = STRAND.get();
        if (strand != null) {
            strand.relay(measured);
        }
    }
}
