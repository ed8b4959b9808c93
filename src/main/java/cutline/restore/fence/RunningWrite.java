package cutline.restore.fence;

import cutline.bson.Fields;
import cutline.past.Name;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A client's command that may still write to a collection, as one process lists it.
 *
 * @param id on {@code host}, for as long as the command runs
 * @param routed whether a router sent it
 */
public record RunningWrite(
        String host,
        BsonValue id,
        @Nullable BsonValue session,
        boolean routed,
        Kind kind,
        String command,
        Name target) {
    public enum Kind {
        /** Fills a working collection, which then replaces the target. */
        REPLACES,
        /** Writes what it has read, perhaps long before. */
        COPIES,
        /** Changes every document that matches. */
        CHANGES_MANY,
        CHANGES_FEW;

        /** Whether it can hold documents that have since been discarded. */
        public boolean carriesDocuments() {
            return this == REPLACES || this == COPIES;
        }
    }

    /**
     * The stages after {@code $currentOp}. They keep only what {@link #of} reads, as a command can have 16 MB. An aggregation
     * whose first batch is empty does its work in a {@code getMore}.
     */
    static final List<BsonValue> STAGES = BsonArray.parse("""
            [{$match: {desc: /^conn/, opid: {$exists: true}, killPending: {$ne: true}, appName: {$ne: 'cutline'}}},
             {$project: {opid: 1, op: 1, ns: 1, session: '$lsid.id', router: '$clientMetadata.mongos.host',
               c: {$ifNull: ['$cursor.originatingCommand', '$command']}}},
             {$set: {last: {$last: {$cond: [{$isArray: '$c.pipeline'}, '$c.pipeline', []]}}}},
             {$project: {opid: 1, op: 1, ns: 1, session: 1, router: 1,
               db: {$getField: {field: {$literal: '$db'}, input: '$c'}},
               out: {$getField: {field: {$literal: '$out'}, input: '$last'}},
               merge: {$getField: {field: {$literal: '$merge'}, input: '$last'}},
               reduced: '$c.out', renamed: '$c.renameCollection', to: '$c.to', capped: '$c.toCollection',
               insert: {$cond: [{$eq: [{$type: '$c.insert'}, 'string']}, '$c.insert', '$$REMOVE']},
               update: {$cond: [{$eq: [{$type: '$c.update'}, 'string']}, '$c.update', '$$REMOVE']},
               delete: '$c.delete', findAndModify: {$ifNull: ['$c.findAndModify', '$c.findandmodify']},
               bulkWrite: '$c.nsInfo.ns',
               many: {$or: [{$eq: ['$c.multi', true]}, {$eq: ['$c.limit', 0]}]}}},
             {$match: {$or: [{op: {$in: ['insert', 'update', 'remove']}}, {out: {$ne: null}}, {merge: {$ne: null}},
               {reduced: {$ne: null}}, {renamed: {$ne: null}}, {capped: {$ne: null}}, {insert: {$ne: null}},
               {update: {$ne: null}}, {delete: {$ne: null}}, {findAndModify: {$ne: null}}, {bulkWrite: {$ne: null}}]}}]""");

    private record Aim(Kind kind, String command, Name target) {}

    /** One for each collection that {@code listed}, a result of {@link #STAGES}, writes to. */
    static List<RunningWrite> of(String host, BsonDocument listed) {
        return aims(listed)
                .map(aim -> new RunningWrite(
                        host,
                        Objects.requireNonNull(listed.get("opid")),
                        listed.get("session"),
                        listed.isString("router"),
                        aim.kind(),
                        aim.command(),
                        aim.target()))
                .toList();
    }

    /** A command lists each statement in turn, under one id. */
    public boolean isSameAs(RunningWrite other) {
        return host.equals(other.host) && id.equals(other.id);
    }

    public String describe() {
        return command + " on " + target.visible();
    }

    private static Stream<Aim> aims(BsonDocument listed) {
        Optional<Name> namespace = text(listed, "ns").flatMap(RunningWrite::fullName);
        String db = text(listed, "db").or(() -> namespace.map(Name::db)).orElse("");
        if (has(listed, "out")) {
            return aim(Kind.REPLACES, "$out", name(db, listed.get("out")));
        }
        if (has(listed, "merge")) {
            BsonValue into =
                    listed.get("merge") instanceof BsonDocument merge ? merge.get("into") : listed.get("merge");
            return aim(Kind.COPIES, "$merge", name(db, into));
        }
        if (has(listed, "reduced")) {
            boolean replaces = !(listed.get("reduced") instanceof BsonDocument out) || out.containsKey("replace");
            return aim(replaces ? Kind.REPLACES : Kind.COPIES, "mapReduce", name(db, listed.get("reduced")));
        }
        if (has(listed, "capped")) {
            return aim(Kind.COPIES, "cloneCollectionAsCapped", name(db, listed.get("capped")));
        }
        if (has(listed, "renamed")) {
            // Within a database it copies nothing.
            String from = text(listed, "renamed").orElse("");
            Optional<Name> to = text(listed, "to").flatMap(RunningWrite::fullName);
            return aim(Kind.COPIES, "renameCollection", to.filter(name -> !from.startsWith(name.db() + ".")));
        }
        if (listed.isArray("bulkWrite")) {
            return listed.getArray("bulkWrite").stream()
                    .filter(BsonValue::isString)
                    .flatMap(each -> aim(
                            Kind.CHANGES_FEW,
                            "bulkWrite",
                            fullName(each.asString().getValue())));
        }
        for (String command : List.of("insert", "update", "delete", "findAndModify")) {
            if (listed.isString(command)) {
                return aim(Kind.CHANGES_FEW, command, name(db, listed.get(command)));
            }
        }
        String statement = text(listed, "op").orElse("");
        return aim(
                Fields.flag(listed, "many", false) ? Kind.CHANGES_MANY : Kind.CHANGES_FEW,
                statement.equals("remove") ? "delete" : statement,
                namespace.filter(_ -> List.of("insert", "update", "remove").contains(statement)));
    }

    private static Stream<Aim> aim(Kind kind, String command, Optional<Name> target) {
        return target.stream().map(name -> new Aim(kind, command, name));
    }

    /** From a collection's name, or a document that gives it as {@code $out}, {@code $merge} or {@code mapReduce} does. */
    private static Optional<Name> name(String db, @Nullable BsonValue given) {
        if (given instanceof BsonDocument spec) {
            return Stream.of("coll", "replace", "merge", "reduce")
                    .flatMap(field -> text(spec, field).stream())
                    .findFirst()
                    .map(collection -> new Name(text(spec, "db").orElse(db), collection));
        }
        return Optional.ofNullable(given)
                .filter(BsonValue::isString)
                .map(collection -> new Name(db, collection.asString().getValue()));
    }

    private static boolean has(BsonDocument listed, String field) {
        return listed.containsKey(field) && !listed.isNull(field);
    }

    private static Optional<Name> fullName(String namespace) {
        return Optional.of(namespace).filter(name -> name.indexOf('.') > 0).map(Name::parse);
    }

    private static Optional<String> text(BsonDocument document, String field) {
        return document.isString(field) ? Optional.of(Fields.text(document, field)) : Optional.empty();
    }
}
