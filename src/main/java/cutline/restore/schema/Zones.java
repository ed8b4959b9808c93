package cutline.restore.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.mongo.NoOp;
import cutline.mongo.Server;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt.Zone;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonObjectId;
import org.bson.BsonRegularExpression;
import org.bson.BsonValue;

/**
 * Zones and their ranges. It edits {@code config.tags} and {@code config.shards}, as the router's commands each make one
 * change and wait for a majority under one lock. Adding is fenced. Removing needs no fence, as it names a range by an id, or a
 * zone by a name, that is never used again.
 */
public record Zones(Hosts hosts) {
    /** The field of a no-op that has the ids of ranges which a restore is about to remove. The oplog does not say who removed one. */
    public static final String LEAVING = "cutlineRemovesRanges";

    /** The {@link ZoneCommands} that had ended before such a no-op. */
    public static final String COMMANDS = "zoneCommands";

    /** The field of a no-op which says that something else removed one of those ranges first. */
    public static final String FORESTALLED = "cutlineMissedRanges";

    private static final String TAGS = "tags";
    private static final String SHARDS = "shards";
    private static final int RANGES_IN_COMMAND = 1000;

    public void addShards(Multimap<String, String> zonesByShard) {
        if (zonesByShard.isEmpty()) {
            return;
        }
        setShards(zonesByShard, _ -> true);
    }

    /** Every shard leaves its other zones, unless that would leave a zone's ranges with no shard. */
    public void replaceShards(Multimap<String, String> zonesByShard) {
        setShards(
                zonesByShard,
                zone -> !zonesByShard.containsValue(zone)
                        && !hosts.config(TAGS, Fields.of("tag", zone)).isEmpty());
    }

    private void setShards(Multimap<String, String> zonesByShard, Predicate<String> stays) {
        List<BsonDocument> edits = new ArrayList<>();
        for (BsonDocument shard : hosts.config(SHARDS, new BsonDocument())) {
            List<String> present = Lists.transform(
                    shard.getArray(TAGS, new BsonArray()),
                    zone -> zone.asString().getValue());
            Set<String> zones = new LinkedHashSet<>(Collections2.filter(present, stays::test));
            zones.addAll(zonesByShard.get(Fields.text(shard, "_id")));
            if (!zones.equals(Set.copyOf(present))) {
                edits.add(FencedEdit.update(new Name(Server.CONFIG, SHARDS), shard, Fields.of(TAGS, zones), List.of()));
            }
        }
        hosts.fence().write(hosts.leadingPrimary(), edits);
    }

    /** Makes {@code wanted} the collection's only zone ranges. */
    public void set(Name collection, List<Zone> wanted) {
        List<BsonDocument> present = rangesOf(collection);
        Set<Zone> wantedSet = new HashSet<>(wanted);
        Set<Zone> presentSet = new HashSet<>(Lists.transform(present, Zones::zone));
        delete(present.stream().filter(tag -> !wantedSet.contains(zone(tag))).toList());
        List<BsonDocument> missing = wanted.stream()
                .filter(zone -> !presentSet.contains(zone))
                .map(zone -> Fields.of(
                        "_id",
                        new BsonObjectId(),
                        "ns",
                        collection,
                        "min",
                        zone.min(),
                        "max",
                        zone.max(),
                        "tag",
                        zone.name()))
                .map(range -> FencedEdit.insert(new Name(Server.CONFIG, TAGS), range))
                .toList();
        hosts.fence().write(hosts.leadingPrimary(), missing);
    }

    public Set<Name> namesWithRanges() {
        if (!hosts.isSharded()) {
            return Set.of();
        }
        List<BsonDocument> pipeline = List.of(Fields.of("$group", Fields.of("_id", "$ns")));
        return hosts
                .leading()
                .all(Server.CONFIG, Fields.of("aggregate", TAGS, "pipeline", pipeline, "cursor", Fields.of()))
                .stream()
                .map(found -> Name.parse(Fields.text(found, "_id")))
                .collect(Collectors.toSet());
    }

