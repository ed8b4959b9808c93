package cutline.past;

import com.google.common.collect.Iterators;
import cutline.archive.ArchiveView;
import cutline.archive.Group;
import cutline.archive.KeptBackup;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.past.DdlInFlight.Unfinished;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MissingObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What one group's base for a kept backup needs if its time lies inside a sharded {@code dropDatabase}. That is shown as not begun,
 * and the backup will have no log to show it from. So the base gets what the command has removed so far, as changes from before the
 * base's time. A fold passes over those, and over documents without a catalog entry, unless it is {@link #holding}.
 */
public final class UnfinishedDrops {
    /** No collection has this entry. A delete of it marks the start of each drop that the base can undo. */
    private static final Key STARTS = Key.ofCatalogEntry(Key.CATALOG);

    public static final UnfinishedDrops NONE = new UnfinishedDrops();

    private final List<Unfinished> drops;
    private final List<CatalogEntry> collections = new ArrayList<>();
    private final List<Version> changes = new ArrayList<>();
    private final List<Dropped> dropped = new ArrayList<>();

    private record Dropped(GroupAt holder, KeyRange range) {}

    private UnfinishedDrops() {
        drops = List.of();
    }

    UnfinishedDrops(Supplier<GroupsAt> unread, Group group) {
        drops = in(unread);
        GroupsAt groups = unread.get();
        for (Unfinished drop : drops) {
            changes.add(new Version(STARTS, drop.start(), changes.size(), Version.Kind.DELETE, new byte[0]));
            GroupAt holder = groups.holding(drop.start()).state(group.shard());
            for (CatalogEntry entry : holder.catalog()) {
                if (drop.drops(entry.db())
                        && groups.catalog(group.shard()).entry(entry.uuid()).isEmpty()) {
                    changes.add(new Version(entry.key(), groups.time(), 0, Version.Kind.REPLACE, entry.toBytes()));
                    collections.add(entry);
                    dropped.add(new Dropped(holder, KeyRange.of(entry.uuid())));
                }
            }
        }
        if (group.leads() && !drops.isEmpty()) {
            ClusterTime first = starts().getFirst();
            addDeletedRows(groups.holding(first).leadingCatalog(), first);
        }
        changes.sort(null);
        dropped.sort(Comparator.comparing(each -> each.range().from()));
    }

    public static UnfinishedDrops of(ArchiveView view, KeptBackup backup, Group group, RunReader reader) {
        return new UnfinishedDrops(groupsOf(view, backup, reader), group);
    }

    /** The time from which the log is needed to write the backup's bases. */
    public static ClusterTime earliestNeededBy(ArchiveView view, KeptBackup backup) {
        return in(groupsOf(view, backup, new RunReader(view.store()))).stream()
                .map(Unfinished::start)
                .reduce(backup.time(), ClusterTime::min);
    }

    /** See {@link GroupAt#holding}. Empty unless the {@code kept} base was written for a drop that began at {@code since}. */
    static Optional<GroupAt> holding(RunReader reader, Sources kept, ClusterTime since) {
        List<Key> starts = List.of(STARTS);
        return reader.read(kept.base().around(starts), starts).toCursor().toList().stream()
                .filter(start -> start.time().equals(since))
                .findAny()
                .map(_ -> GroupAt.holding(reader, new Sources(kept.base(), since, kept.log(), kept.time()), since));
    }

    /** Those that this group has dropped so far. */
    public List<CatalogEntry> collections() {
        return collections;
    }

    /** Oldest first. */
    public List<ClusterTime> starts() {
        return drops.stream().map(Unfinished::start).sorted().toList();
    }

    public Stream<RunRef> runsFor(KeyRange range) {
        return droppedIn(range).stream().flatMap(each -> each.holder().runsFor(each.range()).stream());
    }

    /** {@code images} are the group's own in {@code range}. */
    public Cursor<Version> addedTo(Cursor<Version> images, KeyRange range) {
        if (drops.isEmpty()) {
            return images;
        }
        Cursor<Iterator<Version>> documents = Cursor.concat(droppedIn(range), UnfinishedDrops::imagesOf);
        List<Iterator<Version>> sorted = List.of(
                images.map(this::withItsStart),
                Iterators.concat(documents),
                changes.stream().filter(change -> range.contains(change.key())).iterator());
        return Cursor.of(Iterators.mergeSorted(sorted, Comparator.naturalOrder()), () -> {
            documents.close();
            images.close();
        });
    }

    private void addDeletedRows(GroupCatalog config, ClusterTime since) {
        Stream.of(Routing.COLLECTIONS, Routing.CHUNKS, Routing.ZONES)
                .flatMap(table -> config.entry(table).stream())
                .forEach(table -> config.deletedAfter(table.namespace(), since)
                        .toList()
                        .forEach(row -> {
                            byte[] body = row.document().copy();
                            Key key = Key.of(table.uuid(), SortKey.ofId(body));
                            changes.add(new Version(key, row.time(), changes.size(), Version.Kind.REPLACE, body));
                            changes.add(new Version(key, row.time(), changes.size(), Version.Kind.DELETE, new byte[0]));
                        }));
    }

    private static Cursor<Iterator<Version>> imagesOf(Dropped collection) {
        GroupAt holder = collection.holder();
        return holder.documentsOrBlanks(collection.range())
                .map(document -> document.asImage(document.key(), holder.time(), holder.isCapped(document.key()))
                        .iterator());
    }

    /** A coordinator that was copied from the database does not say when it was inserted. */
    private Version withItsStart(Version image) {
        return drops.stream()
                .filter(drop -> drop.coordinator().equals(image.key()))
                .findAny()
                .map(drop -> new Version(image.key(), image.time(), drop.start().value(), image.kind(), image.body()))
                .orElse(image);
    }

    private List<Dropped> droppedIn(KeyRange range) {
        return dropped.stream()
                .flatMap(each -> each.range().within(range).map(part -> new Dropped(each.holder(), part)).stream())
                .toList();
    }

    private static Supplier<GroupsAt> groupsOf(ArchiveView view, KeptBackup backup, RunReader reader) {
        return () -> new GroupsAt(backup.time(), backup.groups(), ClusterAt.soundlyStored(view, backup.time(), reader));
    }

    /** Each shard is read afresh, so that only one's catalog is in memory at a time. */
    private static List<Unfinished> in(Supplier<GroupsAt> unread) {
        GroupsAt all = unread.get();
        return all.all().stream()
                .filter(_ -> all.isSharded())
                .flatMap(group -> ledBy(group, unread.get()).stream())
                .toList();
    }

    private static List<Unfinished> ledBy(Group group, GroupsAt groups) {
        try {
            return new DdlInFlight(group.shard(), groups)
                    .unfinished().stream().filter(Unfinished::isDrop).toList();
        } catch (Damaged | MissingObject | Unfoldable unreadable) {
            // No reader gets past this either, and it must hold up neither the floor nor another group's base.
            return List.of();
        }
    }
}
