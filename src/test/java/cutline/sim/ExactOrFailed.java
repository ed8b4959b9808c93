package cutline.sim;

import com.google.common.collect.TreeMultimap;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.archive.Window;
import cutline.base.ClusterTime;
import cutline.control.DirtySpans;
import cutline.control.Result;
import cutline.control.Rows;
import cutline.past.Name;
import cutline.restore.protocol.Dirty;
import cutline.restore.protocol.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/** Promise 5. A restore succeeds at exactly its time or fails, and a mixed state is never passed off as anything else. */
final class ExactOrFailed {
    private final World world;
    private final List<String> begun = new ArrayList<>();
    private final Map<String, State.Verdict> verdicts = new HashMap<>();
    private final Map<String, ClusterTime> blockedAt = new HashMap<>();
    private final NavigableMap<ClusterTime, String> successes = new TreeMap<>();
    /** The successes, and the failures whose mixture was accepted. */
    private final NavigableMap<ClusterTime, String> repairs = new TreeMap<>();

    private final Set<String> fromAnotherStore = new HashSet<>();
    private final Set<String> whole = new HashSet<>();
    private final NavigableMap<ClusterTime, String> liveChanges = new TreeMap<>();

    /** The partial restores that have succeeded. */
    private final Map<String, State> partial = new HashMap<>();

    /** The rewinds that knew of clients, and began to rewrite with no block. */
    private final Set<String> postponed = new HashSet<>();

    private final TreeMultimap<String, ClusterTime> proofs = TreeMultimap.create();

    /** The proof that each success rests on. A stale leader can make a later one. */
    private final Map<String, ClusterTime> provedAt = new HashMap<>();

    ExactOrFailed(World world) {
        this.world = world;
    }

    void stateWritten(State state) {
        String restore = state.operation();
        if (!begun.contains(restore)) {
            begun.add(restore);
        }
        Violation.unless(
                state.verdict() != null || !verdicts.containsKey(restore), this, "%s ran a second time", restore);
        if (state.request().scope().whole()) {
            whole.add(restore);
        }
        if (state.request().from() != null) {
            fromAnotherStore.add(restore);
        }
        if (state.phase().changesLiveData()
                && state.block().isDue()
                && !state.block().asked()) {
            Violation.unless(!world.hasOlderAgent, this, "%s takes writes back beside an older agent", restore);
            postponed.add(restore);
        }
        if (verdicts.containsKey(restore) && state.verdict().cleanAt() != null) {
            boolean accepted = verdicts.get(restore).cleanAt() == null
                    && !repairs.containsKey(state.verdict().cleanAt());
            Violation.unless(
                    !accepted || !world.cluster.isSealedByAWorker(),
                    this,
                    "the mixture of %s was accepted while one of its workers could still write",
                    restore);
            repairs.put(state.verdict().cleanAt(), restore);
        }
        if (state.verdict() != null && verdicts.putIfAbsent(restore, state.verdict()) == null) {
            if (state.verdict().cleanAt() != null) {
                successes.put(state.verdict().cleanAt(), restore);
                repairs.put(state.verdict().cleanAt(), restore);
                blockedAt.put(restore, state.block().at());
                if (!state.request().scope().whole()) {
                    provedAt.computeIfAbsent(
                            restore,
                            _ -> proofs.get(restore).floor(state.verdict().cleanAt()));
                    checkBlock(restore, state.block());
                    partial.put(restore, state);
                }
            }
        }
    }

    private void checkBlock(String restore, State.Block block) {
        if (world.fitfulClients && !postponed.contains(restore)) {
            return;
        }
        Violation.unless(block.asked(), this, "%s switched among its scope's clients", restore);
        ClusterTime proof = provedAt.get(restore);
        Violation.unless(
                proof.isAfter(block.since()) && world.cluster.wasBlockedIn(block.since(), proof),
                this,
                "%s made its proof before writes were blocked",
                restore);
    }

    void liveDataChanged(String restore, ClusterTime time) {
        liveChanges.put(time, restore);
        Violation.unless(
                new DirtySpans(world.control).has(restore),
                this,
                "%s changed live data at %s, and a bucket that went back would forget it",
                restore,
                time);
        Violation.unless(
                // Such a restore must not need the cluster's own store, so the span may be only in the control tables.
                fromAnotherStore.contains(restore)
                        || world.archive.ledger().read().dirty().stream().anyMatch(span -> span.contains(time)),
                this,
                "%s changed live data at %s, outside any dirty span",
                restore,
                time);
    }

    void proved(String restore, ClusterTime horizon) {
        proofs.put(restore, horizon);
    }

    boolean hasChangedLiveData(String restore) {
        return liveChanges.containsValue(restore);
    }

    /** It holds at any moment, and a rollback cannot undo it. */
    void check() {
        successes.forEach(this::checkSuccess);
        List<Span> restorable = world.archive.view().window().spans();
        List<Outcome> backups = world.archive.ledger().read().backups();
        liveChanges.forEach((time, restore) -> {
            checkInTime(restore, time);
            ClusterTime repaired = repairs.ceilingKey(time) == null ? ClusterTime.MAX : repairs.ceilingKey(time);
            for (Span span : restorable) {
                checkOutside("the span from " + span.from(), span, time, repaired);
            }
            backups.stream()
                    .filter(Outcome::isDone)
                    .forEach(done -> checkOutside(done.id(), new Span(done.time(), done.time()), time, repaired));
        });
    }

