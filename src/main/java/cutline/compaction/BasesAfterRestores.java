package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.archive.Pin;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.past.GroupAt;
import cutline.run.RunReader;
import cutline.selfcheck.FillSourceCheck;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one group's {@link AwaitedBase}s are written, and lets go of their sources afterwards. Each is for the first
 * moment at which its restore has left the cluster clean. With any later time, the seconds before it would need the source
 * for ever. If it cannot be written, the times that need it are withdrawn, which has the group copied again.
 * Another store may come back, so its base is tried again, ever more seldom, until those times expire.
 */
final class BasesAfterRestores {
    private static final Logger LOG = LoggerFactory.getLogger(BasesAfterRestores.class);
    private static final int MOST_FAILURES_IN_A_ROW = 5;
    private static final int LINKS_TO_AWAIT_A_FILL = 16;

    /** Giving up costs a copy of the group, so another store's outage is waited out for this long. */
    private static final Duration LONGEST_OUTAGE = Duration.ofHours(1);

    private static final Duration FIRST_REST = Duration.ofSeconds(10);

    private final Archive archive;
    private final RunReader reader;
    private final Function<StoreAddress, Archive> otherStores;
    private final Map<AwaitedBase, Long> unloggedSince = new HashMap<>();
    private final Map<AwaitedBase, Rest> rests = new HashMap<>();
    private final Set<AwaitedBase> resumed = new HashSet<>();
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

        /** Whether this base ends the withdrawal. */
        boolean mends(Withdrawal withdrawal) {
            return awaited.lostFrom(time).equals(withdrawal.cause());
        }
    }

    /** By the group's log. */
    private record Rest(Instant from, Duration length) {}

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
            if (resumed.contains(pending.awaited())
                    || now.instant().isAfter(outageBegan.instant().plus(LONGEST_OUTAGE))) {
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
            // Another host can read such a source. No time waits for its base, as times do for an import's.
            boolean isOwnFault =
                    Refused.isForLackOfKey(failure) && pending.awaited().kind() == AwaitedBase.Kind.SOURCE;
            if (!isOwnFault && ++failures >= MOST_FAILURES_IN_A_ROW) {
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
        if (awaited.wasGivenUp(archive, time)) {
            return ofGivenUpImport(awaited, time, view);
        }
        if (base.isEmpty()) {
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

    private Optional<Pending> ofGivenUpImport(AwaitedBase awaited, ClusterTime time, GroupView view) {
        Optional<Base> before = view.coverage().baseFor(awaited.time());
        Optional<Base> serving = view.coverage().baseFor(time);
        if (before.isEmpty() || serving.isEmpty() || !(resumed.contains(awaited) || endsRest(awaited, view))) {
            return Optional.empty();
        }
        boolean wasResumed = resumed.remove(awaited);
        try {
            List<Fill.Logged> fills =
                    Fill.Logged.in(view, awaited.operation(), before.get().from(), reader);
            if (fills.isEmpty()) {
                return Optional.empty();
            }
            if (serving.get().from().isAfter(awaited.time())) {
                awaited.offerAgain(archive, time);
            } else if (wasResumed || fills.stream().map(Fill.Logged::fill).allMatch(this::isSourceWhole)) {
                resumed.add(awaited);
                return Optional.of(new Pending(awaited, time, fills));
            }
        } catch (StoreUnavailable | Failure stillUnreadable) {
            LOG.debug("the documents of restore {} still cannot be read", awaited.operation(), stillUnreadable);
        }
        return Optional.empty();
    }

    /** If so, the next rest begins, and is twice as long. */
    private boolean endsRest(AwaitedBase awaited, GroupView view) {
        Instant now = view.log().settled().instant();
        Rest last = rests.get(awaited);
        if (last != null && now.isBefore(last.from().plus(last.length()))) {
            return false;
        }
        rests.put(
                awaited, new Rest(now, last == null ? FIRST_REST : last.length().multipliedBy(2)));
        return true;
    }

    private boolean isSourceWhole(Fill fill) {
        Archive origin = fill.from() == null ? archive : otherStores.apply(fill.from());
        LedgerState ledger = origin.contents();
        return fill.groups().stream()
                .allMatch(source -> FillSourceCheck.absentIn(origin, origin.group(source, ledger), fill.time())
                        .isEmpty());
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
        resumed.remove(pending.awaited());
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
