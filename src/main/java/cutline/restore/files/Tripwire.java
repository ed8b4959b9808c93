package cutline.restore.files;

import com.mongodb.client.model.Filters;
import cutline.base.Failure;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.job.Hold;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.oplog.Unlogged;
import cutline.restore.plan.Name;
import cutline.restore.steps.Notebook;
import cutline.restore.target.Endpoint;
import cutline.restore.target.Rejected;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Stops a member that lacks the files from following its group past the restore. It would otherwise rename empty
 * staging collections into place, and look healthy.
 *
 * <p>Two documents share a key. Each member changes one of them, unreplicated, when its files are complete. The group
 * then builds a unique index on that key, and {@code mongod} exits rather than apply that with a duplicate.
 */
final class Tripwire {
    /** The server's last words name the index. */
    private static final String INDEX = "this_member_missed_a_restore_by_files_so_empty_its_data_folder";

    private static final String KEY = "built";
    private static final String FIXED = "group";
    private static final String OWN = "member";

    private final String collection;

    /** One member's own document. Its progress is in the same journal as its data, so the two always agree. */
    record Mark(boolean built, @Nullable BsonDocument progress) {}

    Tripwire(String restore) {
        this.collection = Name.stagingPrefix(restore) + "tripwire";
    }

    /** Call it after staging, so that any checkpoint with the tripwire has all of that too. */
    void lay(Endpoint primary) {
        List<BsonDocument> twins = List.of(Fields.of("_id", FIXED, KEY, false), Fields.of("_id", OWN, KEY, false));
        primary.change(
                Server.ADMIN,
                Fields.of("insert", collection, "documents", twins, "ordered", false),
                Set.of(ErrorCodes.DUPLICATE_KEY));
    }

    /** Empty until the member knows that a majority holds the tripwire. */
    Optional<Mark> on(Server member) {
        return member.find(Server.ADMIN, collection, Filters.eq(OWN)).stream()
                .findAny()
                .map(own -> new Mark(
                        own.getBoolean(KEY).getValue(),
                        own.isDocument("progress") ? own.getDocument("progress") : null));
    }

    Notebook notebook(Endpoint standalone, Hold hold) {
        return new Notebook() {
            @Override
            public Hold hold() {
                return hold;
            }

            @Override
            public <T extends Record> Optional<T> saved(Class<T> type) {
                return on(standalone.server()).map(Mark::progress).map(saved -> Records.fromDocument(saved, type));
            }

            @Override
            public void save(Record progress) {
                set(standalone, OWN, Fields.of("progress", Records.toDocument(progress)));
            }
        };
    }

    void markBuilt(Endpoint standalone) {
        set(standalone, OWN, Fields.of(KEY, true));
    }

    /** False if the primary itself lacks the files. */
    boolean arm(Endpoint primary) {
        BsonDocument index = Fields.of("key", Fields.of(KEY, 1), "name", INDEX, "unique", true);
        BsonDocument build =
                Fields.of("createIndexes", collection, "indexes", List.of(index), "commitQuorum", "majority");
        return Rejected.unless(() -> primary.change(Server.ADMIN, build), ErrorCodes.DUPLICATE_KEY);
    }

    /** Ends the log's epoch: see {@link Unlogged}. Only the first call changes the document, so a late one is not logged. */
    void breakLog(Endpoint primary) {
        set(primary, FIXED, Fields.of("switching", true));
    }

    private void set(Endpoint server, String id, BsonDocument fields) {
        BsonDocument change = Fields.of("q", Fields.of("_id", id), "u", Fields.of("$set", fields));
        BsonDocument reply = server.change(Server.ADMIN, Fields.of("update", collection, "updates", List.of(change)));
        if (reply.getNumber("n").intValue() != 1) {
            throw new Failure("something else dropped admin." + collection);
        }
    }
}
