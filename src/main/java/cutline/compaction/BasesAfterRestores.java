package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Pin;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.past.GroupAt;
import cutline.run.RunReader;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one group's {@link AwaitedBase}s are written, and lets go of their sources afterwards. Each is for the first
 * moment at which its restore has left the cluster clean. With any later time, the seconds before it would need the source
 * for ever. If it cannot be written, the times that need it are withdrawn, which has the group copied again.
 */
final class BasesAfterRestores {
    private static final int MOST_FAILURES_IN_A_ROW = 5;
    private static final int LINKS_TO_AWAIT_A_FILL = 16;

    /** Giving up loses the times since the switch for good, so another store's outage is waited out for this long. */
    private static final Duration LONGEST_OUTAGE = Duration.ofHours(1);

    private final Archive archive;
    private final RunReader reader;
    private final Function<StoreAddress, Archive> otherStores;
    private final Map<AwaitedBase, Long> unloggedSince = new HashMap<>();
    private int failures;
    private @Nullable ClusterTime outageBegan;

    /**
     * A base that is still awaited.
     *
     * @param time {@link ClusterTime#MAX} until the restore has ended and the log has got there
     */
    record Pending(AwaitedBase awaited, ClusterTime time, List<Fill.Logged> fills) {
        boolean isDue() {
            return !time.equals(ClusterTime.MAX);
        }
    }

    BasesAfterRestores(Archive archive, RunReader reader, Function<StoreAddress, Archive> otherStores) {
        this.archive = archive;
        this.reader = reader;
        this.otherStores = otherStores;
    }

    /** The earliest, as a later restore's source may need it. */
    Optional<Pending> next(LedgerState ledger, GroupView view) {
        List<Pending> pending = new ArrayList<>();
        for (AwaitedBase awaited : AwaitedBase.in(ledger)) {
            if (awaited.group().equals(view.group().id())) {
                Optional<Pending> found = switch (awaited.kind()) {
                    case SOURCE -> ofSource(awaited, ledger, view);
                    case IMPORT -> ofImport(awaited, ledger, view);
                };
                found.ifPresentOrElse(pending::add, () -> release(awaited));
            }
        }
        return pending.stream().min(Comparator.comparing(Pending::time));
    }

    /**
     * Runs one step of writing that base. An outage of another store must not end this group's compaction.
     *
     * @param now the end of the group's log
     */
    void attempt(Pending pending, ClusterTime now, Runnable step) {
        Optional<Failure> outage = pending.fills().stream()
                .flatMap(logged -> Stream.ofNullable(logged.fill().from()))
                .distinct()
                .flatMap(other -> outageOf(other).stream())
                .findFirst();
        if (outage.isPresent()) {
            outageBegan = Objects.requireNonNullElse(outageBegan, now);
            if (now.instant().isAfter(outageBegan.instant().plus(LONGEST_OUTAGE))) {
                outageBegan = null;
                giveUp(pending, outage.get());
            }
            throw outage.get();
        }
        outageBegan = null;
        try {
            step.run();
            failures = 0;
        } catch (Failure failure) {
            if (++failures >= MOST_FAILURES_IN_A_ROW) {
                failures = 0;
                giveUp(pending, failure);
            }
            throw failure;
        }
    }

    private Optional<Pending> ofSource(AwaitedBase awaited, LedgerState ledger, GroupView view) {
        if (ledger.pins().stream().map(Pin::operation).anyMatch(awaited.operation()::equals)) {
            return notYet(awaited);
        }
        List<Fill.Logged> fills = Fill.Logged.in(view, awaited.operation(), awaited.time(), reader);
        if (fills.isEmpty()) {
            return mayYetBeLogged(awaited, view) ? notYet(awaited) : Optional.empty();
        }
        unloggedSince.remove(awaited);
        ClusterTime armed = fills.getFirst().at();
        ClusterTime time = awaited.cleanAt(ledger).orElse(armed).max(armed);
        if (isToCome(time, view)) {
            return notYet(awaited);
        }
        boolean needsSource = view.coverage().baseFor(time).isPresent()
                && new GroupAt(reader, view.sourcesAt(time)).fills().stream().anyMatch(fills::contains);
        return needsSource ? Optional.of(new Pending(awaited, time, fills)) : Optional.empty();
    }

    /** The log's holder pins a source before it commits the slice with the fill, which is a few links later at most. */
    private boolean mayYetBeLogged(AwaitedBase awaited, GroupView view) {
        long appends = view.logTail().appends();
        return view.log().openEpoch().isPresent()
                && appends - unloggedSince.computeIfAbsent(awaited, _ -> appends) < LINKS_TO_AWAIT_A_FILL;
    }

    private Optional<Pending> ofImport(AwaitedBase awaited, LedgerState ledger, GroupView view) {
        ClusterTime first = awaited.time().next();
        ClusterTime time = awaited.cleanAt(ledger).orElse(first).max(first);
        if (isToCome(time, view)) {
            return notYet(awaited);
        }
        Optional<Base> base =
                view.coverage().baseFor(time).filter(found -> found.from().isBefore(first));
        if (base.isEmpty() || awaited.wasGivenUp(archive, time)) {
            return Optional.empty();
        }
        List<Fill.Logged> fills =
                Fill.Logged.in(view, awaited.operation(), base.get().from(), reader);
        if (fills.isEmpty()) {
            awaited.giveUp(archive, time, "the log does not say where they came from");
            return Optional.empty();
        }
        return Optional.of(new Pending(awaited, time, fills));
    }

    private static boolean isToCome(ClusterTime time, GroupView view) {
        return time.equals(ClusterTime.MAX) || view.log().isBehind(time);
    }

    private static Optional<Pending> notYet(AwaitedBase awaited) {
        return Optional.of(new Pending(awaited, ClusterTime.MAX, List.of()));
    }

    private void release(AwaitedBase awaited) {
        if (awaited.kind() == AwaitedBase.Kind.SOURCE) {
            archive.ledger().unpin(awaited.name());
            unloggedSince.remove(awaited);
        }
    }

    private void giveUp(Pending pending, Failure cause) {
        pending.awaited().giveUp(archive, pending.time(), String.valueOf(cause.getMessage()));
    }

    private Optional<Failure> outageOf(StoreAddress other) {
        try {
            otherStores.apply(other).ledger().read();
            return Optional.empty();
        } catch (StoreUnavailable | Failure e) {
            return Optional.of(new Failure(other.describe() + " does not answer: " + e.getMessage(), e));
        }
    }
}
