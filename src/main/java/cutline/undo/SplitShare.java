package cutline.undo;

import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.undo.SplitFinder.Touched;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link PlanShare} knows of split transactions. It settles those whose documents are all its own, and passes on its
 * count for each of the others.
 *
 * @param first the oldest of the {@code settled} ones that are split
 * @param cutAt from this time on {@code open} lacks some, as it had grown too long for a control row
 */
public record SplitShare(
        long settled,
        List<SplitTransaction> first,
        List<Touched> open,
        @Nullable ClusterTime cutAt) {
    private static final long OPEN_BYTES = 1 << 20;

    /** {@code source} visits them oldest first. */
    static SplitShare of(Consumer<Consumer<Touched>> source) {
        Builder builder = new Builder();
        source.accept(builder::add);
        return new SplitShare(builder.settled, builder.first, builder.open, builder.cutAt);
    }

    /** Of all the shares of one plan. It has none open, and does not count those that some share may have left out. */
    static SplitShare sum(List<SplitShare> shares) {
        ClusterTime cutAt = shares.stream()
                .map(SplitShare::cutAt)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
        Map<List<Long>, Touched> joined = new HashMap<>();
        shares.stream()
                .flatMap(share -> share.open.stream())
                .filter(touched -> cutAt == null || touched.found().time().isBefore(cutAt))
                .forEach(touched ->
                        joined.merge(List.of(touched.found().time().value(), touched.id()), touched, Touched::plus));
        List<SplitTransaction> split = joined.values().stream()
                .filter(Touched::isSplit)
                .map(Touched::found)
                .toList();
        return new SplitShare(
                split.size() + shares.stream().mapToLong(SplitShare::settled).sum(),
                Stream.concat(split.stream(), shares.stream().flatMap(share -> share.first.stream()))
                        .sorted(Comparator.comparing(SplitTransaction::time))
                        .limit(PlanShare.SAMPLES)
                        .toList(),
                List.of(),
                cutAt);
    }

    private static final class Builder {
        final List<SplitTransaction> first = new ArrayList<>();
        final List<Touched> open = new ArrayList<>();
        long settled;
        long openBytes;

        @Nullable
        ClusterTime cutAt;

        void add(Touched touched) {
            if (!touched.shared()) {
                if (touched.isSplit() && ++settled <= PlanShare.SAMPLES) {
                    first.add(touched.found());
                }
            } else if (openBytes < OPEN_BYTES) {
                open.add(touched);
                openBytes += Records.toBytes(touched).length;
            } else if (cutAt == null) {
                cutAt = touched.found().time();
            }
        }
    }
}
