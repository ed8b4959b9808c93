package cutline.restore.audit;

import com.google.common.base.Suppliers;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.mongo.OplogSince;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import cutline.restore.schema.Balancing;
import cutline.restore.schema.RoutingEntries;
import cutline.restore.schema.ZoneCommands;
import cutline.restore.schema.Zones;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;

/**
 * Finds a client's change to a zone range or a balancer setting, which no block stops, that a restore has undone. The oplog does
 * not say who made one. But the restore's own lead to the state that it leaves, so any that is not in force is a client's.
 */
public record PlacementChanges(Hosts hosts, Scope scope) {
    private static final String TAGS = "tags";
    private static final String COLLECTIONS = "collections";
    private static final String TAGS_NAME = Server.CONFIG + "." + TAGS;
    private static final String COLLECTIONS_NAME = Server.CONFIG + "." + COLLECTIONS;
    private static final String SHARDS_NAME = Server.CONFIG + ".shards";

    /** Ask once the restore has made its last change. */
    public Optional<String> firstUndone(ClusterTime since) {
        if (!hosts.isSharded()) {
            return Optional.empty();
        }
        List<BsonDocument> kinds = List.of(
                Fields.of("ns", Fields.of("$in", List.of(TAGS_NAME, COLLECTIONS_NAME, SHARDS_NAME))),
                Fields.of("op", "n", "o." + Zones.FORESTALLED, true),
                Fields.of("op", "n", "o." + Zones.LEAVING, Fields.of("$exists", true)));
        OplogSince oplog = new OplogSince(hosts, hosts.leadingPrimary(), since);
        OplogSince.Found found = oplog.search(ClientWrites.entriesWith(Fields.of("$or", kinds)), new BsonDocument(), 0);
        if (!found.whole()) {
            return Optional.of(OplogWrites.doubt(oplog));
        }
        // Removing these loses nothing: they were not there before, or the restore has said that it removes them.
        Set<BsonValue> passing = new HashSet<>();
        List<BsonDocument> entries = found.entries();
        Supplier<Map<Name, BsonDocument>> listed = Suppliers.memoize(new RoutingEntries(hosts)::all);
        Map<String, Set<BsonDocument>> rangesNow = new HashMap<>();
        for (BsonDocument logged : entries) {
            ClusterTime time = OplogSince.timeOf(logged);
            for (BsonDocument write : ClientWrites.within(logged).toList()) {
                String kind = Fields.text(write, "op") + " " + Fields.text(write, "ns");
                BsonDocument body = write.getDocument("o");
                boolean undone = false;
                if (Fields.text(write, "op").equals("n")) {
                    passing.addAll(body.getArray(Zones.LEAVING, new BsonArray()));
                } else if (kind.equals("d " + SHARDS_NAME)) {
                    return Optional.of("perhaps on the shard that was removed at " + time);
                } else if (kind.equals("i " + TAGS_NAME)) {
                    passing.add(body.get("_id"));
                    undone = isInScope(Fields.text(body, "ns")) && !isStillThere(body, rangesNow) && !isInForce(body);
                } else if (kind.equals("d " + TAGS_NAME)) {
                    undone = !passing.contains(body.get("_id")) && isBack(body, time);
                } else if (kind.equals("u " + COLLECTIONS_NAME)) {
                    undone = isSettingUndone(
                            write.getDocument("o2"), body.getDocument("diff", new BsonDocument()), listed);
                }
                if (undone) {
                    return Optional.of("a change to a zone or a balancer setting at " + time);
                }
            }
        }
        return removalBesideOwn(entries);
    }

