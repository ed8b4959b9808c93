package cutline.mongo;

import cutline.bson.Fields;
import cutline.oplog.Namespaces;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A running {@code $out}, {@code mapReduce} or rename from another database, or an insert that one of them has sent.
 *
 * @param id on its member
 * @param target the name that its output will take; null for an insert
 * @param fills its working collection, which the server shows only at times
 * @param age null once it has inserted, as the server then stops its timer
 */
record CopyOperation(
        BsonValue id,
        @Nullable BsonValue session,
        @Nullable String target,
        @Nullable String fills,
        @Nullable Duration age) {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    private static final BsonDocument CURRENT = BsonDocument.parse("""
            {aggregate: 1, cursor: {batchSize: 10000}, pipeline: [
              {$currentOp: {allUsers: true}},
              {$project: {opid: 1, op: 1, ns: 1, session: '$lsid.id', microsecs_running: 1,
                command: {$ifNull: ['$cursor.originatingCommand', '$command']}}},
              {$project: {opid: 1, op: 1, ns: 1, session: 1, microsecs_running: 1,
                insert: '$command.insert', to: '$command.to',
                from: {$ifNull: ['$command.renameCollection', '$command._shardsvrRenameCollection']},
                db: {$getField: {field: {$literal: '$db'}, input: '$command'}},
                out: {$ifNull: ['$command.out', {$getField: {field: {$literal: '$out'}, input:
                  {$last: {$cond: [{$isArray: '$command.pipeline'}, '$command.pipeline', []]}}}}]}}},
              {$match: {$or: [{out: {$ne: null}}, {from: {$ne: null}}, {op: 'insert', ns: /tmp/}, {insert: /tmp/}]}}]}""");

    /** Those on {@code member} that write to {@code db}. */
    static List<CopyOperation> on(Server member, String db) {
        return member.firstBatch(Server.ADMIN, CURRENT, LIMIT).stream()
                .map(each -> of(each, db))
                .filter(operation -> operation.target != null || operation.fills != null)
                .toList();
    }

    /** One on a secondary sends its inserts to the primary in its own session. */
    boolean isWorkOf(CopyOperation other) {
        return target == null
                ? other.target != null && session != null && session.equals(other.session)
                : equals(other);
    }

    private static CopyOperation of(BsonDocument operation, String db) {
        String own = text(operation, "db").orElse("");
        Optional<String> target = targetOf(operation, own, db).filter(name -> isIn(db, name));
        boolean inserts = new BsonString("insert").equals(operation.get("op"));
        long micros =
                operation.getNumber("microsecs_running", new BsonInt32(-1)).longValue();
        return new CopyOperation(
                operation.get("opid", BsonNull.VALUE),
                operation.get("session"),
                target.orElse(null),
                text(operation, "insert")
                        .map(name -> own + "." + name)
                        .or(() -> text(operation, "ns").filter(_ -> inserts || target.isPresent()))
                        .filter(name -> isIn(db, name) && Namespaces.isWorking(name))
                        .orElse(null),
                inserts || micros < 0 ? null : Duration.of(micros, ChronoUnit.MICROS));
    }

    private static Optional<String> targetOf(BsonDocument operation, String own, String db) {
        if (operation.isDocument("out")) {
            BsonDocument out = operation.getDocument("out");
            return text(out, "coll")
                    .or(() -> text(out, "replace"))
                    .map(name -> text(out, "db").orElse(own) + "." + name);
        }
        if (operation.isString("out")) {
            return Optional.of(own + "." + Fields.text(operation, "out"));
        }
        // A shard is told the source's name without its database. A rename within a database copies nothing.
        return text(operation, "from")
                .filter(from -> !isIn(db, own.equals(Server.ADMIN) ? from : own + "." + from))
                .flatMap(_ -> text(operation, "to"));
    }

    private static boolean isIn(String db, String namespace) {
        return namespace.startsWith(db + ".");
    }

    private static Optional<String> text(BsonDocument document, String field) {
        return document.isString(field) ? Optional.of(Fields.text(document, field)) : Optional.empty();
    }
}
