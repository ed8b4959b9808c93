package cutline.restore.steps;

import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the cluster's write block as the {@link State} wants it. The server cannot refuse a stale sender, so each sender
 * looks again afterwards and undoes a late command of its own. One that never comes back stays on a list, and while
 * that list has an entry the agents watch the block. At other times they leave it to the operator.
 */
public final class WriteBlock {
    private static final Duration WATCHED_FOR = Duration.ofHours(1);

    private final Rows<State> states;
    private final Rows<Unanswered> unanswered;
    private final Target target;

    /** Senders whose command may still arrive. */
    public record Unanswered(List<String> senders) {}

    WriteBlock(Control control, Target target) {
        this.states = State.rows(control);
        this.unanswered = new Rows<>(control.table(), "restore/block", Unanswered.class);
        this.target = target;
    }

    void apply() {
        String sender = UUID.randomUUID().toString();
        enlist(sender);
        boolean sent;
        boolean wanted = wanted();
        do {
            sent = wanted;
            target.blockWrites(sent);
            wanted = wanted();
        } while (wanted != sent);
        keepOnly(other -> !other.equals(sender));
    }

    /** Whether writes are blocked, and that cannot be the work of a late command. */
    boolean isOperators() {
        while (true) {
            Optional<Row<Unanswered>> before = unanswered.get(Rows.ONLY);
            if (before.filter(row -> !row.value().senders().isEmpty()).isPresent() || !target.writesBlocked()) {
                return false;
            }
            if (unanswered.get(Rows.ONLY).map(Row::version).equals(before.map(Row::version))) {
                return true;
            }
        }
    }

    /** True if the block was wrong. */
    boolean repair() {
        Row<Unanswered> row = unanswered.get(Rows.ONLY).orElse(null);
        if (row == null || row.value().senders().isEmpty()) {
            return false;
        }
        if (target.writesBlocked() != wanted()) {
            apply();
            return true;
        }
        if (row.age().compareTo(WATCHED_FOR) > 0) {
            unanswered.replace(row, new Unanswered(List.of()));
        }
        return false;
    }

    private void enlist(String sender) {
        while (unanswered
                .update(
                        Rows.ONLY,
                        list -> new Unanswered(Stream.concat(list.senders().stream(), Stream.of(sender))
                                .distinct()
                                .toList()))
                .isEmpty()) {
            unanswered.insert(Rows.ONLY, new Unanswered(List.of()));
        }
    }

    private void keepOnly(Predicate<String> kept) {
        unanswered.update(
                Rows.ONLY,
                list -> new Unanswered(list.senders().stream().filter(kept).toList()));
    }

    private boolean wanted() {
        return states.value(Rows.ONLY).orElseThrow().wantsWritesBlocked();
    }
}
