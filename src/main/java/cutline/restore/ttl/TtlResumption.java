package cutline.restore.ttl;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.control.Control;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Login;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Terms;
import cutline.restore.protocol.State;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.TtlChanges.Change;
import cutline.restore.ttl.TtlPauses.Pause;
import cutline.restore.ttl.TtlPauses.Until;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ends the {@link TtlPauses} that are due. It needs no lease: any number of agents and commands may be at it at once. */
public final class TtlResumption {
    private static final Duration AGENT_PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);

    private final Hosts hosts;
    private final Control control;
    private final TtlPauses pauses;

    public TtlResumption(Hosts hosts) {
        this.hosts = hosts;
        this.control = hosts.control();
        this.pauses = new TtlPauses(control);
    }

    /** Ends the pauses of the {@code chosen} collections, and names them. A user who may only give commands waits for an agent. */
    public List<Name> askAndAwait(Predicate<Name> chosen, Clock clock) {
        boolean mayResume = Login.on(hosts.leading().server()).may("applyOps");
        awaitNoOrphans(mayResume, clock);
        List<Row<Pause>> rows = pauses.running();
        Map<UUID, Name> names = namesOf(rows);
        names.values().removeIf(chosen.negate());
        rows.stream().filter(row -> names.containsKey(row.value().collection())).forEach(pauses::askToResume);
        if (mayResume) {
            Rejected.unless(this::resumeDue, ErrorCodes.TIME_LIMIT);
        }
        Duration start = clock.uptime();
        while (true) {
            List<String> left = pauses.running().stream()
                    .flatMap(row -> Stream.ofNullable(names.get(row.value().collection())))
                    .map(name -> name.visible().toString())
                    .distinct()
                    .toList();
            if (left.isEmpty()) {
                return names.values().stream().map(Name::visible).sorted().toList();
            }
            if (clock.since(start).compareTo(AGENT_PATIENCE) > 0) {
                throw new Failure("expiry has not resumed yet on " + Units.some(left) + ". The agents keep trying, and"
                        + " wait for index builds, reshardings and long transactions; see 'cutline status'");
            }
            clock.sleep(POLL);
        }
    }

    /** A pause has to reach its collection's new UUID before it can be chosen. */
    private void awaitNoOrphans(boolean maySettle, Clock clock) {
        Duration start = clock.uptime();
        while (!orphans().isEmpty()) {
            if (clock.since(start).compareTo(AGENT_PATIENCE) > 0) {
                throw new Failure("a collection whose expiry is paused has just been dropped or moved, and the agents"
                        + " have yet to find out which; see 'cutline status', and try again");
            }
            if (maySettle) {
                endOrphans();
            }
            clock.sleep(POLL);
        }
    }

    /** It costs one small read when nothing is paused. */
    public void resumeDue() {
        List<Row<Pause>> rows = pauses.running();
        if (rows.isEmpty() || isRestoring()) {
            return;
        }
        Map<String, Boolean> succeeded = new HashMap<>();
        List<Row<Pause>> due = rows.stream()
                .filter(row -> row.value().until() == Until.NOW
                        || (row.value().until() == Until.SUCCESS
                                && succeeded.computeIfAbsent(
                                        String.valueOf(row.value().operation()), this::hasSucceeded)))
                .toList();
        try {
            if (!due.isEmpty()) {
                resume(due);
            }
        } catch (Fenced overtaken) {
            // Whoever ended one of them had resumed them all, but for those that the next call finds.
        }
    }

    /** Passes the pause of a collection that has got a new UUID on to that, and ends those of the dropped and replaced. */
    public void endOrphans() {
        List<Row<Pause>> orphans = orphans();
        if (orphans.isEmpty() || isRestoring()) {
            return;
        }
        Terms terms = Terms.of(hosts.dataGroups());
        // The old primary shard drops its collection only after routers have stopped listing it.
        Set<UUID> onShards = new HashSet<>();
        terms.groups()
                .forEach(group -> onShards.addAll(LiveCatalog.read(group, databasesOf(orphans))
                        .collections()
                        .values()));
        List<Row<Pause>> gone = orphans.stream()
                .filter(row -> !onShards.contains(row.value().collection()))
                .toList();
        if (gone.isEmpty()) {
            return;
        }
        BiMap<Name, UUID> live =
                HashBiMap.create(LiveCatalog.read(hosts, _ -> true).collections());
        Successors successors = new Successors(hosts, hosts.now());
        if (!terms.hold()) {
            return;
        }
        for (Row<Pause> row : gone) {
            successors
                    .of(row.value().collection(), live)
                    .ifPresent(copy ->
                            pauses.begin(row.value().of(copy, live.inverse().get(copy))));
        }
        end(gone);
    }

    private List<Row<Pause>> orphans() {
        List<Row<Pause>> rows = pauses.running();
        Set<UUID> listed = rows.isEmpty() ? Set.of() : namesOf(rows).keySet();
        return rows.stream()
                .filter(row -> !listed.contains(row.value().collection()))
                .toList();
    }

    private void resume(List<Row<Pause>> due) {
        Map<UUID, Name> names = namesOf(due);
        Map<Row<Pause>, Change> changes = new HashMap<>();
        for (Row<Pause> row : due) {
            Pause pause = row.value();
            Name name = names.get(pause.collection());
            if (name != null) {
                String request = String.valueOf(pause.until() == Until.NOW ? row.version() : pause.operation());
                changes.put(row, new Change(name, pause.collection(), pause.rules(), request));
            }
        }
        CommandFence fence = new CommandFence(() -> {
            if (isRestoring() || !versions(pauses.running()).containsAll(versions(due))) {
                throw new Fenced("the pause has ended", 0);
            }
        });
        Terms terms = Terms.of(hosts.dataGroups());
        Set<Change> left = new TtlChanges(hosts, fence).resume(List.copyOf(changes.values()));
        // A resharding may have copied the indexes as they were, so the pause has to last until it can follow.
        Set<Name> resharding = hosts.reshardings().stream()
                .map(running -> Name.parse(Fields.text(running, "ns")))
                .collect(Collectors.toSet());
        List<Row<Pause>> done = changes.entrySet().stream()
                .filter(change -> !left.contains(change.getValue())
                        && !resharding.contains(change.getValue().name()))
                .map(Map.Entry::getKey)
                .toList();
        if (!done.isEmpty() && terms.hold()) {
            // Before, for a sender that froze earlier, should this one die. After, for one that took a token in
            // between.
            revoke();
            end(done);
            revoke();
        }
        if (changes.size() < due.size()) {
            endOrphans();
        }
    }

    private void end(List<Row<Pause>> rows) {
        if (!rows.isEmpty()) {
            ClusterTime now = hosts.now();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, rows, row -> pauses.end(row, now));
        }
    }

    private void revoke() {
        CommandFence.revokeEverywhere(hosts);
    }

    private Map<UUID, Name> namesOf(List<Row<Pause>> rows) {
        Set<UUID> wanted = rows.stream().map(row -> row.value().collection()).collect(Collectors.toSet());
        Map<UUID, Name> names = new HashMap<>();
        LiveCatalog.read(hosts, databasesOf(rows)).collections().forEach((name, uuid) -> names.put(uuid, name));
        names.keySet().retainAll(wanted);
        return names;
    }

    /** A collection keeps its UUID only within its database. */
    private static Predicate<String> databasesOf(List<Row<Pause>> rows) {
        return db -> rows.stream()
                .map(row -> row.value().name())
                .anyMatch(name -> name == null || name.db().equals(db));
    }

    private boolean hasSucceeded(String operation) {
        return state().filter(state -> state.operation().equals(operation))
                .map(State::verdict)
                .map(verdict -> verdict.cleanAt() != null)
                .or(() -> control.operations().result(operation).map(Result::done))
                .orElse(false);
    }

    private boolean isRestoring() {
        return state().filter(state -> !state.phase().isDecided()).isPresent();
    }

    private Optional<State> state() {
        return State.rows(control).value(Rows.ONLY);
    }

    private static Set<UUID> versions(List<Row<Pause>> rows) {
        return rows.stream().map(Row::version).collect(Collectors.toSet());
    }
}
