package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.past.Name;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.Scope;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/** Shows from the primaries' oplogs that a scope is now as it was at some time. Where they cannot tell, it counts as changed. */
public record UnchangedScope(Hosts hosts, Scope scope) {
    private static final BsonDocument TIME_ONLY = Fields.of("ts", 1);
    private static final String EARLIER_ENTRY = "prevOpTime";
    private static final List<String> OF_LAYOUT =
            List.of("config.collections", "config.databases", "config.shards", "config.tags");

    /** {@code live} are the scope's collections. */
    public boolean since(ClusterTime time, Set<UUID> live) {
        // The documents come last, as their search also shows that no oplog had lost that time.
        return (!hosts.isSharded() || hasSameLayout(time))
                && DefinitionChange.since(hosts, time).stream().noneMatch(change -> change.concerns(scope::covers))
                && !Parallel.map(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> hasSameDocuments(group, time, live))
                        .contains(false);
    }

    /** A move or a resharding gives a collection a new UUID, and a removed shard takes its oplog along. */
    private boolean hasSameLayout(ClusterTime time) {
        OplogSince.Found found = oplog(hosts.leadingPrimary(), time)
                .search(ClientWrites.entriesWith(Fields.of("ns", Fields.of("$in", OF_LAYOUT))), new BsonDocument(), 0);
        return found.whole()
                && found.entries().stream().flatMap(ClientWrites::within).noneMatch(this::mayChangeLayout);
    }

    private boolean mayChangeLayout(BsonDocument write) {
        if (!ClientWrites.OF_DOCUMENTS.contains(Fields.text(write, "op"))) {
            return false;
        }
        return switch (Fields.text(write, "ns")) {
            case "config.collections" -> {
                Name name = Name.parse(DefinitionChange.idOf(write).asString().getValue());
                yield name.ordinary() && scope.covers(name);
            }
            case "config.databases" ->
                scope.touches(DefinitionChange.idOf(write).asString().getValue());
            case "config.shards", "config.tags" -> true;
            default -> false;
        };
    }

    private static boolean hasSameDocuments(Endpoint group, ClusterTime time, Set<UUID> live) {
        BsonDocument write = ClientWrites.entriesWith(ClientWrites.to(live, ClientWrites.OF_DOCUMENTS));
        Optional<ClusterTime> from = beforeTransactionsOpenAt(group, time);
        OplogSince.Found found = oplog(group, from.orElse(time)).search(write, TIME_ONLY, 1);
        return from.isPresent() && found.whole() && found.entries().isEmpty();
    }

    /** A prepared or large transaction logs its writes before its commit, so those can precede {@code time} and yet count after it. */
    private static Optional<ClusterTime> beforeTransactionsOpenAt(Endpoint group, ClusterTime time) {
        BsonDocument continuing = Fields.of(
                "op",
                ClientWrites.COMMAND,
                "multiOpType",
                Fields.of("$exists", false),
                EARLIER_ENTRY + ".ts",
                Fields.of("$gt", new BsonTimestamp(0, 0), "$lte", time.bson()));
        ClusterTime earliest = time.next();
        OplogSince.Found open = oplog(group, time).search(continuing, Fields.of(EARLIER_ENTRY, 1), 0);
        for (BsonDocument entry : open.entries()) {
            for (ClusterTime link = earlierEntry(entry); link.isAfter(ClusterTime.MIN); ) {
                earliest = earliest.min(link);
                List<BsonDocument> linked = oplog(group, link.previous())
                        .search(new BsonDocument(), Fields.of("ts", 1, EARLIER_ENTRY, 1), 1)
                        .entries();
                if (linked.isEmpty() || !OplogSince.timeOf(linked.getFirst()).equals(link)) {
                    return Optional.empty();
                }
                link = earlierEntry(linked.getFirst());
            }
        }
        return open.whole() ? Optional.of(earliest.previous()) : Optional.empty();
    }

    private static ClusterTime earlierEntry(BsonDocument entry) {
        return ClusterTime.of(
                entry.getDocument(EARLIER_ENTRY, new BsonDocument()).getTimestamp("ts", new BsonTimestamp(0, 0)));
    }

    private static OplogSince oplog(Endpoint primary, ClusterTime time) {
        return new OplogSince(_ -> List.of(), primary, time);
    }
}
