package cutline.rebuild;

import com.google.common.collect.Range;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Finds the commands of a shard's lost seconds that copied documents under a new UUID. The store lacks the copy, and a later command
 * may have wiped the traces from the routing, so only {@code config.changelog} shows them.
 *
 * @param before the routing when the shard's log ends
 * @param changelog its rows since then, oldest first
 */
record MissedCopies(String shard, StoredRouting before, StoredRouting now, List<BsonDocument> changelog) {
    private static final Set<String> RENAME = Set.of("renameCollection.start", "renameCollection.end");
    private static final Set<String> UNTRACK = Set.of("untrackCollection.start", "untrackCollection.end");
    private static final Set<String> MOVE_PRIMARY = Set.of("movePrimary.commit", "movePrimary.end");
    private static final Set<String> RESHARD = Set.of("resharding.coordinator.transition");

    /** From the oplog, since a row's own time is by the wall clock of whichever server wrote it. */
    static List<BsonDocument> changelogBetween(Endpoint config, ClusterTime after, ClusterTime until) {
        List<String> kinds = Stream.of(RENAME, UNTRACK, MOVE_PRIMARY, RESHARD)
                .flatMap(Set::stream)
                .toList();
        List<BsonDocument> rows = new ArrayList<>();
        boolean isWhole = MemberOplog.of(config)
                .search(
                        Range.openClosed(after, until),
                        Fields.of("ns", "config.changelog", "op", "i", "o.what", Fields.of("$in", kinds)),
                        List.of(),
                        entry -> rows.add(RawDocument.of(entry).decode().getDocument("o")));
        if (!isWhole) {
            throw Rebuilds.beyondRebuild("the config group's oplog no longer reaches back to " + after.describe());
        }
        return rows;
    }

    /**
     * @param today what {@link MissedDefinitions} has made of {@code stored}
     * @throws Refused if that lacks documents which the cluster had kept, or keeps some that have left the shard
     */
    void requireNoneMatters(List<CatalogEntry> stored, Map<UUID, CatalogEntry> today) {
        for (int i = 0; i < changelog.size(); i++) {
            BsonDocument row = changelog.get(i);
            if (is(row, MOVE_PRIMARY) && detail(row, "to").equals(shard)) {
                throw cannotFollow("movePrimary moved the database " + Fields.text(row, "ns"));
            }
            if (is(row, RESHARD) && involvesShard(row, changelog.subList(i, changelog.size()), stored, today)) {
                throw cannotFollow(subjectOf(row) + " was resharded or moved");
            }
        }

        for (CatalogEntry entry : stored) {
            if (today.containsKey(entry.uuid()) || !holdsDocuments(entry)) {
                continue;
            }
            Name dropped = new Name(entry.db(), entry.name()).visible();
            for (Name later : namesOf(dropped, changelog)) {
                if (!later.db().equals(dropped.db())) {
                    throw cannotFollow(dropped + " was renamed to " + later);
                }
            }
        }
    }

    private boolean involvesShard(
            BsonDocument reshard, List<BsonDocument> since, List<CatalogEntry> stored, Map<UUID, CatalogEntry> today) {
        UUID source = UUID.fromString(detail(reshard, "collectionUUID"));
        UUID copy = UUID.fromString(detail(reshard, "reshardingUUID"));
        boolean wasAborted = now.collections().containsKey(source);
        boolean isLogged = stored.stream()
                .anyMatch(entry -> entry.uuid().equals(copy) && !Namespaces.isResharding(entry.namespace()));
        if (wasAborted || isLogged) {
            return false;
        }

        Set<Name> names = namesOf(subjectOf(reshard), since);
        // Only its database's primary shard can untrack a collection, and only if it has the documents.
        return today.containsKey(source)
                || since.stream()
                        .anyMatch(row -> is(row, UNTRACK)
                                && Fields.text(row, "shard").equals(shard)
                                && names.contains(subjectOf(row)))
                || now.collections().values().stream()
                        .anyMatch(listed -> isOnShard(listed)
                                && names.contains(StoredRouting.nameOf(listed).visible()));
    }

    /** A database's primary shard has an empty collection for each one that lies elsewhere. */
    private boolean holdsDocuments(CatalogEntry entry) {
        CollectionAt.Sharding listed = before.collections().get(entry.uuid());
        return Namespaces.isUserDatabase(entry.db()) && !entry.isTemporary() && (listed == null || isOnShard(listed));
    }

    private boolean isOnShard(CollectionAt.Sharding listed) {
        return listed.chunks().shards().contains(shard);
    }

    /** {@code first}, and each name that its documents may have had after it. */
    private static Set<Name> namesOf(Name first, List<BsonDocument> rows) {
        Set<Name> names = new HashSet<>(List.of(first));
        for (BsonDocument row : rows) {
            if (is(row, RENAME) && names.contains(subjectOf(row))) {
                names.add(Name.parse(detail(row, "destination")).visible());
            }
        }
        return names;
    }

    private static boolean is(BsonDocument row, Set<String> kind) {
        return kind.contains(Fields.text(row, "what"));
    }

    private static Name subjectOf(BsonDocument row) {
        return Name.parse(Fields.text(row, "ns")).visible();
    }

    private static String detail(BsonDocument row, String field) {
        return Fields.text(row.getDocument("details"), field);
    }

    private Refused cannotFollow(String what) {
        return Rebuilds.cannotFollow(what, shard);
    }
}
