package cutline.base;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs blocking work side by side. The first failure interrupts the rest and is thrown as it was. */
public final class Parallel {
    /** So many calls only wait for replies. Starting 48 of the system's threads would take longer than their round trip. */
    private static final int LEAST_VIRTUAL_THREADS =
            Math.max(64, Runtime.getRuntime().availableProcessors() + 1);

    private Parallel() {}

    /** Results come in the order of {@code items}. */
    public static <T, R> List<R> map(int threads, Collection<T> items, Function<T, R> work) {
        Thread.Builder kind = threads >= LEAST_VIRTUAL_THREADS
                ? Thread.ofVirtual()
                : Thread.ofPlatform().daemon();
        ExecutorService pool = Executors.newFixedThreadPool(threads, kind.factory());
        try {
            CompletionService<R> finished = new ExecutorCompletionService<>(pool);
            List<Future<R>> results = new ArrayList<>();
            for (T item : items) {
                results.add(finished.submit(() -> work.apply(item)));
            }
            for (int i = 0; i < results.size(); i++) {
                await(finished.take());
            }
            return results.stream().map(Future::resultNow).toList();
        } catch (InterruptedException e) {
            throw cancelled();
        } finally {
            pool.shutdownNow();
        }
    }

    public static <T, R> Stream<R> flatMap(int threads, Collection<T> items, Function<T, List<R>> work) {
        return map(threads, items, work).stream().flatMap(List::stream);
    }

    /** Waits for work that was started elsewhere, and throws what it threw. */
    public static <T> T await(Future<T> work) {
        try {
            return work.get();
        } catch (ExecutionException e) {
            throw thrownBy(e);
        } catch (InterruptedException e) {
            throw cancelled();
        }
    }

    /** What the work itself threw. */
    public static RuntimeException thrownBy(ExecutionException work) {
        Throwable cause = work.getCause() == null ? work : work.getCause();
        Throwables.throwIfUnchecked(cause);
        return new IllegalStateException(cause);
    }

    /** What to throw after an interrupt. It keeps the thread interrupted. */
    public static CancellationException cancelled() {
        Thread.currentThread().interrupt();
        return new CancellationException("interrupted");
    }

    public static <T> void forEach(int threads, Collection<T> items, Consumer<T> work) {
        map(threads, items, item -> {
            work.accept(item);
            return true;
        });
    }
}
