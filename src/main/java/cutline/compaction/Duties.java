package cutline.compaction;

import cutline.base.Clock;
import cutline.base.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Duties that share a thread, the most urgent first. One that fails sits out for a while, so that it holds up no other. */
final class Duties {
    private final List<Duty> inOrder;
    private final Clock clock;
    private final Supplier<Duration> afterFailure;
    private final BiConsumer<Duty, Failure> onFailure;
    private final Map<Duty, Duration> failedAt = new HashMap<>();

    /** @param step false if it found no work */
    record Duty(String task, BooleanSupplier step) {}

    Duties(List<Duty> inOrder, Clock clock, Supplier<Duration> afterFailure, BiConsumer<Duty, Failure> onFailure) {
        this.inOrder = inOrder;
        this.clock = clock;
        this.afterFailure = afterFailure;
        this.onFailure = onFailure;
    }

    /** Has {@code runner} take one step of the first that has work. False if none has. */
    boolean step(Predicate<BooleanSupplier> runner) {
        failedAt.values().removeIf(time -> clock.since(time).compareTo(afterFailure.get()) >= 0);
        for (Duty duty : inOrder) {
            try {
                if (!failedAt.containsKey(duty) && runner.test(duty.step())) {
                    return true;
                }
            } catch (Failure failure) {
                onFailure.accept(duty, failure);
                failedAt.put(duty, clock.uptime());
            }
        }
        return false;
    }

    boolean hasFailed() {
        return !failedAt.isEmpty();
    }
}
