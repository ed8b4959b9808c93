package cutline.filebuild;

import com.google.common.base.Suppliers;
import cutline.base.Parallel;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Linux's {@code SCHED_IDLE}, in which a process runs only on a processor that nothing else in its control group wants. */
final class IdleScheduling {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;
    private static final int THIS_THREAD = 0;

    private static final Supplier<MethodHandle> SET_SCHEDULER = Suppliers.memoize(() -> Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS)));

    /** Tried on a thread that then ends. */
    private static final Supplier<Boolean> REVERSIBLE = Suppliers.memoize(() -> new File("/proc/self/task")
                    .isDirectory()
            && Parallel.map(1, List.of(THIS_THREAD), thread -> set(thread, SCHED_IDLE) && set(thread, SCHED_OTHER))
                    .getFirst());

    private IdleScheduling() {}

    /** Anyone may enter it, but leaving takes a nice limit of 20 or a privilege. A build that could not leave might starve. */
    static boolean isReversible() {
        return REVERSIBLE.get();
    }

    /** A thread that is starting just now may be missed, so call it again now and then. */
    static void set(ProcessHandle process, boolean idle) {
        Stream.ofNullable(new File("/proc/" + process.pid() + "/task").list())
                .flatMap(Arrays::stream)
                .forEach(thread -> set(Integer.parseInt(thread), idle ? SCHED_IDLE : SCHED_OTHER));
    }

    private static boolean set(int thread, int policy) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment noPriority = arena.allocate(ValueLayout.JAVA_LONG);
            return (int) SET_SCHEDULER.get().invokeExact(thread, policy, noPriority) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setscheduler", e);
        }
    }
}
