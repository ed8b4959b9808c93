package cutline.restore.ttl;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Parallel;
import cutline.base.Units;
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
import cutline.restore.protocol.State;
import cutline.restore.route.MongoTarget;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.ttl.TtlChanges.Change;
import cutline.restore.ttl.TtlPauses.Pause;
import cutline.restore.ttl.TtlPauses.Until;
import java.time.Duration;
import java.util.HashMap;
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
        List<Row<Pause>> rows = pauses.running();
        Map<UUID, Name> names = namesOf(rows);
        names.values().removeIf(chosen.negate());
        rows.stream().filter(row -> names.containsKey(row.value().collection())).forEach(pauses::askToResume);
        if (Login.on(hosts.leading().server()).may("applyOps")) {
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
                        + " wait for index builds and long transactions; see 'cutline status'");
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

    /** Ends the pauses of collections that have been dropped or replaced. */
    public void endOrphans() {
        List<Row<Pause>> rows = pauses.running();
        if (!rows.isEmpty() && !isRestoring()) {
            Set<UUID> present = namesOf(rows).keySet();
            end(rows.stream()
                    .filter(row -> !present.contains(row.value().collection()))
                    .toList());
        }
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
        Set<Change> left = new TtlChanges(hosts, fence).resume(List.copyOf(changes.values()));
        List<Row<Pause>> done = due.stream()
                .filter(row -> !changes.containsKey(row) || !left.contains(changes.get(row)))
                .toList();
        if (!done.isEmpty()) {
            // Before, for a sender that froze earlier, should this one die. After, for one that took a token in
            // between.
            revoke();
            end(done);
            revoke();
        }
    }

    private void end(List<Row<Pause>> rows) {
        if (!rows.isEmpty()) {
            ClusterTime now = new MongoTarget(hosts).now();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, rows, row -> pauses.end(row, now));
        }
    }

    private void revoke() {
        new MongoTarget(hosts).revokeCommands();
    }

    /** A collection keeps its UUID only within its database. */
    private Map<UUID, Name> namesOf(List<Row<Pause>> rows) {
        Set<UUID> wanted = rows.stream().map(row -> row.value().collection()).collect(Collectors.toSet());
        List<Optional<String>> databases = rows.stream()
                .map(row -> Optional.ofNullable(row.value().name()).map(Name::db))
                .distinct()
                .toList();
        Map<UUID, Name> names = new HashMap<>();
        LiveCatalog.read(
                        hosts,
                        db -> databases.contains(Optional.of(db)) || databases.contains(Optional.<String>empty()))
                .collections()
                .forEach((name, uuid) -> names.put(uuid, name));
        names.keySet().retainAll(wanted);
        return names;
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
