package cutline.restore.protocol;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.restore.protocol.Target.Delivery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sets and lifts a restore's write block, and leaves an operator's alone. The server cannot refuse a late request for the
 * block, so each request is listed before it is sent. One that is answered in time leaves the list. For any other, its
 * sender and the agents ask the server whether it has arrived and what it changed, and undo just that.
 */
public final class WriteBlock {
    private static final Duration WATCHED_FOR = Duration.ofHours(1);

    /** Until then a listed request is taken to be on its way. */
    private static final Duration ANSWERED_WITHIN = Duration.ofSeconds(30);

    private final Supplier<Optional<Wish>> wishes;
    private final Rows<Requests> rows;
    private final Target target;

    /** @param blocking false for a request to lift the block */
    public record Sent(UUID id, boolean blocking) {}

    /**
     * @param open those that may be late
     * @param liftedFor the latest restore whose block has been lifted
     * @param settledAt no change of the block up to this time is left to undo
     */
    public record Requests(List<Sent> open, String liftedFor, ClusterTime settledAt) {
        Requests with(List<Sent> nowOpen) {
            return new Requests(nowOpen, liftedFor, settledAt);
        }

        Requests without(List<Sent> closed) {
            return with(open.stream().filter(sent -> !closed.contains(sent)).toList());
        }

        Requests withoutLifts() {
            return with(open.stream().filter(Sent::blocking).toList());
        }

        boolean hasLift() {
            return open.stream().anyMatch(sent -> !sent.blocking());
        }
    }

    /**
     * What the latest operation wants of the block.
     *
     * @param lifts whether it is to lift the block once that is not {@code needed}
     * @param mayReturn whether it has blocked writes, and then found that it has more to prepare
     */
    public record Wish(String operation, boolean needed, boolean lifts, boolean mayReturn) {
        static Wish of(State state) {
            boolean goneBack = state.block().asked() && state.phase() == Phase.PREPARING;
            boolean needed = state.wantsWritesBlocked()
                    && !goneBack
                    && !(state.block().byOperator() && state.phase().isDecided());
            return new Wish(
                    state.operation(),
                    needed,
                    state.block().asked() && !state.block().byOperator(),
                    goneBack);
        }
    }

    /** The row is read first, so that its version vouches for the wish. */
    private record Seen(Row<Requests> row, Wish wish) {
        Requests requests() {
            return row.value();
        }

        /** The request that was listed last, unless its answer is overdue. */
        Optional<Sent> latestInTime() {
            return requests().open().reversed().stream()
                    .findFirst()
                    .filter(_ -> row.age().compareTo(ANSWERED_WITHIN) < 0);
        }

        boolean needed() {
            return wish.needed();
        }

        /** Whether the restore has ended or gone back, and has yet to lift a block that it set. */
        boolean liftIsDue() {
            return !needed() && wish.lifts() && !requests().liftedFor().equals(wish.operation());
        }

        boolean asksTheSameAs(Seen other) {
            return needed() == other.needed()
                    && wish.operation().equals(other.wish.operation())
                    && requests().settledAt().equals(other.requests().settledAt());
        }
    }

    WriteBlock(Control control, Target target) {
        this(
                control,
                "restore/write-block",
                target,
                () -> State.rows(control).value(Rows.ONLY).map(Wish::of));
    }

    /** For another kind of operation, whose requests are listed in {@code row}. */
    public WriteBlock(Control control, String row, Target target, Supplier<Optional<Wish>> wishes) {
        this.wishes = wishes;
        this.rows = new Rows<>(control.table(), row, Requests.class);
        this.target = target;
    }

    /** Brings the block to what the {@link Wish} is. */
    public void apply() {
        for (Seen seen = look(); seen.needed() || seen.liftIsDue(); seen = look()) {
            if (send(seen, seen.needed())) {
                return;
            }
        }
        repair();
    }

    /** For a block that the leading group has forgotten. */
    void liftOnEveryShard() {
        if (wishes.get().isEmpty()) {
            target.blockWrites(false, UUID.randomUUID());
            return;
        }
        Seen seen = look();
        if (!seen.needed()) {
            send(seen, false);
        }
    }

    /** Whether writes are blocked, and that is not the work of a late request. */
    boolean isOperators() {
        while (true) {
            Seen seen = look();
            if (!target.writesBlocked()
                    || seen.requests().open().stream()
                            .filter(Sent::blocking)
                            .flatMap(sent -> target.delivery(sent.id()).stream())
                            .anyMatch(delivery -> isNews(delivery, seen))) {
                return false;
            }
            if (look().row().version().equals(seen.row().version())) {
                return true;
            }
        }
    }