    void checkEnded(String restore) {
        Result result = world.control.operations().result(restore).orElse(null);
        Violation.unless(result != null, this, "%s never ended", restore);
        Violation.unless(
                result.done()
                        == (successes.containsValue(restore)
                                && verdicts.get(restore).isSuccess()),
                this,
                "%s's result is not its verdict",
                restore);
        Violation.unless(
                successes.containsValue(restore)
                        || result.reason().contains("mixed state")
                        || !hasChangedLiveData(restore),
                this,
                "%s changed live data, and says: %s",
                restore,
                result.reason());
    }

    /** For when no restore has run, and no request has gone astray, for a while. */
    void checkAtRest() {
        Optional<Dirty> dirty = State.rows(world.control).value(Rows.ONLY).map(State::dirty);
        boolean mixed = dirty.isPresent();
        boolean blocked =
                dirty.filter(left -> left.blocked() || left.scope().whole()).isPresent();
        Violation.unless(world.cluster.blocked == blocked, this, "mixed is %b, and the write block is not", mixed);
        Violation.unless(
                world.control.dirtyMark().value(Rows.ONLY).isPresent() == mixed,
                this,
                "mixed is %b, and the mark that backups read is not",
                mixed);
        Violation.unless(world.archive.ledger().read().pins().isEmpty(), this, "a pin outlasts its restore");
    }

    /** What clients wrote during a partial restore can be read, whatever became of it. No time within a whole one can. */
    void checkTimesAmidRestores() {
        Window readable = world.archive.view().amidPartialRestores().window();
        Window logged = world.archive.viewWithDirtySpans().window();
        partial.forEach((restore, state) -> world.cluster
                .history()
                .subMap(state.block().at(), false, state.verdict().cleanAt(), true)
                .forEach((time, change) -> Violation.unless(
                        change.restore() != null || readable.contains(time) || !logged.contains(time),
                        this,
                        "%s may have discarded a write of %s, which cannot be read",
                        restore,
                        time)));
        liveChanges.forEach((time, restore) -> Violation.unless(
                !whole.contains(restore) || !readable.contains(time),
                this,
                "%s can be read, within the whole restore %s",
                time,
                restore));
    }

    private void checkSuccess(ClusterTime cleanAt, String restore) {
        Contents found = world.cluster.at(cleanAt);
        Contents asked = world.cluster.wantedBy(restore);
        if (partial.containsKey(restore)) {
            ClusterTime since = blockedAt.get(restore);
            if (provedAt.containsKey(restore)) {
                checkProof(restore, asked);
                // With no block, a collection that clients have created since the plan stays.
                since = postponed.contains(restore) || !world.fitfulClients ? provedAt.get(restore) : since;
            }
            // What clients write later applies on top.
            for (Name changed : world.cluster.changedByClientsIn(since, cleanAt)) {
                found = found.without(changed);
                asked = asked.without(changed);
            }
        }
        if (!verdicts.get(restore).isSuccess()) {
            // It has said that a client wrote on top, and nothing else may differ.
            List<UUID> written = world.cluster.writtenByClientsSince(blockedAt.get(restore));
            Violation.unless(!written.isEmpty(), this, "%s blames a client, and none wrote", restore);
            for (Map.Entry<Name, Contents.Stored> collection :
                    found.collections().entrySet()) {
                if (written.contains(collection.getValue().uuid())
                        && asked.get(collection.getKey()).isPresent()) {
                    asked = asked.with(collection.getKey(), collection.getValue());
                }
            }
        }
        String held = found.visible();
        String wanted = asked.visible();
        Violation.unless(held.equals(wanted), this, "%s succeeded over %s, not %s", restore, held, wanted);
    }

    /** Each collection that a rewind keeps is exact at its proof, whatever clients do afterwards. */
    private void checkProof(String restore, Contents asked) {
        Contents proved = world.cluster.at(provedAt.get(restore));
        asked.collections()
                .forEach((name, wanted) -> Violation.unless(
                        name.inStaging()
                                || !proved.holds(name, wanted.uuid())
                                || proved.get(name).equals(Optional.of(wanted)),
                        this,
                        "%s proved %s, which differed",
                        restore,
                        name));
    }

    /** A failed restore may still add to its mixture. Once that is repaired, or after a success, it changes nothing. */
    private void checkInTime(String restore, ClusterTime time) {
        Map.Entry<ClusterTime, String> lastSuccess = repairs.lowerEntry(time);
        Violation.unless(
                lastSuccess == null || begun.indexOf(lastSuccess.getValue()) < begun.indexOf(restore),
                this,
                "%s changed live data at %s, after the success %s",
                restore,
                time,
                lastSuccess);
    }

    private void checkOutside(String what, Span span, ClusterTime mixedFrom, ClusterTime repaired) {
        Violation.unless(
                span.to().isBefore(mixedFrom) || !span.from().isBefore(repaired),
                this,
                "%s is offered, though the data was mixed from %s to %s",
                what,
                mixedFrom,
                repaired);
    }
}
