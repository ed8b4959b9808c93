package cutline.restore.protocol;

import cutline.archive.DirtySpan;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Takes the mixture that a restore has left for the cluster's proper state. The times that were mixed stay out of the
 * window. A command asks for it in a row, and the leading group's agents, which have the privileges, carry it out.
 */
public record Acceptance(Target target, TargetArchive history) {
    private static final Duration LAPSES_AFTER = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(200);

    /** @param lastRestore the request does not cover what any later one leaves; empty if there has been none */
    public record Asked(String by, String lastRestore, boolean done) {}

    /** The store can have an open span that the control tables lack, after disks were put back. */
    public static Optional<String> mixture(TargetArchive history) {
        return State.rows(history.control())
                .value(Rows.ONLY)
                .map(State::dirty)
                .map(Dirty::describe)
                .or(() -> openSpans(history).stream()
                        .map(span -> "the store has restore " + span.operation() + " as unfinished since "
                                + span.after().describe() + ", though the cluster has no record of that")
                        .findFirst());
    }

    /** Returns once it has been carried out. */
    public static void ask(Control control, String by, Clock clock) {
        Rows<Asked> requests = requests(control);
        Row<Asked> asked = requests.put(Rows.ONLY, new Asked(by, lastRestore(control), false));
        Duration start = clock.uptime();
        while (requests.value(Rows.ONLY).filter(Asked::done).isEmpty()) {
            if (clock.since(start).compareTo(LAPSES_AFTER) > 0) {
                requests.table().delete(asked);
                throw new Failure("the agents have not done it in " + Units.span(LAPSES_AFTER)
                        + "; see 'cutline status', and try again");
            }
            clock.sleep(POLL);
        }
    }

    public static boolean isAsked(Control control) {
        return pending(control).isPresent();
    }

    /** Any number of agents may be at it at once. */
    public void carryOut() {
        Control control = history.control();
        Row<Asked> request = pending(control).orElse(null);
        if (request == null || !isIdleSince(request.value().lastRestore())) {
            return;
        }
        // Between two looks, so that it is after all that the last restore did, and before all that a later one does.
        ClusterTime now = target.now();
        Optional<Row<State>> last = State.rows(control).get(Rows.ONLY);
        if (!pending(control).map(Row::version).equals(Optional.of(request.version()))
                || !isIdleSince(request.value().lastRestore())) {
            return;
        }
        RestoreFinisher ending = new RestoreFinisher(target, history);
        if (last.isPresent() && last.get().value().dirty() != null) {
            if (!accept(last.get(), now, ending)) {
                return;
            }
        } else if (last.isPresent() && last.get().value().phase() == Phase.DECIDED) {
            ending.complete(last.get().value().operation());
        } else {
            forgetLostRestores(now);
        }
        Asked asked = request.value();
        if (requests(control)
                .replace(request, new Asked(asked.by(), asked.lastRestore(), true))
                .isPresent()) {
            control.cappedTables()
                    .post(asked.lastRestore(), asked.by(), "accepted the mixed state that a restore had left");
        }
    }

    private boolean isIdleSince(String restore) {
        return !isRestoring(history.control()) && lastRestore(history.control()).equals(restore);
    }

    /** False if the state has moved on meanwhile. */
    private boolean accept(Row<State> row, ClusterTime now, RestoreFinisher ending) {
        State state = row.value();
        target.revokeCommands();
        target.shutOutWorkers(now);
        if (!ending.dropStaging(state)) {
            // Finishing it afterwards would replace live data that had been accepted.
            throw new Failure("a shard has not followed a rename of the failed restore; restore again");
        }
        new SentSwaps(history.control(), target).complete();
        if (State.rows(history.control())
                .replace(row, state.accepted(target.now()))
                .isEmpty()) {
            return false;
        }
        ending.complete(state.operation());
        return true;
    }

    private void forgetLostRestores(ClusterTime now) {
        List<DirtySpan> lost = openSpans(history).stream()
                .filter(span -> span.after().isBefore(now))
                .toList();
        if (!lost.isEmpty() && !target.writesBlocked()) {
            // Shards that did not go back with the config group still have their part of the block.
            new WriteBlock(history.control(), target).liftOnEveryShard();
        }
        new DirtySpans(history.control()).end(now);
        history.archive().ifPresent(own -> {
            own.ledger().endDirty(now);
            lost.forEach(span -> own.ledger().unpin(span.operation()));
        });
    }

    private static List<DirtySpan> openSpans(TargetArchive history) {
        return history.archive().stream()
                .flatMap(own -> own.ledger().read().dirty().stream())
                .filter(DirtySpan::isOpen)
                .toList();
    }

    private static boolean isRestoring(Control control) {
        return control.operations()
                .running()
                .filter(running -> running.kind() == Operation.Kind.RESTORE
                        && !control.operations().hasEnded(running.id()))
                .isPresent();
    }

    private static Optional<Row<Asked>> pending(Control control) {
        return requests(control)
                .get(Rows.ONLY)
                .filter(row -> !row.value().done() && row.age().compareTo(LAPSES_AFTER) < 0);
    }

    private static String lastRestore(Control control) {
        return State.rows(control).value(Rows.ONLY).map(State::operation).orElse("");
    }

    private static Rows<Asked> requests(Control control) {
        return new Rows<>(control.table(), "restore/acceptance", Asked.class);
    }
}
