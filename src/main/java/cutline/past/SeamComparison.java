package cutline.past;

import com.google.common.collect.Sets;
import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.archive.Sources;
import cutline.archive.Withdrawal;
import cutline.base.Refused;
import cutline.bson.Fingerprint;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.fold.Folded;
import cutline.fold.Unfoldable;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Folds both sides of a {@link Seam} at its time, a piece at a time, and finds the collections that differ. */
public final class SeamComparison {
    private static final long PIECE_BYTES = 256 << 20;

    private final RunReader reader;
    private final Seam seam;
    private final Map<UUID, String> compared = new HashMap<>();
    private final Set<String> differing = new TreeSet<>();
    private final Deque<KeyRange> pieces = new ArrayDeque<>();

    /** @param only the one {@code DB.COLLECTION} to compare, as applications name it; null for all */
    public SeamComparison(RunReader reader, GroupView view, Seam seam, @Nullable String only) {
        this.reader = reader;
        this.seam = seam;
        GroupAt before = new GroupAt(reader, view.sourcesBefore(seam));
        GroupAt after = new GroupAt(reader, view.sourcesAt(seam.time()));
        Stream.concat(before.catalog().stream(), after.catalog().stream())
                .filter(Comparables::hasExactDocuments)
                .filter(entry -> only == null || only.equals(nameOf(entry)))
                .forEach(entry -> compare(entry, before.collection(entry.uuid()), after.collection(entry.uuid())));
        List<KeyRange> ranges = only == null
                ? List.of(KeyRange.ALL)
                : compared.keySet().stream().map(KeyRange::of).toList();
        for (KeyRange range : ranges) {
            pieces.addAll(range.cutAt(unlessRefused(range, () -> after.splitPoints(range, PIECE_BYTES))
                    .orElse(List.of())));
        }
    }

    public Seam seam() {
        return seam;
    }

    public boolean isDone() {
        return pieces.isEmpty();
    }

    /** Compares the next piece. {@code view} may be a newer one, as layers are merged meanwhile. */
    public void step(GroupView view, Seam sameSeam) {
        KeyRange piece = pieces.getFirst();
        Map<UUID, Fingerprint> before = sums(view.sourcesBefore(sameSeam), piece);
        Map<UUID, Fingerprint> after = sums(view.sourcesAt(seam.time()), piece);
        Sets.union(before.keySet(), after.keySet()).stream()
                .filter(uuid -> !Objects.equals(before.get(uuid), after.get(uuid)))
                .map(compared::get)
                .forEach(differing::add);
        pieces.removeFirst();
    }

    /** Whole once it {@link #isDone}. */
    public List<String> differing() {
        return List.copyOf(differing);
    }

    /** A copy that leaves a collection out says nothing against the log. */
    private void compare(CatalogEntry entry, Optional<CatalogEntry> before, Optional<CatalogEntry> after) {
        if (after.filter(CatalogEntry::isExcluded).isPresent()) {
            return;
        }
        if (before.isPresent() && after.isPresent() && isAlike(before.get(), after.get())) {
            compared.put(entry.uuid(), nameOf(entry));
        } else {
            differing.add(nameOf(entry));
        }
    }

    private static boolean isAlike(CatalogEntry before, CatalogEntry after) {
        return !before.isExcluded()
                && before.namespace().equals(after.namespace())
                && (!Comparables.isRestored(before)
                        || Definitions.differentOption(before.options(), after.options())
                                .or(() -> Definitions.differentIndex(before.indexes(), after.indexes()))
                                .isEmpty());
    }

    private Map<UUID, Fingerprint> sums(Sources sources, KeyRange piece) {
        GroupAt state = new GroupAt(reader, sources);
        return unlessRefused(piece, () -> LargeDocuments.inTurnFor(state.runsFor(piece), () -> sums(state, piece)))
                .orElse(Map.of());
    }

    private Map<UUID, Fingerprint> sums(GroupAt state, KeyRange piece) {
        Map<UUID, Fingerprint> sums = new HashMap<>();
        try (Cursor<Folded> documents = state.documents(piece)) {
            documents.forEachRemaining(document -> {
                UUID uuid = document.key().collection();
                if (compared.containsKey(uuid)) {
                    sums.put(
                            uuid,
                            sums.getOrDefault(uuid, Fingerprint.NOTHING).with(RawDocument.of(document.bytes()), false));
                }
            });
        }
        return sums;
    }

    /** What one side cannot give, and never will, is not known to be the same. */
    private <T> Optional<T> unlessRefused(KeyRange range, Supplier<T> reading) {
        try {
            return Optional.of(reading.get());
        } catch (Refused | Unfoldable never) {
            compared.forEach((uuid, name) -> {
                if (uuid.equals(range.from().collection()) || range.contains(Key.first(uuid))) {
                    differing.add(name);
                }
            });
            return Optional.empty();
        }
    }

    private static String nameOf(CatalogEntry entry) {
        return Withdrawal.visible(entry.namespace());
    }
}
