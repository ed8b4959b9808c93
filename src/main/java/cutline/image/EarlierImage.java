package cutline.image;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.PeekingIterator;
import com.mongodb.MongoNamespace;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.RunSet;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group held at a time that its snapshots no longer reach, from a later copy and the log in between. A document or
 * collection that the log does not mention was as it was copied. One that it first mentions by an insert did not exist. Of
 * any other nothing is known, so the image leaves its collection out, as it would an excluded one.
 */
final class EarlierImage {
    private static final KeyRange CATALOG = KeyRange.of(Key.CATALOG);

    /** The cluster's accounts are the config group's. No restore reads a shard's. */
    private static final Set<String> OWN_ACCOUNTS = Set.of("admin.system.users", "admin.system.roles");

    private final RunReader reader;
    private final RunSet copy;
    private final RunSet log;
    private final ClusterTime time;
    private final ClusterTime copiedBy;
    private final Runnable progressed;

    /** @param copiedBy no document of {@code copy} was read later, and none before {@code time} */
    record Copy(List<RunRef> runs, ClusterTime copiedBy) {}

    /**
     * @param images in order of key, with the catalog's
     * @param leftOut each {@code DB} or {@code DB.COLLECTION} that is not known until the copy, under every name that it had
     * @param isWhole whether it and the log give all that the copy has
     */
    record Known(Cursor<Version> images, List<String> leftOut, boolean isWhole) {}

    private EarlierImage(RunReader reader, GroupView stored, Copy copy, ClusterTime time, Runnable progressed) {
        this.reader = reader;
        this.copy = RunSet.of(copy.runs());
        this.log = stored.logRuns(time, copy.copiedBy());
        this.time = time;
        this.copiedBy = copy.copiedBy();
        this.progressed = progressed;
    }

    /**
     * Empty if what is unknown has no name, or is a table of the server's that a restore reads.
     *
     * @param droppedAt the namespace that was dropped at a time, which the log does not keep
     */
    static Optional<Known> at(
            ClusterTime time,
            Copy copy,
            GroupView stored,
            RunReader reader,
            Function<ClusterTime, Optional<String>> droppedAt,
            Runnable progressed) {
        return stored.isLogWhole(time, copy.copiedBy())
                ? new EarlierImage(reader, stored, copy, time, progressed).known(droppedAt)
                : Optional.empty();
    }

    private Optional<Known> known(Function<ClusterTime, Optional<String>> droppedAt) {
        if (logHas(change -> Fill.Logged.of(change).isPresent())) {
            return Optional.empty();
        }
        ListMultimap<Key, Version> edits = editsOfOldCollections();
        List<CatalogEntry> catalog = new ArrayList<>();
        Set<String> unknown = new TreeSet<>();
        for (Version image :
                untouched(CATALOG, change -> !edits.containsKey(change.key())).toList()) {
            catalog.add(asItWas(CatalogEntry.fromBytes(image.body()), edits.removeAll(image.key()), unknown));
        }
        for (List<Version> ofDropped : Multimaps.asMap(edits).values()) {
            // An edit before the drop would need an entry to be applied to.
            Optional<String> name = Optional.of(ofDropped.getFirst())
                    .filter(first -> first.kind() == Version.Kind.DELETE)
                    .flatMap(drop -> droppedAt.apply(drop.time()));
            if (name.isEmpty()) {
                return Optional.empty();
            }
            unknown.add(name.get());
        }
        boolean isWhole = unknown.isEmpty() && !logHas(CatalogEdit::isExclusion);
        unknown.removeAll(OWN_ACCOUNTS);
        if (unknown.stream().map(Withdrawal::scopeFor).anyMatch(Objects::isNull)) {
            return Optional.empty();
        }
        List<String> scopes = unknown.stream()
                .flatMap(name -> Stream.ofNullable(Withdrawal.scopeFor(name)))
                .distinct()
                .toList();
        return Optional.of(new Known(images(catalog), scopes, isWhole));
    }

    /** Those that existed at the time. */
    private ListMultimap<Key, Version> editsOfOldCollections() {
        Set<Key> old = Set.copyOf(firstOfEachKey(changes(CATALOG))
                .filter(first -> first.kind() != Version.Kind.INSERT)
                .map(Version::key)
                .toList());
        return ArrayListMultimap.create(Multimaps.index(
                changes(CATALOG).filter(edit -> old.contains(edit.key())).toList(), Version::key));
    }

    /** If it is not known, its names are added to {@code unknown}. */
    private CatalogEntry asItWas(CatalogEntry copied, List<Version> edits, Set<String> unknown) {
        if (copied.isExcluded() && edits.stream().allMatch(CatalogEdit::isExclusion)) {
            return copied;
        }
        if (edits.isEmpty() && (isAboutTheServer(copied) || isKnown(KeyRange.of(copied.uuid())))) {
            return copied;
        }
        List<String> names = Stream.concat(
                        edits.stream().flatMap(EarlierImage::namesInRename), Stream.of(copied.namespace()))
                .toList();
        unknown.addAll(names);
        MongoNamespace first = new MongoNamespace(names.getFirst());
        return new CatalogEntry(
                        first.getDatabaseName(),
                        first.getCollectionName(),
                        copied.uuid(),
                        copied.options(),
                        copied.indexes())
                .markedExcluded();
    }

    /** {@code addShard} writes there, and may date that after the joining. No restore reads a shard's, so the copy will do. */
    private static boolean isAboutTheServer(CatalogEntry entry) {
        return entry.namespace().equals("admin.system.version");
    }

    /** The old one and then the new one, which the copy lacks if it read the catalog first. Empty for any other edit. */
    private static Stream<String> namesInRename(Version edit) {
        return Stream.of(edit)
                .filter(each -> each.kind() == Version.Kind.DDL)
                .map(command -> RawDocument.of(command.body()))
                .filter(command -> command.find("renameCollection") != null)
                .flatMap(command ->
                        Stream.of("renameCollection", "to").flatMap(name -> Stream.ofNullable(command.find(name))))
                .map(Field::string);
    }

    private Cursor<Version> images(List<CatalogEntry> catalog) {
        List<Version> entries = catalog.stream()
                .map(entry -> new Version(entry.key(), time, 0, Version.Kind.IMAGE, entry.toBytes()))
                .toList();
        List<KeyRange> ranges = Stream.concat(
                        Stream.of(CATALOG),
                        catalog.stream().filter(entry -> !entry.isExcluded()).map(entry -> KeyRange.of(entry.uuid())))
                .toList();
        Set<UUID> asCopied = catalog.stream()
                .filter(EarlierImage::isAboutTheServer)
                .map(CatalogEntry::uuid)
                .collect(Collectors.toSet());
        return Cursor.concat(
                ranges,
                range -> range.equals(CATALOG)
                        ? Cursor.of(entries)
                        : untouched(
                                range, change -> !asCopied.contains(change.key().collection())));
    }

    private boolean logHas(Predicate<Version> edit) {
        try (Cursor<Version> changes = changes(CATALOG).filter(edit)) {
            return changes.hasNext();
        }
    }

    private boolean isKnown(KeyRange range) {
        try (Cursor<Version> changes = firstOfEachKey(changes(range))) {
            return Iterators.all(changes, change -> change.kind() == Version.Kind.INSERT);
        }
    }

    private Cursor<Version> untouched(KeyRange range, Predicate<Version> by) {
        Cursor<Version> changes = changes(range).filter(by);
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
