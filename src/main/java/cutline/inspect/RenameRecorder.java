package cutline.inspect;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.bson.Field;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.PastRenames;
import cutline.control.PastRenames.Rename;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.past.GroupAt;
import cutline.past.Name;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies one group's {@link PastRenames} from its stored log, which a kept backup, a copy or an earlier store may come to outlive. */
public final class RenameRecorder {
    private final PastRenames renames;
    private final Group group;
    private final Map<Group, ClusterTime> recordedThrough = new HashMap<>();
    private final SetMultimap<Group, ClusterTime> recordedGaps = HashMultimap.create();

    public RenameRecorder(Control control, Group group) {
        this.renames = new PastRenames(control);
        this.group = group;
    }

    /** The leading group does it for removed shards too, whose agents may have stopped. */
    public void catchUp(Archive archive) {
        LedgerState ledger = archive.contents();
        RunReader reader = new RunReader(archive.store());
        catchUp(archive.group(group, ledger), ledger.floor(), reader);
        if (group.leads()) {
            ArchiveView view = archive.viewOnDemand();
            view.groups().stream()
                    .filter(stored -> view.window().departureOf(stored.group()).isPresent())
                    .forEach(removed -> catchUp(removed, view.ledger().floor(), reader));
        }
    }

    private void catchUp(GroupView stored, ClusterTime floor, RunReader reader) {
        ClusterTime after = recordedThrough.getOrDefault(stored.group(), floor).max(floor);
        ClusterTime through = stored.log().settled();
        KeyRange catalog = KeyRange.of(Key.CATALOG);
        List<Rename> found = new ArrayList<>();
        if (after.isBefore(through)) {
            try (Cursor<Version> changes =
                    reader.scan(stored.logRuns(after, through).in(catalog), catalog)) {
                changes.forEachRemaining(change -> renameIn(change).ifPresent(found::add));
            }
        }
        if (!found.isEmpty()) {
            renames.add(stored.group(), withLastNames(found, stored, floor, reader));
        }
        recordedThrough.put(stored.group(), through);
        List<Epoch> epochs = stored.coverage().epochs();
        for (int next = 1; next < epochs.size(); next++) {
            recordGap(stored, epochs.get(next - 1).settled(), epochs.get(next), floor, reader);
        }
    }

    /** No log shows what became of the collections in a gap. So each is recorded that only one side of it has, under that name. */
    private void recordGap(GroupView stored, ClusterTime last, Epoch next, ClusterTime floor, RunReader reader) {
        if (last.isBefore(floor) || recordedGaps.containsEntry(stored.group(), last)) {
            return;
        }
        Optional<ClusterTime> first = firstReadable(stored, next.start(), ClusterTime.MAX);
        if (first.isEmpty() || stored.coverage().baseFor(last).isEmpty()) {
            return;
        }
        Map<UUID, String> before = namesAt(stored, last, reader);
        Map<UUID, String> after = namesAt(stored, first.get(), reader);
        List<Rename> found = Stream.concat(onlyIn(before, after, last), onlyIn(after, before, first.get()))
                .toList();
        if (!found.isEmpty()) {
            renames.add(stored.group(), found);
        }
        recordedGaps.put(stored.group(), last);
    }

    private static Stream<Rename> onlyIn(Map<UUID, String> one, Map<UUID, String> other, ClusterTime time) {
        return Sets.difference(one.entrySet(), other.entrySet()).stream()
                .map(named -> new Rename(named.getKey(), named.getValue(), named.getValue(), time));
    }

    private static Map<UUID, String> namesAt(GroupView stored, ClusterTime time, RunReader reader) {
        return new GroupAt(reader, stored.sourcesAt(time))
                .catalog().stream()
                        .filter(entry -> Namespaces.isUserCollection(entry.db(), entry.name()))
                        .collect(Collectors.toMap(CatalogEntry::uuid, CatalogEntry::namespace));
    }

    /** Only its last name connects a dropped collection to its copy, and it may have got that name where no log reaches. */
    private List<Rename> withLastNames(List<Rename> found, GroupView stored, ClusterTime floor, RunReader reader) {
        Map<UUID, ClusterTime> namedAt = Stream.concat(renames.of(stored.group()).stream(), found.stream())
                .filter(each -> each.to() != null)
                .collect(Collectors.toMap(Rename::collection, Rename::time, ClusterTime::max));
        Map<ClusterTime, GroupAt> catalogs = new HashMap<>();
        List<Rename> all = new ArrayList<>(found);
        for (Rename drop : found.stream().filter(each -> each.to() == null).toList()) {
            ClusterTime named = namedAt.getOrDefault(drop.collection(), ClusterTime.MIN);
            stored.coverage()
                    .epochAt(drop.time())
                    .filter(epoch -> named.isBefore(epoch.start()) && floor.isBefore(drop.time()))
                    .ifPresent(epoch -> {
                        ClusterTime since = epoch.start().max(floor);
                        firstReadable(stored, since, drop.time())
                                .map(time -> catalogs.computeIfAbsent(
                                        time, _ -> new GroupAt(reader, stored.sourcesAt(time))))
                                .flatMap(before -> before.collection(drop.collection()))
                                .map(CatalogEntry::namespace)
                                .ifPresentOrElse(
                                        name -> all.add(new Rename(drop.collection(), name, name, since.next())),
                                        // A drop on record says that no copy was overlooked.
                                        () -> all.remove(drop));
                    });
        }
        return all;
    }

    private static Optional<ClusterTime> firstReadable(GroupView stored, ClusterTime from, ClusterTime until) {
        return stored.bases().stream()
                .map(base -> base.time().max(from))
                .filter(time ->
                        time.isBefore(until) && stored.coverage().baseFor(time).isPresent())
                .findFirst();
    }

    private static Optional<Rename> renameIn(Version change) {
        UUID collection = change.key().catalogued();
        if (change.kind() == Version.Kind.INSERT) {
            String name = CatalogEntry.fromBytes(change.body()).namespace();
            return Optional.of(new Rename(collection, null, name, change.time()));
        }
        if (change.kind() == Version.Kind.DELETE) {
            return Optional.of(new Rename(collection, null, null, change.time()));
        }
        if (change.kind() != Version.Kind.DDL) {
            return Optional.empty();
        }
        RawDocument command = RawDocument.of(change.body());
        Field first = command.first();
        if (!first.name().equals("renameCollection")) {
            return Optional.empty();
        }
        // A working collection's counts as a creation, so that frequent ones crowd out no rename.
        String from = isOfUser(Name.parse(first.string())) ? first.string() : null;
        return Optional.of(new Rename(collection, from, command.require("to").string(), change.time()));
    }

    private static boolean isOfUser(Name name) {
        return Namespaces.isUserCollection(name.db(), name.collection());
    }
}