    /** Deletes only ranges that were there while {@code stillDue} held, so a late call removes no newer ones. */
    public void clear(Name collection, BooleanSupplier stillDue) {
        List<BsonDocument> present = rangesOf(collection);
        if (!present.isEmpty() && stillDue.getAsBoolean()) {
            delete(present);
        }
    }

    /** Call it before a drop or a rename, with which the server removes the name's ranges. */
    public void noteLeaving(Name collection) {
        if (!collection.inStaging()) {
            noteLeaving(rangesOf(collection));
        }
    }

    /** Removes the zones that laid out staging collections. A zone's name starts as theirs do, and is tested like them. */
    public void removeStaging(Predicate<Name> unwanted) {
        BsonDocument staging = Fields.of("tag", new BsonRegularExpression("^\\Q" + Namespaces.STAGING_PREFIX));
        delete(hosts.config(TAGS, staging).stream()
                .filter(tag -> isUnwanted(Fields.text(tag, "tag"), unwanted))
                .toList());
        Multimap<String, String> leaving = ArrayListMultimap.create();
        for (BsonDocument shard : hosts.config(SHARDS, new BsonDocument())) {
            shard.getArray(TAGS, new BsonArray()).stream()
                    .map(zone -> zone.asString().getValue())
                    .filter(zone -> isUnwanted(zone, unwanted))
                    .forEach(zone -> leaving.put(Fields.text(shard, "_id"), zone));
        }
        removeShards(leaving);
    }

    private void removeShards(Multimap<String, String> zonesByShard) {
        List<BsonDocument> updates = zonesByShard.entries().stream()
                .map(pair -> Fields.of(
                        "q",
                        Fields.of("_id", pair.getKey()),
                        "u",
                        Fields.of("$pull", Fields.of(TAGS, pair.getValue()))))
                .toList();
        if (!updates.isEmpty()) {
            hosts.leading().configure(Server.CONFIG, Fields.of("update", SHARDS, "updates", updates));
        }
    }

    private static boolean isUnwanted(String zone, Predicate<Name> unwanted) {
        return Namespaces.isStaging(zone) && unwanted.test(new Name(Server.CONFIG, zone));
    }

    private List<BsonDocument> rangesOf(Name collection) {
        return hosts.config(TAGS, Fields.of("ns", collection));
    }

    private void noteLeaving(List<BsonDocument> tags) {
        List<BsonValue> ids = tags.stream()
                .filter(tag -> !isOfStaging(tag))
                .map(tag -> tag.get("_id"))
                .toList();
        for (List<BsonValue> some : Lists.partition(ids, RANGES_IN_COMMAND)) {
            note(Fields.of(LEAVING, some, COMMANDS, Records.toDocument(ZoneCommands.endedOn(hosts.leadingPrimary()))));
        }
    }

    private void note(BsonDocument fields) {
        BsonDocument note = NoOp.command();
        note.getDocument("data").putAll(fields);
        hosts.leadingPrimary().configure(Server.ADMIN, note);
    }

    private void delete(List<BsonDocument> tags) {
        noteLeaving(tags);
        for (List<BsonDocument> some : Lists.partition(tags, RANGES_IN_COMMAND)) {
            BsonDocument ids = Fields.of(
                    "_id",
                    Fields.of("$in", some.stream().map(tag -> tag.get("_id")).toList()));
            BsonDocument delete = Fields.of("delete", TAGS, "deletes", List.of(Fields.of("q", ids, "limit", 0)));
            int deleted = hosts.leading()
                    .configure(Server.CONFIG, delete)
                    .getNumber("n")
                    .intValue();
            if (deleted < some.size() && !some.stream().allMatch(Zones::isOfStaging)) {
                note(Fields.of(FORESTALLED, true));
            }
        }
    }

    private static boolean isOfStaging(BsonDocument tag) {
        return Namespaces.isStaging(Fields.text(tag, "tag"));
    }

    /** From a document of {@code config.tags}. */
    public static Zone zone(BsonDocument tag) {
        return new Zone(tag.getDocument("min"), tag.getDocument("max"), Fields.text(tag, "tag"));
    }
}
