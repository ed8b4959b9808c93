package cutline.mongo;

import cutline.base.Clock;
import cutline.bson.Fields;
import cutline.oplog.Namespaces;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Watches the operations that fill one database's working collections: {@code $out}, {@code mapReduce}, and renames from another
 * database. The server does not say which fills which, and shows an operation's inserts in its place while it makes them. So
 * they are believed only when there is one for each collection, and the same ones are seen again a while later.
 */
final class RunningCopies {
    /** Longer than an operation is without its collection, at its start and at its end. */
    private static final Duration STEADY = Duration.ofMillis(200);

    private static final BsonDocument CURRENT = BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [
              {$currentOp: {allUsers: true}},
              {$project: {opid: 1, ns: 1, command: {$ifNull: ['$cursor.originatingCommand', '$command']}}},
              {$project: {opid: 1, ns: 1, insert: '$command.insert', to: '$command.to',
                from: {$ifNull: ['$command.renameCollection', '$command._shardsvrRenameCollection']},
                db: {$getField: {field: {$literal: '$db'}, input: '$command'}},
                out: {$ifNull: ['$command.out', {$getField: {field: {$literal: '$out'}, input:
                  {$last: {$cond: [{$isArray: '$command.pipeline'}, '$command.pipeline', []]}}}}]}}},
              {$match: {$or: [{out: {$ne: null}}, {from: {$ne: null}}, {ns: /tmp/}, {insert: /^tmp/}]}}]}""");

    private final String db;
    private final Clock clock;
    private @Nullable Sight first;

    /** @param targets by operation */
    private record Sight(Set<String> working, Map<BsonValue, String> targets, Duration at) {}

    RunningCopies(String db, Clock clock) {
        this.db = db;
        this.clock = clock;
    }

    /** The names that {@code working} will take, in any order. Empty until enough calls have shown that. */
    Optional<List<String>> targets(Server server, Set<String> working) {
        Map<BsonValue, String> targets = new HashMap<>();
        for (BsonValue each :
                server.run(Server.ADMIN, CURRENT).getDocument("cursor").getArray("firstBatch", new BsonArray())) {
            BsonDocument operation = each.asDocument();
            Optional<String> target = targetOf(operation);
            if (target.isEmpty() && isInserting(operation)) {
                return Optional.empty();
            }
            target.filter(this::isHere).ifPresent(name -> targets.put(operation.get("opid", BsonNull.VALUE), name));
        }
        if (targets.size() != working.size()) {
            return Optional.empty();
        }
        if (first == null
                || !first.working().equals(working)
                || !first.targets().equals(targets)) {
            first = new Sight(working, targets, clock.uptime());
        }
        return clock.since(first.at()).compareTo(STEADY) < 0
                ? Optional.empty()
                : Optional.of(List.copyOf(targets.values()));
    }

    private boolean isInserting(BsonDocument operation) {
        String namespace = text(operation, "ns").orElse("");
        return isHere(namespace)
                && (Namespaces.isWorking(namespace)
                        || text(operation, "insert")
                                .filter(name -> Namespaces.isWorking(db + "." + name))
                                .isPresent());
    }

    private Optional<String> targetOf(BsonDocument operation) {
        String own = text(operation, "db").orElse("");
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
                .filter(from -> !isHere(own.equals(Server.ADMIN) ? from : own + "." + from))
                .flatMap(_ -> text(operation, "to"));
    }

    private boolean isHere(String namespace) {
        return namespace.startsWith(db + ".");
    }

    private static Optional<String> text(BsonDocument document, String field) {
        return document.isString(field) ? Optional.of(Fields.text(document, field)) : Optional.empty();
    }
}
