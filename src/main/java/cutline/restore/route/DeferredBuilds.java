package cutline.restore.route;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.OplogSince;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.deferred.Deferral;
import cutline.restore.deferred.DeferredIndexes;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Terms;
import cutline.restore.protocol.Phase;
import cutline.restore.protocol.State;
import cutline.restore.schema.IndexBuilds;
import cutline.restore.schema.Indexes;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.Successors;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the servers build the {@link DeferredIndexes}. A server goes on with a build whoever began it, through elections and
 * restarts too. So this only begins what is missing and notes what is done, and any number of agents may be at it.
 */
public final class DeferredBuilds {
    private static final Logger LOG = LoggerFactory.getLogger(DeferredBuilds.class);
    /** Each holds a connection to each of its shards. A server runs three builds at once. */
    private static final int COLLECTIONS_AT_ONCE = 4;

    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(15);
    /** A build may read for hours before it meets the document that it cannot index. */
    private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(10);

    private static final Duration TO_BEGIN = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(50);

    private final Control control;
    private final DeferredIndexes deferrals;
    private final Set<UUID> awaited = ConcurrentHashMap.newKeySet();

    public DeferredBuilds(Control control) {
        this.control = control;
        this.deferrals = new DeferredIndexes(control);
    }

    /** It costs one small read when nothing is deferred. A restore that is ending must first resume expiry, which a build would hold up. */
    public void advanceUnlessRestoring(Supplier<Hosts> hosts) {
        List<Row<Deferral>> rows = deferrals.openRows();
        if (!rows.isEmpty() && !isRestoreBefore(Phase.ENDED) && !isStandby()) {
            advance(rows, hosts.get());
        }
    }

    /** Waits a moment for the builds to begin. Until then a server accepts documents that would make them fail. */
    public void begin(Hosts hosts, Clock clock) {
        Duration start = clock.uptime();
        while (advance(deferrals.openRows(), hosts) && clock.since(start).compareTo(TO_BEGIN) < 0) {
            clock.sleep(POLL);
        }
    }

    /** Returns whether any build had yet to begin. */
    private boolean advance(List<Row<Deferral>> rows, Hosts hosts) {
        // A collection keeps its UUID only within its database.
        Set<String> databases =
                rows.stream().map(row -> row.value().name().db()).collect(Collectors.toSet());
        ListMultimap<UUID, Indexes> copies = Multimaps.index(
                Iterables.concat(
                        Parallel.map(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> copiesOn(group, databases))),
                Indexes::uuid);
        return Parallel.map(
                        COLLECTIONS_AT_ONCE,
                        rows,
                        row -> advance(row, copies.get(row.value().collection()), hosts))
                .contains(true);
    }

    private boolean advance(Row<Deferral> row, List<Indexes> copies, Hosts hosts) {
        Deferral deferral = row.value();
        if (deferral.givenUp() || deferrals.hasEnded(deferral)) {
            deferrals.end(deferral, new MongoTarget(hosts).now());
            return false;
        }
        if (copies.isEmpty()) {
            passOn(deferral, hosts);
            return false;
        }
        Name name = copies.getFirst().name();
        if (!name.equals(deferral.name())) {
            deferrals.noteName(deferral, name);
            return true;
        }
        List<Indexes> lacking = matching(copies, copy -> lacksAny(copy, deferral));
        if (lacking.isEmpty()) {
            endIfBuilt(deferral, copies, hosts);
        } else if (isDue(row)
                && awaited.size() < COLLECTIONS_AT_ONCE
                && !awaited.contains(deferral.collection())
                && (deferral.tries() == 0 || !endIfDropped(deferral, copies, hosts))) {
            deferrals.claimTry(row).ifPresent(claimed -> {
                awaited.add(claimed.collection());
                Thread.startVirtualThread(() -> buildAll(claimed, lacking));
            });
        }
        return !lacking.isEmpty();
    }

