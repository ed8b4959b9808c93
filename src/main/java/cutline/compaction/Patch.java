package cutline.compaction;

import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a base needs in order to do without the sources of a small restore by files: the filled collections alone. The new base
 * lists the runs of the old one beside these, and keeps its {@link Base#from}, so the same log is folded onto it. That log has
 * the fills. A drop of each collection just after its fill, which only this base holds, has every release pass over them.
 * See journal/patched-bases.md.
 */
record Patch(Images images, List<RunRef> kept) implements Rewrite.Source {
    /** Each becomes a run of its own. */
    private static final int MOST_COLLECTIONS = 256;

    /** The old base must be this many times as large as what is added, with what it holds of dropped collections. */
    private static final int LEAST_GAIN = 8;

    /** After any ordinal of the arm's own entry. */
    private static final long DROP_ORDINAL = Integer.MAX_VALUE;

    /**
     * Empty where a whole new base is better or is needed.
     *
     * @param leastBytes a base with fewer is soon written again
     */
    static Optional<Patch> of(Base old, Images images, GroupView view, ClusterTime floor, long leastBytes) {
        GroupAt state = images.state();
        // Deleting a backup removes its image's folder, whatever else names it.
        boolean lasts = view.isCompacted(old) && !view.sourcesAt(old.time()).mayHoldWrongIds();
        // The old runs would outlive the ErasureDeadline of an earlier change.
        boolean isRecent = view.layers().layers().stream()
                .noneMatch(layer ->
                        layer.newest().isAfter(old.from()) && layer.oldest().isBefore(floor));
        if (!lasts
                || !isRecent
                || old.rawBytes() < leastBytes
                || state.fills().size() > MOST_COLLECTIONS
                || !state.fills().stream().allMatch(logged -> canBeOverridden(logged, state))) {
            return Optional.empty();
        }
        Patch patch = new Patch(images, view.runsOf(old.manifest()));
        long added = patch.filled().mapToLong(state::estimateBytes).sum();
        return Optional.of(patch).filter(_ -> LEAST_GAIN * (added + patch.droppedBytes()) <= old.rawBytes());
    }

    /**
     * Only what follows the drop counts, and the places of a capped collection's documents are versions from before it. The
     * times after a restore from another store wait for a base with a later start.
     */
    private static boolean canBeOverridden(Fill.Logged logged, GroupAt state) {
        return logged.at().isBefore(state.time())
                && !state.isCapped(Key.first(logged.fill().collection()))
                && logged.fill().from() == null;
    }

    @Override
    public List<RunRef> runsFor(KeyRange range) {
        return filledIn(range).flatMap(part -> images.runsFor(part).stream()).toList();
    }

    @Override
    public List<Key> splitPoints(KeyRange range, long pieceBytes) {
        return filledIn(range)
                .flatMap(part -> Stream.concat(Stream.of(part.from()), images.splitPoints(part, pieceBytes).stream()))
                .filter(point -> point.compareTo(range.from()) > 0)
                .distinct()
                .toList();
    }

    @Override
    public Cursor<Version> versions(KeyRange range) {
        List<Version> catalog = images.state().fills().stream()
                .flatMap(this::entryAfter)
                .filter(version -> range.contains(version.key()))
                .sorted()
                .toList();
        return Cursor.merge(
                List.of(Cursor.of(catalog), Cursor.concat(filledIn(range).toList(), images::versions)));
    }

    private Stream<Version> entryAfter(Fill.Logged logged) {
        GroupAt state = images.state();
        CatalogEntry entry = state.collection(logged.fill().collection()).orElseThrow();
        return Stream.of(
                new Version(entry.key(), logged.at(), DROP_ORDINAL, Version.Kind.DELETE, new byte[0]),
                new Version(entry.key(), state.time(), 0, Version.Kind.IMAGE, entry.toBytes()));
    }

    private Stream<KeyRange> filled() {
        return images.state().fills().stream()
                .map(logged -> KeyRange.of(logged.fill().collection()))
                .sorted(Comparator.comparing(KeyRange::from));
    }

    private Stream<KeyRange> filledIn(KeyRange range) {
        return filled().flatMap(whole -> whole.within(range).stream());
    }

    private long droppedBytes() {
        Set<UUID> live = Stream.concat(
                        Stream.of(Key.CATALOG),
                        images.state().catalog().stream().map(CatalogEntry::uuid))
                .collect(Collectors.toSet());
        return RunRef.rawBytes(kept.stream()
                .filter(run -> !live.contains(run.firstKey().collection())
                        && !live.contains(run.lastKey().collection()))
                .toList());
    }
}
