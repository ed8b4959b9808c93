package cutline.mongo;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.mongo.StartOrder.Start;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the operations that fill one database's working collections, on every member of a group. One that is seen writing
 * shows which is its own. The others go by their {@link StartOrder}, and are believed only when there is one for each collection,
 * and the same ones are seen again a while later.
 */
final class RunningCopies {
    private static final Logger LOG = LoggerFactory.getLogger(RunningCopies.class);

    /** Longer than an operation is without its collection, at its start and at its end. */
    private static final Duration STEADY = Duration.ofMillis(200);

    /** Bounds the search of the oplog. */
    private static final Duration CREATES_WITHIN = Duration.ofSeconds(5);

    private final String db;
    private final Function<String, Server> members;
    private final Clock clock;
    private final Set<String> silent = new HashSet<>();
    private final Map<String, Instant> createdBy = new HashMap<>();
    private Map<Id, Start> starts = Map.of();
    private Map<Id, CopyOperation> operations = Map.of();
    private @Nullable Sight first;

    private record Id(String member, BsonValue operation) {}

    private record Sight(Set<String> working, Set<Id> operations, Duration at) {}

    RunningCopies(String db, Function<String, Server> members, Clock clock) {
        this.db = db;
        this.members = members;
        this.clock = clock;
    }

    /** Starts are reckoned back from a reading of the primary's clock, so the members' clocks need not agree. */
    void look(Server primary) {
        BsonDocument status = primary.run(Server.ADMIN, Server.command("replSetGetStatus"));
        Instant now = Instant.ofEpochMilli(status.getDateTime("date").getValue());
        Map<Id, CopyOperation> seen = new HashMap<>();
        Map<Id, Start> latest = new HashMap<>();
        for (BsonValue each : status.getArray("members")) {
            String name = Fields.text(each.asDocument(), "name");
            for (CopyOperation operation : operationsOn(each.asDocument(), name, primary)) {
                Id id = new Id(name, operation.id());
                seen.put(id, operation);
                if (operation.target() != null) {
                    Start start = new Start(
                            operation.target(), operation.age() == null ? Instant.EPOCH : now.minus(operation.age()));
                    latest.put(id, Comparators.max(start, starts.getOrDefault(id, start), Start.BY_TIME));
                }
            }
        }
        operations = seen;
        starts = latest;
    }

    /**
     * Whether {@code namespace} will take one of {@code names}. Empty until enough looks have shown that.
     *
     * @param working as listed after the last look, so no session has gone on to its next operation
     */
    Optional<Boolean> endsAmong(Predicate<String> names, String namespace, Set<String> working, Server primary) {
        Map<Id, String> writing = new HashMap<>();
        operations.values().stream()
                .filter(writer -> working.contains(writer.fills()))
                .forEach(writer -> sendersOf(writer).forEach(id -> writing.put(id, writer.fills())));
        if (writing.containsValue(namespace)) {
            return agreed(
                    names,
                    Maps.filterKeys(starts, id -> namespace.equals(writing.get(id)))
                            .values());
        }
        if (!isSteady(working)) {
            return Optional.empty();
        }
        Collection<Start> others =
                Maps.filterKeys(starts, id -> !writing.containsKey(id)).values();
        Set<String> unclaimed = Sets.difference(working, Set.copyOf(writing.values()));
        return agreed(names, others)
                .or(() -> agreed(
                        names, StartOrder.thatMayFill(namespace, others, creations(primary, unclaimed, others))));
    }

    private List<CopyOperation> operationsOn(BsonDocument member, String name, Server primary) {
        if (member.containsKey("self")) {
            return CopyOperation.on(primary, db);
        }
        // What the primary knows of its state may be seconds old.
        if (member.getNumber("health").intValue() == 0
                || Fields.text(member, "stateStr").equals("ARBITER")
                || silent.contains(name)) {
            return List.of();
        }
        try {
            return CopyOperation.on(members.apply(name), db);
        } catch (MongoException e) {
            LOG.debug("could not ask {} for its operations", name, e);
            silent.add(name);
            return List.of();
        }
    }

    private Set<Id> sendersOf(CopyOperation writer) {
        return Maps.filterValues(operations, writer::isWorkOf).keySet();
    }

    private boolean isSteady(Set<String> working) {
        if (starts.size() != working.size()
                || operations.values().stream()
                        .anyMatch(operation -> sendersOf(operation).isEmpty())) {
            return false;
        }
        if (first == null
                || !first.working().equals(working)
                || !first.operations().equals(starts.keySet())) {
            first = new Sight(working, starts.keySet(), clock.uptime());
        }
        return clock.since(first.at()).compareTo(STEADY) >= 0;
    }

    private Map<String, Instant> creations(Server primary, Set<String> working, Collection<Start> creators) {
        List<String> names =
                working.stream().map(name -> name.substring(db.length() + 1)).toList();
        for (Start start : creators) {
            if (createdBy.keySet().containsAll(working)) {
                break;
            }
            if (start.earliest().equals(Instant.EPOCH)) {
                continue;
            }
            Range<ClusterTime> span = Range.openClosed(
                    ClusterTime.endOfSecond(start.earliest().minusSeconds(1)),
                    ClusterTime.endOfSecond(start.earliest().plus(CREATES_WITHIN)));
            BsonDocument filter = Fields.of("ns", db + ".$cmd", "o.create", Fields.of("$in", names));
            // The server rounds its time down to the millisecond.
            MemberOplog.firstBatchOf(primary, ServerDestinations.QUERY_LIMIT)
                    .remaining(span, filter)
                    .forEach(entry -> createdBy.put(
                            db + "." + Fields.text(entry.getDocument("o"), "create"),
                            Instant.ofEpochMilli(entry.getDateTime("wall").getValue() + 1)));
        }
        return Maps.filterKeys(createdBy, working::contains);
    }

    private static Optional<Boolean> agreed(Predicate<String> names, Collection<Start> candidates) {
        Set<Boolean> verdicts =
                candidates.stream().map(Start::target).map(names::test).collect(Collectors.toSet());
        return verdicts.size() == 1 ? verdicts.stream().findAny() : Optional.empty();
    }
}
