package cutline.work;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.ToDoubleFunction;

/** Seconds, by {@link Cause}. */
public record Spent(double computing, double store, double peers, double disk, double server, double others) {
    public static final Spent NOTHING = by(_ -> 0);

    public static Spent by(ToDoubleFunction<Cause> seconds) {
        return new Spent(
                seconds.applyAsDouble(Cause.COMPUTING),
                seconds.applyAsDouble(Cause.STORE),
                seconds.applyAsDouble(Cause.PEERS),
                seconds.applyAsDouble(Cause.DISK),
                seconds.applyAsDouble(Cause.SERVER),
                seconds.applyAsDouble(Cause.OTHERS));
    }

    public static Spent allOn(Cause only, double seconds) {
        return by(cause -> cause == only ? seconds : 0);
    }

    public double on(Cause cause) {
        return switch (cause) {
            case COMPUTING -> computing;
            case STORE -> store;
            case PEERS -> peers;
            case DISK -> disk;
            case SERVER -> server;
            case OTHERS -> others;
        };
    }

    public double total() {
        return own() + others;
    }

    /** All but the wait for others. */
    public double own() {
        return computing + store + peers + disk + server;
    }

    public Spent plus(Spent more) {
        return by(cause -> on(cause) + more.on(cause));
    }

    public Spent minus(Spent less) {
        return by(cause -> on(cause) - less.on(cause));
    }

    /** The same shares of another total. Of no time at all, everything goes to {@link Cause#OTHERS}. */
    public Spent scaledTo(double seconds) {
        double total = total();
        return total > 0 ? by(cause -> on(cause) * seconds / total) : allOn(Cause.OTHERS, seconds);
    }

    /** The largest part of {@link #own}. */
    public Cause chief() {
        return Arrays.stream(Cause.values())
                .filter(cause -> cause != Cause.OTHERS)
                .max(Comparator.comparingDouble(this::on))
                .orElseThrow();
    }
}
