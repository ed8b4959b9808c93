package cutline.compaction;

import com.google.common.collect.Comparators;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How much time the layers of each tier span. For a week's history that is 30 seconds, about 5 minutes and an hour; a
 * shorter history scales all three down.
 */
public record Tiers(Duration small, Duration medium, Duration large) {
    static final int TOP = 2;

    private static final int HOURS_IN_A_WEEK = 168;
    private static final int MAX_LARGE_LAYERS = 1000;
    private static final int SMALL_IN_LARGE = 120;
    private static final int LEAST_FULL_BATCH = 16;
    private static final Duration SHORTEST_LARGE = Duration.ofSeconds(6);
    private static final Duration LONGEST_SMALL = Duration.ofSeconds(30);

    /** Consecutive layers that are to become one of {@code tier}. */
    record Batch(List<Layer> inputs, int tier) {}

    public static Tiers of(Duration retain) {
        Duration hour = Comparators.min(retain.dividedBy(HOURS_IN_A_WEEK), Duration.ofHours(1));
        // Every link of the chain lists every layer, so a very long history gets longer layers.
        Duration large = Comparators.max(Comparators.max(hour, SHORTEST_LARGE), retain.dividedBy(MAX_LARGE_LAYERS));
        long small = Math.clamp(large.toSeconds() / SMALL_IN_LARGE, 1, LONGEST_SMALL.toSeconds());
        long medium = (long) Math.sqrt((double) small * large.toSeconds());
        return new Tiers(Duration.ofSeconds(small), Duration.ofSeconds(medium), large);
    }

    /** How long an object outlives the last record that named it. */
    public Duration grace() {
        return large;
    }

    /** The highest tier comes first, so that a batch that is being merged stays the one that is due. */
    Optional<Batch> due(Layers state) {
        return due(state, TOP, large, medium).or(() -> due(state, TOP - 1, medium, small));
    }

    private static Optional<Batch> due(Layers state, int tier, Duration span, Duration lowerSpan) {
        List<Layer> candidates = state.layers().stream()
                .filter(layer -> layer.tier() == tier - 1)
                .toList();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        ClusterTime end = ClusterTime.of(candidates.getFirst().oldest().seconds() + span.toSeconds(), 0);
        // After a fast clock, cluster time stands still until the time of day has caught up, and no span ever ends.
        long most = Math.max(LEAST_FULL_BATCH, 2 * span.dividedBy(lowerSpan));
        List<Layer> inputs = candidates.stream()
                .limit(most)
                .takeWhile(layer ->
                        layer.equals(candidates.getFirst()) || layer.newest().isBefore(end))
                .toList();
        boolean moreToCome = state.reached().isBefore(end)
                || state.layers().stream()
                        .anyMatch(layer ->
                                layer.tier() < tier - 1 && layer.newest().isBefore(end));
        return inputs.size() == candidates.size() && inputs.size() < most && moreToCome
                ? Optional.empty()
                : Optional.of(new Batch(inputs, tier));
    }
}
