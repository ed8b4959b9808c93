package cutline.owner;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.EarlierStores.Left;
import cutline.control.Row;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each store that the cluster has left where it went, so that disks from before the move stand back. That store may be the
 * very thing that was lost, so the cluster's tables keep the debt, and every agent of the leading group tries until it is paid.
 */
public final class MoveNotes {
    private static final Logger LOG = LoggerFactory.getLogger(MoveNotes.class);

    /** Well within the silence after which old disks go on. */
    private static final Duration EVERY = OwnerWatch.SILENCE.dividedBy(3);

    private static final Duration GONE_AFTER = Duration.ofDays(7);
    private static final Duration ONCE_GONE = Duration.ofHours(1);

    private final Control control;
    private final EarlierStores earlier;
    private final Function<StoreAddress, OwnerCheck> newCheck;
    private final Predicate<StoreAddress> wasApproved;
    private final Executor executor;
    private final Clock clock;

    /** An agent that runs on while the disks go back still knows of a move that the tables have forgotten. */
    private final Map<StoreAddress, Move> owed = new ConcurrentHashMap<>();

    private final Set<StoreAddress> trying = ConcurrentHashMap.newKeySet();
    private final Map<StoreAddress, Duration> nextTries = new HashMap<>();
    private Duration nextLook = Duration.ZERO;

    /** @param wasOwn whether this agent had judged the store to be the cluster's when it saw the move */
    private record Move(Row<Left> row, StoreAddress to, boolean wasOwn) {
        StoreAddress from() {
            return row.value().store();
        }
    }

    /** {@code executor} runs each try, which lasts long if the store is away. */
    public MoveNotes(
            Control control,
            Predicate<StoreAddress> wasApproved,
            Function<StoreAddress, OwnerCheck> newCheck,
            Executor executor,
            Clock clock) {
        this.control = control;
        this.earlier = new EarlierStores(control);
        this.wasApproved = wasApproved;
        this.newCheck = newCheck;
        this.executor = executor;
        this.clock = clock;
    }

    /** For when the settings no longer name the store of {@code left}. */
    public void sawMoveFrom(OwnerCheck left) {
        nextLook = Duration.ZERO;
        nextTries.remove(left.address);
        readDebts();
        if (left.last().filter(OwnerCheck.Verdict::isOwn).isPresent()) {
            owed.computeIfPresent(left.address, (_, move) -> new Move(move.row(), move.to(), true));
        }
    }

    /** Call it often, and from the same thread as {@link #sawMoveFrom}. */
    public void step() {
        Duration now = clock.uptime();
        if (now.compareTo(nextLook) < 0) {
            return;
        }
        nextLook = now.plus(EVERY);
        readDebts();
        owed.forEach((store, move) -> {
            if (now.compareTo(nextTries.getOrDefault(store, now)) >= 0 && trying.add(store)) {
                nextTries.put(store, move.row().age().compareTo(GONE_AFTER) > 0 ? now.plus(ONCE_GONE) : now);
                executor.execute(() -> tryToNote(move));
            }
        });
    }

    /** The row comes before the settings change, so one for the store in use says nothing yet. */
    private void readDebts() {
        List<Row<Left>> rows = earlier.untold();
        if (rows.isEmpty()) {
            return;
        }
        StoreAddress current = control.requireSettings().store();
        for (Row<Left> row : rows) {
            owed.compute(row.value().store(), (store, known) -> {
                boolean wasOwn =
                        known != null && known.wasOwn() && known.row().version().equals(row.version());
                return store.equals(current) ? null : new Move(row, current, wasOwn);
            });
        }
    }

    private void tryToNote(Move move) {
        try {
            // An operator can write the row, and must not choose where agents write.
            if (!move.wasOwn() && !wasApproved.test(move.from())) {
                return;
            }
            OwnerCheck check = newCheck.apply(move.from());
            // An empty bucket may yet be put back.
            if (StoreOwner.of(check.archive)
                    .filter(owner -> settle(move, owner, check))
                    .isPresent()) {
                earlier.markTold(move.row());
                owed.computeIfPresent(
                        move.from(),
                        (_, known) -> known.row().version().equals(move.row().version()) ? null : known);
            }
        } catch (Failure | StoreUnavailable | MongoException e) {
            LOG.debug("cannot note the move in {} yet: {}", move.from(), e.getMessage());
        } finally {
            trying.remove(move.from());
        }
    }

    /** A copy of the cluster that leaves the original's store writes nothing. */
    private static boolean settle(Move move, StoreOwner owner, OwnerCheck check) {
        return move.to().equals(owner.movedTo())
                || !(move.wasOwn() || check.wasOwn())
                || owner.noteMove(check.archive, move.to());
    }
}
