package cutline.base;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * While it is open, the kernel kills this process if it stands still for a given time, and so closes its connections. A frozen
 * process runs no timer of its own, but {@code SIGKILL} reaches it. It does nothing outside Linux, or to a container's first process.
 */
public final class DeadMansSwitch implements AutoCloseable {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int SIGKILL = 9;
    private static final int SIGEVENT_BYTES = 64;
    private static final int SIGNAL_OFFSET = 8;
    private static final int WINDINGS_PER_LIMIT = 10;

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Duration limit;

    /** Null if there is none, or no longer. */
    private @Nullable MemorySegment timer;

    public DeadMansSwitch(Duration limit) {
        this.limit = limit;
        if (System.getProperty("os.name").equals("Linux")) {
            create();
            wind();
            // Not a virtual thread, which busy ones could keep from its turn.
            Thread.ofPlatform().daemon().name("dead man's switch").start(() -> {
                while (!Uninterruptibles.awaitUninterruptibly(closed, limit.dividedBy(WINDINGS_PER_LIMIT))) {
                    wind();
                }
            });
        }
    }

    private synchronized void create() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment event = arena.allocate(SIGEVENT_BYTES, Long.BYTES);
            event.set(ValueLayout.JAVA_INT, SIGNAL_OFFSET, SIGKILL);
            MemorySegment id = arena.allocate(ValueLayout.ADDRESS);
            if (call("timer_create", CLOCK_MONOTONIC, event, id)) {
                timer = id.get(ValueLayout.ADDRESS, 0);
            }
        }
    }

    private synchronized void wind() {
        if (timer != null) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment once =
                        arena.allocateFrom(ValueLayout.JAVA_LONG, 0, 0, limit.toSeconds(), limit.toNanosPart());
                call("timer_settime", timer, 0, once, MemorySegment.NULL);
            }
        }
    }

    @Override
    public synchronized void close() {
        closed.countDown();
        if (timer != null) {
            call("timer_delete", timer);
            timer = null;
        }
    }

    /** Each argument is an {@code int} or a pointer. Returns whether it succeeded. */
    private static boolean call(String function, Object... arguments) {
        MemoryLayout[] layouts = Arrays.stream(arguments)
                .map(argument -> argument instanceof Integer ? ValueLayout.JAVA_INT : ValueLayout.ADDRESS)
                .toArray(MemoryLayout[]::new);
        Linker linker = Linker.nativeLinker();
        // Before 2.34, glibc has timers in a library of their own.
        MemorySegment address = linker.defaultLookup()
                .find(function)
                .orElseGet(() ->
                        SymbolLookup.libraryLookup("librt.so.1", Arena.global()).findOrThrow(function));
        try {
            return (int) linker.downcallHandle(address, FunctionDescriptor.of(ValueLayout.JAVA_INT, layouts))
                            .invokeWithArguments(arguments)
                    == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + function, e);
        }
    }
}
