package cutline.mongo;

import com.google.common.collect.Range;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.oplog.Destinations;
import cutline.oplog.Namespaces;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a group's primary what becomes of a working collection. Its oplog tells once the work is done. Until then a reshard has a
 * record, and of {@code $out} or a rename there are only the {@link RunningCopies}.
 *
 * @param members each by its name in the group's configuration
 */
public record ServerDestinations(Supplier<Server> primary, Function<String, Server> members, Clock clock)
        implements Destinations {
    private static final Logger LOG = LoggerFactory.getLogger(ServerDestinations.class);

    /** The log stands still meanwhile. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A slow server or an election is no reason to give up, so only answers use up that patience. */
    private static final int LEAST_LOOKS = 20;

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);
    static final Duration QUERY_LIMIT = Duration.ofSeconds(30);

    @Override
    public boolean endsAmong(Predicate<String> names, String namespace, UUID collection, ClusterTime time) {
        String db = namespace.substring(0, namespace.indexOf('.'));
        String name = namespace.substring(db.length() + 1);
        if (!Namespaces.withoutConversion(name).equals(name)) {
            return names.test(db + "." + Namespaces.withoutConversion(name));
        }
        RunningCopies running = new RunningCopies(db, members, clock);
        Duration start = clock.uptime();
        int looks = 0;
        do {
            try {
                Server server = primary.get();
                Optional<Boolean> answer = Optional.empty();
                boolean mayBeRunning = !Namespaces.isResharding(namespace)
                        && workingIn(server, db).contains(namespace);
                if (mayBeRunning) {
                    running.look(server);
                }
                Set<String> working = workingIn(server, db);
                if (!working.contains(namespace)) {
                    answer = loggedEnd(server, collection, time)
                            .map(end -> !end.isString("to") || names.test(Fields.text(end, "to")));
                } else if (Namespaces.isResharding(namespace)) {
                    answer = reshardedInto(server, namespace).map(names::test);
                } else if (mayBeRunning) {
                    working.removeIf(Namespaces::isResharding);
                    answer = running.endsAmong(names, namespace, working, server);
                }
                if (answer.isPresent()) {
                    return answer.get();
                }
                looks++;
            } catch (MongoException e) {
                LOG.debug("could not ask what becomes of {}", namespace, e);
                looks += e.getCode() == ErrorCodes.UNAUTHORIZED ? 1 : 0;
            }
            clock.sleep(POLL);
        } while (clock.since(start).compareTo(looks < LEAST_LOOKS ? LONGEST_WAIT : PATIENCE) < 0);
        if (Namespaces.isResharding(namespace)) {
            LOG.warn("cannot tell whether {} will take an excluded name, so its documents are stored", namespace);
            return false;
        }
        LOG.info("cannot tell whether {} will take an excluded name, so its documents wait for its rename", namespace);
        return true;
    }

    private static Set<String> workingIn(Server server, String db) {
        BsonDocument list = BsonDocument.parse("{listCollections: 1, nameOnly: true, filter: {type: 'collection', name:"
                + " {$regex: '^(system[.]buckets[.])?(tmp|resharding|system[.]resharding)'}}}");
        return server.firstBatch(db, list, QUERY_LIMIT).stream()
                .map(listed -> db + "." + Fields.text(listed, "name"))
                .filter(Namespaces::isWorking)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** The command that renamed or dropped it. */
    private static Optional<BsonDocument> loggedEnd(Server server, UUID collection, ClusterTime time) {
        BsonDocument ends = BsonDocument.parse(
                "{op: 'c', $or: [{'o.renameCollection': {$exists: true}}, {'o.drop': {$exists: true}}]}");
        ends.putAll(Fields.of("ui", collection));
        return MemberOplog.firstBatchOf(server, QUERY_LIMIT)
                .with("limit", 1)
                .remaining(Range.atLeast(time), ends)
                .stream()
                .map(entry -> entry.getDocument("o"))
                .findFirst();
    }

    private static Optional<String> reshardedInto(Server server, String namespace) {
        return server
                .find(Server.CONFIG, "localReshardingOperations.recipient", Fields.of("tempNs", namespace))
                .stream()
                .map(reshard -> Fields.text(reshard, "ns"))
                .findFirst();
    }
}
