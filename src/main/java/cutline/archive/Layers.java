package cutline.archive;

import cutline.base.ClusterTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What compaction has made of a group's log.
 *
 * @param nextLogLink the first link of the log chain whose slice is in no layer
 * @param reached the log was settled through this time at the link before {@code nextLogLink}
 * @param expired changes up to this time may have been dropped, so a base that starts earlier is of no use
 * @param layers in the order of their slices
 * @param verdicts on the seams that have been compared; an older release drops them
 */
public record Layers(
        long nextLogLink,
        ClusterTime reached,
        ClusterTime expired,
        List<Layer> layers,
        List<Base> bases,
        @Nullable Draft layerDraft,
        @Nullable Draft baseDraft,
        @Nullable List<Seam.Verdict> verdicts) {
    public static final Layers EMPTY =
            new Layers(0, ClusterTime.MIN, ClusterTime.MIN, List.of(), List.of(), null, null, null);

    /** The state of a group that has nothing left, and whose log ends before {@code nextLogLink}. */
    public static Layers allExpired(long nextLogLink, ClusterTime settled) {
        return new Layers(nextLogLink, settled, settled, List.of(), List.of(), null, null, null);
    }

    /** Takes in the log's links up to but not including {@code nextLink}. They may have held no slice. */
    public Layers absorbing(long nextLink, ClusterTime settled, List<Layer> added) {
        List<Layer> all = Stream.concat(layers.stream(), added.stream()).toList();
        return new Layers(nextLink, settled, expired, all, bases, layerDraft, baseDraft, verdicts);
    }

    /** Puts {@code merged} in the place of its inputs, unless one of them has expired meanwhile. */
    public Layers replacing(List<Layer> inputs, Layer merged) {
        List<Layer> all = new ArrayList<>(layers);
        if (all.containsAll(inputs)) {
            all.set(all.indexOf(inputs.getFirst()), merged);
            all.removeAll(inputs);
        }
        return new Layers(nextLogLink, reached, expired, all, bases, null, baseDraft, verdicts);
    }

    public Layers withBase(Base base) {
        return new Layers(
                nextLogLink, reached, expired, layers, LedgerState.plus(bases, base), layerDraft, null, verdicts);
    }

    public Layers withLayerDraft(@Nullable Draft draft) {
        return new Layers(nextLogLink, reached, expired, layers, bases, draft, baseDraft, verdicts);
    }

    public Layers withBaseDraft(@Nullable Draft draft) {
        return new Layers(nextLogLink, reached, expired, layers, bases, layerDraft, draft, verdicts);
    }

    public Optional<Seam.Verdict> verdictOn(Seam seam) {
        return Objects.requireNonNullElse(verdicts, List.<Seam.Verdict>of()).stream()
                .filter(verdict -> verdict.seam().equals(seam.id()))
                .findAny();
    }

    /** Keeps only the verdicts on {@code seams} besides. */
    public Layers withVerdict(Seam.Verdict verdict, List<Seam> seams) {
        List<Seam.Verdict> others =
                seams.stream().flatMap(seam -> verdictOn(seam).stream()).toList();
        return new Layers(
                nextLogLink, reached, expired, layers, bases, layerDraft, baseDraft, LedgerState.plus(others, verdict));
    }

    /** Drops {@code unneeded} bases, and the layers that hold nothing after {@code through}. */
    public Layers expiring(List<Base> unneeded, ClusterTime through) {
        ClusterTime dropped = layers.stream()
                .map(Layer::newest)
                .filter(newest -> !newest.isAfter(through))
                .reduce(expired, ClusterTime::max);
        return new Layers(
                nextLogLink,
                reached,
                dropped,
                layers.stream().filter(layer -> layer.newest().isAfter(through)).toList(),
                LedgerState.without(bases, unneeded::contains),
                layerDraft,
                baseDraft,
                verdicts);
    }

    /** Every manifest that this state names. */
    public List<String> manifests() {
        Stream<String> drafts =
                Stream.of(layerDraft, baseDraft).filter(Objects::nonNull).map(Draft::manifest);
        Stream<String> finished = Stream.concat(
                layers.stream().map(Layer::manifest), bases.stream().map(Base::manifest));
        return Stream.concat(finished, drafts).toList();
    }
}
