package cutline.diff;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.diff.CollectionHistory.Generation;
import cutline.diff.GroupLog.CatalogChange;
import cutline.fold.CatalogEntry;
import cutline.fold.Definitions;
import cutline.oplog.Namespaces;
import cutline.past.ClusterAt;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The creations, drops, renames and changes of indexes and options in a span. Each is given once, however many shards took
 * part, and a copy that no router shows gives none. For one use.
 */
public final class SchemaChanges {
    private static final int NAMES_AT_ONCE = 8;
    private static final String OPTIONS = "";
    private static final String VIEWS = "system.views";

    private final ClusterLog log;
    private final Predicate<String> wanted;
    private final List<Change> found = new ArrayList<>();

    /** The second halves of renames, each at the time of the first shard to take part. */
    private final List<Change> newNames = new ArrayList<>();

    /** By collection, and by index name or {@link #OPTIONS}: the definition that an owner last got in the span. */
    private final Table<UUID, String, Optional<BsonDocument>> definitions = HashBasedTable.create();

    /** By name, the groups that had it at any time in the span. */
    private final SetMultimap<String, String> holders = LinkedHashMultimap.create();

    /** The names that a collection may have lost. */
    private final Set<String> vacated = new TreeSet<>();

    /** The collections that users could see, and each name that they have had since the span began. */
    private final SetMultimap<UUID, String> names = LinkedHashMultimap.create();

    /** The collections that took the place of another, which is reported instead of their creation. */
    private final Set<UUID> replacements = ConcurrentHashMap.newKeySet();

    public enum Kind {
        CREATED,
        DROPPED,
        RENAMED,
        REPLACED,
        INDEX,
        OPTIONS,
        /** Of a database. */
        VIEWS
    }

    /**
     * @param what completes a sentence about the collection
     * @param lastGoodTime the last time before it to which the collection can be restored, if there is one
     * @param formerIndex the definition of an index that it dropped or changed
     */
    public record Change(
            ClusterTime time,
            String namespace,
            UUID collection,
            Kind kind,
            String what,
            @Nullable ClusterTime lastGoodTime,
            @Nullable BsonDocument formerIndex) {
        Change(
                ClusterTime time,
                String namespace,
                UUID collection,
                Kind kind,
                String what,
                @Nullable ClusterTime lastGoodTime) {
            this(time, namespace, collection, kind, what, lastGoodTime, null);
        }

        Change withFormerIndex(@Nullable BsonDocument definition) {
            return new Change(time, namespace, collection, kind, what, lastGoodTime, definition);
        }
    }

    private record OnShard(String shard, CatalogChange change) {}

    private SchemaChanges(ClusterLog log, Predicate<String> wanted) {
        this.log = log;
        this.wanted = wanted;
    }

    /** Oldest first. Namespaces are as applications name them. */
    public static List<Change> in(ClusterLog log, Predicate<String> wanted) {
        return new SchemaChanges(log, wanted).find();
    }

    private List<Change> find() {
        List<OnShard> changes = Parallel.flatMap(
                        ClusterLog.GROUPS_AT_ONCE,
                        log.groups(),
                        group -> group.catalogChanges().stream()
                                .map(change -> new OnShard(group.group().shard(), change))
                                .toList())
                .sorted(Comparator.comparing(each -> each.change().time()))
                .toList();
        if (!changes.isEmpty()) {
            log.at(log.span().from()).withCatalogsRead();
            log.groups().forEach(group -> group.start().catalog().forEach(this::learn));
            log.groups()
                    .forEach(group -> group.collections()
                            .forEach(entry ->
                                    holders.put(entry.namespace(), group.group().shard())));
        }
        changes.forEach(each -> note(each.shard(), each.change()));
        List<Change> losses =
                Parallel.flatMap(NAMES_AT_ONCE, vacated, this::losses).toList();
        found.addAll(0, losses);
        newNames.forEach(change -> found.add(datedByItsRename(change, losses)));
        found.removeIf(change -> change.kind() == Kind.CREATED && replacements.contains(change.collection()));
        found.sort(Comparator.comparing(Change::time));
        return Parallel.map(NAMES_AT_ONCE, found, this::checked);
    }

