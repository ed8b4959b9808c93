package cutline.selfcheck;

import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.run.RunRef;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A base or a layer that some restorable times are folded from.
 *
 * @param firstUse the first time that reads it
 * @param lastChange only an image that starts after this does without it
 * @param changesAfter for a layer, no base needs the runs that end at or before this; for a base, {@code MAX}
 */
record Dependency(
        String manifest, long storedBytes, ClusterTime firstUse, ClusterTime lastChange, ClusterTime changesAfter) {

    /** The bases and the layers after them, in order of their manifests' keys. */
    static List<Dependency> of(GroupView group, List<Base> bases) {
        ClusterTime from = earliestStart(bases);
        Stream<Dependency> layers = group.layers().layers().stream()
                .filter(layer -> layer.newest().isAfter(from))
                .map(layer -> of(layer, from));
        return Stream.concat(bases.stream().map(Dependency::of), layers)
                .sorted(Comparator.comparing(Dependency::manifest))
                .toList();
    }

    static ClusterTime earliestStart(List<Base> bases) {
        return bases.stream().map(Base::from).reduce(ClusterTime.MAX, ClusterTime::min);
    }

    boolean isBase() {
        return changesAfter.equals(ClusterTime.MAX);
    }

    boolean needs(RunRef run) {
        return isBase() || run.newest().isAfter(changesAfter);
    }

    static Dependency of(Base base) {
        return new Dependency(base.manifest(), base.storedBytes(), base.time(), base.from(), ClusterTime.MAX);
    }

    private static Dependency of(Layer layer, ClusterTime from) {
        return new Dependency(
                layer.manifest(),
                layer.storedBytes(),
                layer.oldest(),
                layer.newest().previous(),
                from);
    }
}
