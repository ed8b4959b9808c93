package cutline.store;

import cutline.base.Parallel;
import java.time.Duration;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Sends a read a second time when it is far slower than others of its size, and takes the first answer. A reader needs its
 * ranges in order, so one that hangs until its timeout would hold up all the rest.
 */
final class HedgedReads {
    /** So a store that is slow for everyone gets few extra requests. */
    static final int READS_FOR_EACH_HEDGE = 20;

    private static final int MOST_HEDGES_SAVED = 10;
    private static final int TIMES_THE_USUAL = 4;
    private static final long LEAST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int READS_IN_THE_AVERAGE = 16;

    private final long[] usualNanosBySize = new long[Integer.SIZE + 1];
    private int credit = READS_FOR_EACH_HEDGE;

    <T> T read(int bytes, Supplier<T> read) {
        int size = Integer.numberOfLeadingZeros(bytes);
        long began = System.nanoTime();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            T answer = Parallel.await(race(new ExecutorCompletionService<>(threads), read, patienceNanos(size)));
            answered(size, System.nanoTime() - began);
            return answer;
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        } finally {
            threads.shutdownNow();
        }
    }

    private <T> Future<T> race(CompletionService<T> sent, Supplier<T> read, long patienceNanos)
            throws InterruptedException {
        Future<T> first = sent.submit(read::get);
        if (sent.poll(patienceNanos, TimeUnit.NANOSECONDS) != null || !takeCredit()) {
            return first;
        }
        Future<T> _ = sent.submit(read::get);
        Future<T> sooner = sent.take();
        return sooner.state() == Future.State.SUCCESS ? sooner : sent.take();
    }

    private synchronized long patienceNanos(int size) {
        return Math.max(LEAST_WAIT_NANOS, TIMES_THE_USUAL * usualNanosBySize[size]);
    }

    private synchronized boolean takeCredit() {
        if (credit < READS_FOR_EACH_HEDGE) {
            return false;
        }
        credit -= READS_FOR_EACH_HEDGE;
        return true;
    }

    private synchronized void answered(int size, long nanos) {
        long usual = usualNanosBySize[size];
        usualNanosBySize[size] = usual == 0 ? nanos : usual + (nanos - usual) / READS_IN_THE_AVERAGE;
        credit = Math.min(credit + 1, MOST_HEDGES_SAVED * READS_FOR_EACH_HEDGE);
    }
}