    private static Change datedByItsRename(Change newName, List<Change> losses) {
        ClusterTime time = losses.stream()
                .filter(loss -> loss.kind() == Kind.RENAMED && loss.collection().equals(newName.collection()))
                .filter(loss -> !loss.namespace().equals(newName.namespace()))
                .map(Change::time)
                .filter(lost -> !lost.isBefore(newName.time()))
                .reduce(ClusterTime::min)
                .orElse(newName.time());
        return new Change(time, newName.namespace(), newName.collection(), newName.kind(), newName.what(), null);
    }

    /** A restore refuses a time at which the collection did not exist yet, or was excluded. */
    private Change checked(Change change) {
        ClusterTime time = change.lastGoodTime();
        if (time == null || change.kind() == Kind.VIEWS) {
            return change;
        }
        Name name = Name.parse(change.namespace());
        boolean existed = change.kind() != Kind.CREATED
                && !log.at(time).isExcluded(name.db(), name.collection())
                && log.at(time).collection(name.db(), name.collection()).isPresent();
        return existed
                ? change
                : new Change(
                        change.time(), change.namespace(), change.collection(), change.kind(), change.what(), null);
    }

    private void learn(CatalogEntry entry) {
        if (isOfUser(entry)) {
            names.put(entry.uuid(), visible(entry));
        }
    }

    private void note(String shard, CatalogChange change) {
        CatalogEntry before = change.before();
        CatalogEntry after = change.after();
        if (before != null && after != null && before.namespace().equals(after.namespace())) {
            noteDefinitions(shard, change.time(), before, after);
            return;
        }
        if (before != null && isWanted(before)) {
            vacated.add(visible(before));
        }
        if (before != null && after == null && before.name().equals(VIEWS)) {
            noteLostViews(change.time(), before);
        }
        if (after != null) {
            if (!names.containsKey(after.uuid())) {
                add(change.time(), after, Kind.CREATED, "was created");
            } else if (before != null && !names.containsEntry(after.uuid(), visible(after)) && isWanted(after)) {
                String what = "got its name from " + visible(before);
                newNames.add(new Change(change.time(), visible(after), after.uuid(), Kind.CREATED, what, null));
            }
            learn(after);
        }
    }

    /** A replica set's {@code dropDatabase} begins with this, so no collection's last good time has the views. */
    private void noteLostViews(ClusterTime time, CatalogEntry table) {
        if (Namespaces.isUserDatabase(table.db())
                && wanted.test(table.namespace())
                && !log.at(time.previous()).views(table.db()).isEmpty()
                && log.at(time).views(table.db()).isEmpty()) {
            found.add(change(time, table.db(), table.uuid(), Kind.VIEWS, "lost all its views"));
        }
    }

    private void noteDefinitions(String shard, ClusterTime time, CatalogEntry before, CatalogEntry after) {
        Map<String, BsonDocument> was = definitionsOf(before);
        Map<String, BsonDocument> now = definitionsOf(after);
        Map<String, Optional<BsonDocument>> known = definitions.row(after.uuid());
        for (String name : Sets.union(was.keySet(), now.keySet())) {
            BsonDocument definition = now.get(name);
            if (Objects.equals(was.get(name), definition)
                    || Optional.ofNullable(definition).equals(known.get(name))) {
                continue;
            }
            if (!isWanted(after) || isHidden(shard, after, time)) {
                return;
            }
            known.put(name, Optional.ofNullable(definition));
            if (name.equals(OPTIONS)) {
                String option = Definitions.differentOption(before.options(), after.options())
                        .orElse("its options");
                add(time, after, Kind.OPTIONS, "had a change of " + option);
            } else {
                String verb = definition == null ? "lost" : was.containsKey(name) ? "had a change of" : "got";
                found.add(change(time, visible(after), after.uuid(), Kind.INDEX, verb + " the index " + name)
                        .withFormerIndex(was.get(name)));
            }
        }
    }

