package cutline.retention;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import cutline.store.ObjectStore;
import cutline.store.ThrottledCalls;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends deletes a few at a time. The store's own retries would take all that its limit allows, so an agent pauses between
 * batches, and for longer once it has been throttled, to leave room for the log. For one thread. The numbers are explained in
 * journal/compaction-at-size.md.
 */
public final class DeletePace {
    private static final int AT_ONCE = 16;

    /** 50 deletes a second, so that 49 groups together stay under the 3,500 writes that S3 allows one partition. */
    private static final Duration AGENTS_PAUSE = Duration.ofMillis(320);

    /** Ten minutes' worth. Then the store is looked at again, in case it was put back. */
    private static final int MOST_IN_A_ROUND = 30_000;

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);

    /** Each batch that goes through takes this share off the pause. */
    private static final int RECOVERY_STEPS = 20;

    private final Duration shortest;
    private final int most;
    private final Consumer<Duration> sleep;
    private Duration pause;

    private DeletePace(Duration shortest, int most, Consumer<Duration> sleep) {
        this.shortest = shortest;
        this.most = most;
        this.sleep = sleep;
        this.pause = shortest;
    }

    public static DeletePace ofAgent(Consumer<Duration> sleep) {
        return new DeletePace(AGENTS_PAUSE, MOST_IN_A_ROUND, sleep);
    }

    /** Someone is waiting, so it goes as fast as the store allows. */
    public static DeletePace ofCommand() {
        return new DeletePace(Duration.ZERO, Integer.MAX_VALUE, _ -> {});
    }

    /** False if there were more keys than one round takes. */
    boolean delete(ObjectStore store, Iterable<String> keys) {
        long deleted = 0;
        for (List<String> batch : Iterables.partition(keys, AT_ONCE)) {
            if (deleted >= most) {
                return false;
            }
            if (deleted > 0 && pause.isPositive()) {
                sleep.accept(pause);
            }
            deleteBatch(store, batch);
            deleted += batch.size();
        }
        return true;
    }

    private void deleteBatch(ObjectStore store, List<String> batch) {
        boolean throttled = ThrottledCalls.areAmong(() -> store.each(batch, key -> {
            store.delete(key);
            return key;
        }));
        pause = throttled
                ? Comparators.min(LONGEST_PAUSE, pause.multipliedBy(2))
                : Comparators.max(shortest, pause.minus(pause.dividedBy(RECOVERY_STEPS)));
    }
}