    boolean hasUnansweredLift() {
        return rows.value(Rows.ONLY).filter(Requests::hasLift).isPresent();
    }

    /** True if it had to undo a late request. */
    public boolean repair() {
        boolean corrected = false;
        // A correction can be late too, so each is followed by another look.
        while (correctOnce()) {
            corrected = true;
        }
        return corrected;
    }

    /** False if there was nothing to send. */
    private boolean correctOnce() {
        if (rows.get(Rows.ONLY).filter(this::needsLook).isEmpty()) {
            return false;
        }
        Seen seen = look();
        List<Sent> ended = new ArrayList<>();
        List<Sent> effective = new ArrayList<>();
        for (Sent sent : seen.requests().open()) {
            Optional<Delivery> delivery = target.delivery(sent.id());
            delivery.filter(Delivery::ended).ifPresent(_ -> ended.add(sent));
            delivery.filter(arrived -> isNews(arrived, seen)).ifPresent(_ -> effective.add(sent));
        }
        boolean blocked = target.writesBlocked();
        boolean wrong = isWrong(seen, blocked, effective);
        Optional<Sent> awaited = seen.latestInTime().filter(sent -> !ended.contains(sent));
        if (awaited.filter(sent -> !wrong || sent.blocking() != blocked).isPresent()) {
            // A second request for the same could arrive after the next change. And without the ended ones on the
            // list, a correction would pass for a late request.
            return false;
        }
        if (wrong) {
            if (send(seen, !blocked)) {
                rows.update(Rows.ONLY, latest -> latest.without(ended));
            }
        } else if (seen.requests().hasLift() && seen.row().age().compareTo(WATCHED_FOR) > 0) {
            rows.replace(seen.row(), seen.requests().without(ended).withoutLifts());
        } else if (!ended.isEmpty()) {
            rows.replace(seen.row(), seen.requests().without(ended));
        }
        return wrong;
    }

    /** A request to block stays listed however old it is. Its arrival shows, so until then nobody has to ask after it. */
    private boolean needsLook(Row<Requests> row) {
        return !row.value().open().isEmpty()
                && (row.value().hasLift() || row.age().compareTo(WATCHED_FOR) <= 0 || target.writesBlocked());
    }

    private static boolean isWrong(Seen seen, boolean blocked, List<Sent> effective) {
        if (seen.needed()) {
            // Setting the block in the first place is the leader's work.
            return !blocked && seen.requests().hasLift();
        }
        boolean blockedLate = effective.stream().anyMatch(Sent::blocking);
        boolean liftedOperators = !blockedLate && !effective.isEmpty() && !seen.liftIsDue();
        return blocked ? blockedLate : liftedOperators;
    }

    private static boolean isNews(Delivery delivery, Seen seen) {
        return delivery.lastChange().isAfter(seen.requests().settledAt());
    }

    /** False if {@code seen} was out of date before the answer came. The request then stays on the list, if it was sent. */
    private boolean send(Seen seen, boolean blocking) {
        Sent sent = new Sent(UUID.randomUUID(), blocking);
        List<Sent> open =
                Stream.concat(seen.requests().open().stream(), Stream.of(sent)).toList();
        if (rows.replace(seen.row(), seen.requests().with(open)).isEmpty()) {
            return false;
        }
        target.blockWrites(blocking, sent.id());
        // A block that no restore needs is the operator's, put back. That settles the past just as lifting does.
        ClusterTime answered = seen.needed() ? seen.requests().settledAt() : target.leadingTime();
        // A late request that came between the answer and that time would count as settled.
        if (!seen.needed() && open.size() > 1 && target.writesBlocked() != blocking) {
            return false;
        }
        for (Seen now = look(); now.asksTheSameAs(seen); now = look()) {
            Requests rest = now.requests().without(List.of(sent));
            String liftedFor =
                    seen.liftIsDue() && !seen.wish().mayReturn() ? seen.wish().operation() : rest.liftedFor();
            if (rows.replace(now.row(), new Requests(rest.open(), liftedFor, answered))
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private Seen look() {
        while (true) {
            Optional<Row<Requests>> row =
                    rows.get(Rows.ONLY).or(() -> rows.insert(Rows.ONLY, new Requests(List.of(), "", ClusterTime.MIN)));
            if (row.isPresent()) {
                return new Seen(row.get(), wishes.get().orElseThrow());
            }
        }
    }
}
