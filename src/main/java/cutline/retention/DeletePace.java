package cutline.retention;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import cutline.store.ObjectStore;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends deletes a few at a time, and slows down when the store refuses some. For one thread. The numbers are explained in
 * journal/compaction-at-size.md.
 */
public final class DeletePace {
    private static final int AT_ONCE = 16;

    /** 50 deletes a second, so that 49 groups together stay under the 3,500 writes that S3 allows one partition. */
    private static final Duration AGENTS_PAUSE = Duration.ofMillis(320);

    /** Ten minutes' worth. Then the store is looked at again, in case it was put back. */
    private static final int MOST_IN_A_ROUND = 30_000;

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);
    private static final int MOST_REFUSALS_IN_A_ROW = 8;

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

    /** Someone is waiting, so it pauses only once the store has refused. */
    public static DeletePace ofCommand() {
        return new DeletePace(Duration.ZERO, Integer.MAX_VALUE, Uninterruptibles::sleepUninterruptibly);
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

    private record Refusal(String key, StoreUnavailable cause) {}

    private void deleteBatch(ObjectStore store, List<String> batch) {
        List<String> left = batch;
        int fruitless = 0;
        while (true) {
            List<Refusal> refusals = store.each(left, key -> tryDelete(store, key)).stream()
                    .flatMap(Optional::stream)
                    .toList();
            if (refusals.isEmpty()) {
                pause = Comparators.max(shortest, pause.minus(pause.dividedBy(RECOVERY_STEPS)));
                return;
            }
            fruitless = refusals.size() < left.size() ? 0 : fruitless + 1;
            if (fruitless == MOST_REFUSALS_IN_A_ROW) {
                throw refusals.getFirst().cause();
            }
            pause = Comparators.min(LONGEST_PAUSE, Comparators.max(AGENTS_PAUSE, pause.multipliedBy(2)));
            sleep.accept(pause);
            left = refusals.stream().map(Refusal::key).toList();
        }
    }

    private static Optional<Refusal> tryDelete(ObjectStore store, String key) {
        try {
            store.delete(key);
            return Optional.empty();
        } catch (StoreUnavailable refused) {
            return Optional.of(new Refusal(key, refused));
        }
    }
}