    /**
     * A rename needs its collection's ranges gone, and the restore then puts them back. A client's removal at that time looks like
     * the restore's, or finds nothing and is not logged. So each command since must be explained by a change to another range.
     */
    private Optional<String> removalBesideOwn(List<BsonDocument> entries) {
        List<BsonDocument> sinceNote = entries.stream()
                .dropWhile(logged -> !logged.getDocument("o").isDocument(Zones.COMMANDS))
                .toList();
        Set<BsonValue> noted = new HashSet<>();
        boolean putBack = false;
        boolean forestalled = false;
        long explained = 0;
        for (BsonDocument write :
                sinceNote.stream().flatMap(ClientWrites::within).toList()) {
            BsonDocument body = write.getDocument("o");
            noted.addAll(body.getArray(Zones.LEAVING, new BsonArray()));
            forestalled |= body.containsKey(Zones.FORESTALLED);
            if (Fields.text(write, "ns").equals(TAGS_NAME)) {
                boolean addedInScope = body.isString("ns") && isInScope(Fields.text(body, "ns"));
                putBack |= addedInScope;
                explained += addedInScope || noted.contains(body.get("_id")) ? 0 : 1;
            }
        }
        if (!putBack) {
            return Optional.empty();
        }
        BsonDocument note = sinceNote.getFirst();
        ZoneCommands before =
                Records.fromDocument(note.getDocument("o").getDocument(Zones.COMMANDS), ZoneCommands.class);
        return forestalled
                        || ZoneCommands.begunOn(hosts.leadingPrimary())
                                        .since(before)
                                        .orElse(Long.MAX_VALUE)
                                > explained
                ? Optional.of("perhaps the removal of a zone range after " + OplogSince.timeOf(note))
                : Optional.empty();
    }

    /** Writes are blocked, and the restore may have put thousands back. So each collection's ranges are read once. */
    private boolean isStillThere(BsonDocument range, Map<String, Set<BsonDocument>> rangesNow) {
        return rangesNow
                .computeIfAbsent(
                        Fields.text(range, "ns"), name -> Set.copyOf(hosts.config(TAGS, Fields.of("ns", name))))
                .contains(range);
    }

    private boolean isInForce(BsonDocument range) {
        BsonDocument same = new BsonDocument();
        List.of("ns", "min", "max", "tag")
                .forEach(field -> same.put(field, Fields.of("$eq", range.get(field, BsonNull.VALUE))));
        return !hosts.config(TAGS, same).isEmpty();
    }

    /** The oplog has only the id of a range that was removed. */
    private boolean isBack(BsonDocument id, ClusterTime removedAt) {
        BsonDocument find =
                Fields.of("find", TAGS, "filter", id, "readConcern", Server.snapshotAt(removedAt.previous()));
        try {
            return hosts.leadingPrimary().all(Server.CONFIG, find).stream()
                    .anyMatch(range -> isInScope(Fields.text(range, "ns")) && isInForce(range));
        } catch (MongoException | Rejected tooLongAgo) {
            return true;
        }
    }

    /** A rewind pins live collections itself. A new UUID is a rename's, which brings another collection's settings. */
    private boolean isSettingUndone(BsonDocument id, BsonDocument diff, Supplier<Map<Name, BsonDocument>> listed) {
        BsonDocument set = new BsonDocument();
        List.of("i", "u").forEach(section -> set.putAll(diff.getDocument(section, new BsonDocument())));
        set.remove(Balancing.PERMIT, BsonBoolean.FALSE);
        BsonDocument unset = diff.getDocument("d", new BsonDocument());
        List<String> changed = Balancing.SETTINGS.stream()
                .filter(setting -> set.containsKey(setting) || unset.containsKey(setting))
                .toList();
        return !changed.isEmpty()
                && !set.containsKey("uuid")
                && isInScope(Fields.text(id, "_id"))
                && Stream.ofNullable(listed.get().get(Name.parse(Fields.text(id, "_id"))))
                        .noneMatch(now -> changed.stream()
                                .allMatch(setting -> Objects.equals(set.get(setting), now.get(setting))));
    }

    private boolean isInScope(String namespace) {
        Name name = Name.parse(namespace);
        return name.ordinary() && scope.covers(name);
    }
}