    /** As on a shard that has yet to get a range or has given its last away, or to which {@code movePrimary} is copying. */
    private boolean isHidden(String shard, CatalogEntry entry, ClusterTime time) {
        return holders.get(entry.namespace()).size() > 1
                && log.at(time)
                        .collection(entry.db(), entry.name())
                        .filter(shown -> !shown.uuid().equals(entry.uuid())
                                || shown.partOn(shard).isEmpty())
                        .isPresent();
    }

    /** Shards drop and rename one after another, so the time is that from which a restore would show it done. */
    private List<Change> losses(String namespace) {
        Name name = Name.parse(namespace);
        List<Generation> generations = new CollectionHistory(log, name.db(), name.collection()).generations();
        List<Change> losses = new ArrayList<>();
        for (int i = 1; i < generations.size(); i++) {
            UUID lost = generations.get(i - 1).uuid();
            ClusterTime time = generations.get(i).span().from();
            if (lost != null) {
                Optional<String> heir = names.get(lost).stream()
                        .filter(other -> !other.equals(namespace) && isCalled(lost, other, time))
                        .findFirst();
                if (heir.isPresent()) {
                    losses.add(change(time, namespace, lost, Kind.RENAMED, "was renamed to " + heir.get()));
                } else if (isMadeAgainInDrop(name, generations, i - 1)) {
                    // Its last time would pass for that of the real collection, which the event before gives.
                    String what = "was dropped again; what was written to it meanwhile is in time " + time.previous();
                    losses.add(new Change(time, namespace, lost, Kind.DROPPED, what, null));
                } else if (generations.get(i).uuid() == null || isMadeAgainInDrop(name, generations, i)) {
                    losses.add(change(time, namespace, lost, Kind.DROPPED, "was dropped"));
                } else {
                    replacements.add(generations.get(i).uuid());
                    losses.add(change(
                            time,
                            namespace,
                            lost,
                            Kind.REPLACED,
                            "was replaced by a rename, $out, a reshard or a restore"));
                }
            }
        }
        return losses;
    }

    /** Whether a client's write made that generation, after a {@code dropDatabase} had dropped the one before and until it ended. */
    private boolean isMadeAgainInDrop(Name name, List<Generation> generations, int index) {
        if (index == 0 || generations.get(index - 1).uuid() == null) {
            return false;
        }
        return log.at(generations.get(index).span().from())
                .ddlInFlight(name.db(), name.collection())
                .equals(Optional.of(ClusterAt.DROP_DATABASE));
    }

    private boolean isCalled(UUID collection, String namespace, ClusterTime time) {
        Name name = Name.parse(namespace);
        return log.at(time)
                .collection(name.db(), name.collection())
                .filter(found -> found.uuid().equals(collection))
                .isPresent();
    }

    private void add(ClusterTime time, CatalogEntry entry, Kind kind, String what) {
        if (isWanted(entry)) {
            found.add(change(time, visible(entry), entry.uuid(), kind, what));
        }
    }

    private Change change(ClusterTime time, String namespace, UUID collection, Kind kind, String what) {
        return new Change(
                time,
                namespace,
                collection,
                kind,
                what,
                log.lastRestorable(namespace, time.previous()).orElse(null));
    }

    private boolean isWanted(CatalogEntry entry) {
        return isOfUser(entry) && wanted.test(visible(entry));
    }

    private static boolean isOfUser(CatalogEntry entry) {
        return Namespaces.isUserCollection(entry.db(), entry.name());
    }

    private static String visible(CatalogEntry entry) {
        return Withdrawal.visible(entry.namespace());
    }

    private static Map<String, BsonDocument> definitionsOf(CatalogEntry entry) {
        Map<String, BsonDocument> all = new LinkedHashMap<>(Map.of(OPTIONS, entry.options()));
        entry.indexes().forEach(index -> all.put(CatalogEntry.indexName(index), index));
        return all;
    }
}
