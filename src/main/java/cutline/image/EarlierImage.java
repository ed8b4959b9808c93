package cutline.image;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a group held at a time that its snapshots no longer reach, from a later copy and the log in between. A document or
 * collection that the log does not mention was as it was copied. One that it first mentions by an insert did not exist. Of
 * any other nothing is known, and there is then no such image. A new shard seldom has one of those.
 */
final class EarlierImage {
    private final RunReader reader;
    private final RunSet copy;
    private final RunSet log;
    private final ClusterTime time;
    private final ClusterTime copiedBy;
    private final Runnable progressed;

    /** @param copiedBy no document of {@code copy} was read later, and none before {@code time} */
    record Copy(List<RunRef> runs, ClusterTime copiedBy) {}

    private EarlierImage(RunReader reader, GroupView stored, Copy copy, ClusterTime time, Runnable progressed) {
        this.reader = reader;
        this.copy = RunSet.of(copy.runs());
        this.log = stored.logRuns(time, copy.copiedBy());
        this.time = time;
        this.copiedBy = copy.copiedBy();
        this.progressed = progressed;
    }

    /** The images of {@code time}, the catalog's among them, in order of key. */
    static Optional<Cursor<Version>> at(
            ClusterTime time, Copy copy, GroupView stored, RunReader reader, Runnable progressed) {
        return stored.isLogWhole(time, copy.copiedBy())
                ? new EarlierImage(reader, stored, copy, time, progressed).images()
                : Optional.empty();
    }

    private Optional<Cursor<Version>> images() {
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        if (hasUnloggedWrites(catalog)) {
            return Optional.empty();
        }
        List<KeyRange> ranges = new ArrayList<>(List.of(catalog));
        ranges.addAll(untouched(catalog)
                .map(entry -> KeyRange.of(CatalogEntry.fromBytes(entry.body()).uuid()))
                .toList());
        return ranges.stream().allMatch(this::isKnown)
                ? Optional.of(Cursor.concat(ranges, this::untouched))
                : Optional.empty();
    }

    private boolean hasUnloggedWrites(KeyRange catalog) {
        try (Cursor<Version> changes = changes(catalog)) {
            return Iterators.any(
                    changes,
                    change -> CatalogEdit.isExclusion(change)
                            || Fill.Logged.of(change).isPresent());
        }
    }

    private boolean isKnown(KeyRange range) {
        try (Cursor<Version> changes = firstOfEachKey(changes(range))) {
            return Iterators.all(changes, change -> change.kind() == Version.Kind.INSERT);
        }
    }

    private Cursor<Version> untouched(KeyRange range) {
        Cursor<Version> changes = changes(range);
        PeekingIterator<Version> ahead = Iterators.peekingIterator(changes);
        Cursor<Version> images = firstOfEachKey(scan(copy, range))
                .filter(image -> !skipsTo(ahead, image.key()))
                .map(image -> new Version(image.key(), time, image.ordinal(), image.kind(), image.body()));
        return Cursor.of(images, () -> {
            images.close();
            changes.close();
        });
    }

    private Cursor<Version> changes(KeyRange range) {
        return scan(log, range)
                .filter(change -> change.time().isAfter(time) && !change.time().isAfter(copiedBy));
    }

    private Cursor<Version> scan(RunSet runs, KeyRange range) {
        return reader.scan(runs.in(range), range).map(version -> {
            progressed.run();
            return version;
        });
    }

    /** Passes over the earlier keys, and says whether {@code key} comes next. */
    private static boolean skipsTo(PeekingIterator<Version> versions, Key key) {
        while (versions.hasNext() && versions.peek().key().compareTo(key) < 0) {
            versions.next();
        }
        return versions.hasNext() && versions.peek().key().equals(key);
    }

    private static Cursor<Version> firstOfEachKey(Cursor<Version> sorted) {
        PeekingIterator<Version> versions = Iterators.peekingIterator(sorted);
        return Cursor.until(() -> takeKey(versions), sorted::close);
    }

    private static @Nullable Version takeKey(PeekingIterator<Version> versions) {
        if (!versions.hasNext()) {
            return null;
        }
        Version first = versions.next();
        while (versions.hasNext() && versions.peek().key().equals(first.key())) {
            versions.next();
        }
        return first;
    }
}