    /** A client may have dropped a finished index before any agent looked. */
    private boolean endIfDropped(Deferral deferral, List<Indexes> copies, Hosts hosts) {
        List<Map<String, ClusterTime>> byShard =
                Parallel.map(Hosts.GROUPS_AT_ONCE, copies, copy -> builtAndDropped(deferral, copy, hosts));
        Map<String, ClusterTime> ends = byShard.stream()
                .flatMap(shard -> shard.entrySet().stream())
                .filter(drop -> byShard.stream().allMatch(shard -> shard.containsKey(drop.getKey())))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, drop -> drop.getValue().previous(), ClusterTime::min));
        if (!ends.isEmpty()) {
            deferrals.endSome(deferral, ends);
        }
        return !ends.isEmpty();
    }

    private static Map<String, ClusterTime> builtAndDropped(Deferral deferral, Indexes copy, Hosts hosts) {
        Set<String> built = new HashSet<>();
        Map<String, ClusterTime> dropped = new HashMap<>();
        for (BsonDocument entry : new OplogSince(hosts, copy.group(), deferral.since())
                .stillOnPrimary(Fields.of("op", "c", "ui", copy.uuid()))) {
            BsonDocument command = entry.getDocument("o");
            if (command.containsKey("commitIndexBuild")) {
                command.getArray("indexes").forEach(spec -> built.add(CatalogEntry.indexName(spec.asDocument())));
            } else if (command.containsKey("createIndexes")) {
                built.add(CatalogEntry.indexName(command.getDocument("spec", command)));
            } else if (command.containsKey("dropIndexes") && built.contains(Fields.text(command, "index"))) {
                dropped.put(Fields.text(command, "index"), OplogSince.timeOf(entry));
            }
        }
        dropped.keySet().retainAll(deferral.indexNames());
        return dropped;
    }

    private static boolean isDue(Row<Deferral> row) {
        return row.value().tries() == 0
                || row.age().compareTo(row.value().error() == null ? BETWEEN_TRIES : AFTER_A_FAILURE) > 0;
    }

    private void buildAll(Deferral deferral, List<Indexes> copies) {
        try {
            Parallel.forEach(copies.size(), copies, copy -> build(deferral, copy));
        } catch (RuntimeException e) {
            LOG.debug("could not note that an index build on {} failed", deferral.name(), e);
        } finally {
            awaited.remove(deferral.collection());
        }
    }

    /** No error is logged, as a server's message may quote a document. */
    private void build(Deferral deferral, Indexes copy) {
        CommandFence fence = new CommandFence(() -> {
            if (isRestoreBefore(Phase.DECIDED) || deferrals.hasEnded(deferral)) {
                throw new Fenced("the indexes are not to be built now", 0);
            }
        });
        try {
            new IndexBuilds(copy, fence).build(deferral.indexes(), deferral.operation() + "/" + deferral.tries());
        } catch (Rejected rejected) {
            deferrals.noteFailure(deferral, rejected.code());
        } catch (MongoException | Fenced _) {
            // The next look shows whether the server went on.
        }
    }

    private void endIfBuilt(Deferral deferral, List<Indexes> copies, Hosts hosts) {
        Predicate<Indexes> isUnfinished = copy -> !Collections.disjoint(copy.building(), deferral.indexNames());
        if (!matching(copies, isUnfinished).isEmpty()
                || isResharding(copies.getFirst().name(), hosts)) {
            return;
        }
        Terms terms = Terms.of(hosts.dataGroups());
        if (matching(copies, copy -> !copy.finished().containsAll(deferral.indexNames()))
                        .isEmpty()
                && terms.hold()) {
            deferrals.end(deferral, hosts.now());
        }
    }

    /** It may have copied the indexes as they were before. */
    private static boolean isResharding(Name name, Hosts hosts) {
        return hosts.reshardings().stream()
                .anyMatch(running -> Name.parse(Fields.text(running, "ns")).equals(name));
    }

    /** The collection has been dropped or replaced, or has got a new UUID. */
    private void passOn(Deferral gone, Hosts hosts) {
        Terms terms = Terms.of(hosts.dataGroups());
        BiMap<Name, UUID> live =
                HashBiMap.create(LiveCatalog.read(hosts, _ -> true).collections());
        ClusterTime now = new MongoTarget(hosts).now();
        if (!live.containsValue(gone.collection())) {
            Successors recent = new Successors(hosts, now);
            if (!terms.hold()) {
                return;
            }
            Optional<UUID> namesake = Optional.ofNullable(live.get(gone.name()));
            Optional<ClusterTime> namedAt = namesake.flatMap(recent::namedAt);
            // If the oplog no longer says how another came by the name, an index too many does less harm than one too
            // few.
            Optional<UUID> heir = recent.of(gone.collection(), live).or(() -> namesake.filter(_ -> namedAt.isEmpty()));
            heir.ifPresent(copy -> deferrals.begin(new Deferral(
                    gone.operation(),
                    copy,
                    Objects.requireNonNull(live.inverse().get(copy)),
                    gone.indexes(),
                    // Before that, its name may have been another collection's.
                    recent.namedAt(copy)
                            .filter(_ -> !heir.equals(namesake))
                            .map(ClusterTime::previous)
                            .orElse(gone.since()))));
            // Until its end, a deferral also holds for whatever has the name.
            deferrals.end(
                    gone,
                    namedAt.filter(_ -> !heir.equals(namesake))
                            .map(ClusterTime::previous)
                            .orElse(now));
        }
    }

    private boolean isStandby() {
        return control.operations()
                .running()
                .filter(running -> running.kind() == Operation.Kind.STANDBY)
                .isPresent();
    }

    private boolean isRestoreBefore(Phase phase) {
        return State.rows(control)
                .value(Rows.ONLY)
                .filter(state -> state.phase().compareTo(phase) < 0)
                .isPresent();
    }

    private static boolean lacksAny(Indexes copy, Deferral deferral) {
        return !Lists.transform(copy.list(), CatalogEntry::indexName).containsAll(deferral.indexNames());
    }

    private static List<Indexes> matching(List<Indexes> copies, Predicate<Indexes> test) {
        return Parallel.map(
                        Hosts.GROUPS_AT_ONCE, copies, copy -> Optional.of(copy).filter(test))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static List<Indexes> copiesOn(Endpoint group, Set<String> databases) {
        return LiveCatalog.read(group, databases::contains).collections().entrySet().stream()
                .map(collection -> new Indexes(group, collection.getKey(), collection.getValue()))
                .toList();
    }
}
