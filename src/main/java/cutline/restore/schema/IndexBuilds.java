package cutline.restore.schema;

import com.google.common.collect.HashBiMap;
import com.mongodb.MongoException;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Builds indexes on a live collection. No fence covers {@code createIndexes} there, so the same build is never on its way
 * twice. The sender leaves a note on the group first, and removes it when the server has answered. If a note remains and its
 * indexes are not there, the command may still arrive, and only a new UUID for the collection would stop it.
 */
public record IndexBuilds(Indexes indexes, CommandFence fence) {
    private static final String NOTES = "cutline.builds";
    private static final Duration LOOK_EVERY = Duration.ofMillis(250);

    /** The collections on {@code group} that a late build could still reach. */
    public static Set<UUID> unanswered(Endpoint group, CommandFence fence) {
        List<BsonDocument> notes = group.find(Server.ADMIN, NOTES, new BsonDocument());
        Set<UUID> reachable = new HashSet<>();
        if (!notes.isEmpty()) {
            Map<UUID, Name> names = HashBiMap.create(
                            LiveCatalog.read(group, db -> true).collections())
                    .inverse();
            for (BsonDocument note : notes) {
                UUID uuid = note.getBinary("collection").asUuid();
                Name name = names.get(uuid);
                if (name == null) {
                    forget(group, note);
                } else if (new IndexBuilds(new Indexes(group, name, uuid), fence).mayStillArrive(note)) {
                    reachable.add(uuid);
                }
            }
        }
        return reachable;
    }

    /** The collections on {@code group} that have an unfinished index, whoever asked for it. */
    public static Set<UUID> runningOn(Endpoint group) {
        List<BsonDocument> pipeline = List.of(
                Fields.of("$listCatalog", Fields.of()),
                Fields.of("$match", Fields.of("md.indexes.ready", false)),
                Fields.of("$project", Fields.of("uuid", "$md.options.uuid")));
        return group.all(Server.ADMIN, Fields.of("aggregate", 1, "pipeline", pipeline, "cursor", Fields.of())).stream()
                .map(entry -> entry.getBinary("uuid").asUuid())
                .collect(Collectors.toSet());
    }

    /**
     * Returns true once they are all built, and false if an earlier command for them may still arrive.
     *
     * @param purpose a command that was sent for another one is not waited for
     */
    public boolean build(List<BsonDocument> specs, String purpose) {
        while (true) {
            if (indexes.group().find(Server.ADMIN, NOTES, Fields.of("_id", noteId(purpose))).stream()
                    .anyMatch(this::mayStillArrive)) {
                return false;
            }
            awaitRunningBuilds(specs);
            Set<String> present = Indexes.names(indexes.list());
            List<BsonDocument> missing = specs.stream()
                    .filter(spec -> !present.contains(CatalogEntry.indexName(spec)))
                    .toList();
            if (missing.isEmpty()) {
                indexes.group().awaitMajority();
                return true;
            }
            send(missing, purpose);
        }
    }

    private void send(List<BsonDocument> specs, String purpose) {
        Endpoint group = indexes.group();
        BsonDocument note = Fields.of(
                "_id", noteId(purpose),
                "collection", indexes.uuid(),
                "indexes", Indexes.names(specs),
                "sender", UUID.randomUUID());
        Rejected.unless(
                () -> group.configure(Server.ADMIN, Fields.of("insert", NOTES, "documents", List.of(note))),
                ErrorCodes.DUPLICATE_KEY);
        if (group.find(Server.ADMIN, NOTES, note).isEmpty()) {
            return; // Another sender came first.
        }
        boolean unanswered = false;
        try {
            fence.check(); // After the note, so that whoever replaces this sender later finds it.
            unanswered = true;
            group.changeOnce(indexes.name().db(), indexes.creating(specs));
            unanswered = false;
        } catch (RuntimeException e) {
            unanswered &= !isAnswer(e);
            throw e;
        } finally {
            if (!unanswered) {
                forget(group, note);
            }
        }
    }

    private String noteId(String purpose) {
        return indexes.uuid() + "/" + purpose;
    }

    /** The driver's own errors have negative codes. */
    private static boolean isAnswer(RuntimeException thrown) {
        return thrown instanceof Rejected || (thrown instanceof MongoException e && e.getCode() > 0);
    }

    /** The listing has the indexes that are still being built, too. */
    private boolean mayStillArrive(BsonDocument note) {
        boolean arrived = Indexes.names(indexes.list()).stream()
                .anyMatch(name -> note.getArray("indexes").contains(new BsonString(name)));
        if (arrived) {
            forget(indexes.group(), note);
        }
        return !arrived;
    }

    private void awaitRunningBuilds(List<BsonDocument> specs) {
        try {
            while (!Collections.disjoint(indexes.building(), Indexes.names(specs))) {
                Thread.sleep(LOOK_EVERY);
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private static void forget(Endpoint group, BsonDocument note) {
        group.configure(Server.ADMIN, Fields.of("delete", NOTES, "deletes", List.of(Fields.of("q", note, "limit", 1))));
    }
}
