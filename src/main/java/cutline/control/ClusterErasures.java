package cutline.control;

import com.google.common.base.Suppliers;
import com.google.common.collect.SetMultimap;
import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.Erasures;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's own copy of what {@code forget} has recorded, for a store that lacks it. The ids may name people, so they have a
 * table that the operator's role cannot read. That role may run {@code forget}, which therefore asks the agents to fill it.
 */
public final class ClusterErasures {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterErasures.class);
    private static final Duration REQUESTS_KEPT = Duration.ofHours(1);

    private final Rows<Erasure> erasures;
    private final Rows<Request> requests;
    private final Rows<Adopted> adoption;
    private final Control control;

    public record Adopted(boolean done) {}

    /** For the erasures that end at {@code through}. */
    public record Request(ClusterTime through) {}

    /** @param sources the collections that were loaded from each */
    private record OtherStores(
            Optional<String> own,
            SetMultimap<StoreAddress, UUID> sources,
            List<StoreAddress> left,
            List<Row<CopyReport>> copies) {
        static OtherStores of(Control control) {
            return new OtherStores(
                    control.settings()
                            .value(Rows.ONLY)
                            .map(settings -> settings.store().describe()),
                    new Origins(control).sources(),
                    new EarlierStores(control).left(),
                    control.copies().list());
        }

        Stream<StoreAddress> thatMayHold(Erasure erasure) {
            Stream<StoreAddress> loadedFrom = sources.keySet().stream()
                    .filter(store -> erasure.collections().stream().anyMatch(sources.get(store)::contains));
            return Stream.concat(left.stream(), loadedFrom).filter(this::isOther);
        }

        /** Agents cannot read a copy, but its next run takes the erasure along. */
        Stream<StoreAddress> copiesWithout(Erasure erasure) {
            return copies.stream()
                    .map(Row::value)
                    // The second is by the clock of whoever typed the command, which may be slow.
                    .filter(copy -> copy.through().isBefore(erasure.through())
                            || copy.through().instant().isBefore(erasure.madeAt()))
                    .map(CopyReport::to)
                    .filter(this::isOther);
        }

        private boolean isOther(StoreAddress store) {
            return !own.equals(Optional.of(store.describe()));
        }
    }

    public ClusterErasures(Table own, Control control) {
        this.erasures = new Rows<>(own, "erased/", Erasure.class);
        this.requests = new Rows<>(control.table(), "forget/", Request.class);
        this.adoption = adoption(control);
        this.control = control;
    }

    public List<Erasure> all() {
        return erasures.list().stream().map(Row::value).toList();
    }

    /** For one that is in the store already. The result tells whether the agents have copied it. */
    public BooleanSupplier request(Erasure erasure) {
        String name = UUID.randomUUID().toString();
        requests.put(name, new Request(erasure.through()));
        return () -> requests.get(name).isEmpty();
    }

    /** Copies only what was asked for: whoever steals the store's credentials must not be able to leave erasures here. */
    public void answerRequests(Archive archive) {
        for (Row<Request> request : requests.list()) {
            ClusterTime through = request.value().through();
            List<Erasure> found = archive.erasures().from(through).stream()
                    .filter(erasure -> erasure.through().equals(through))
                    .toList();
            found.forEach(this::keep);
            if (!found.isEmpty() || request.age().compareTo(REQUESTS_KEPT) > 0) {

                requests.delete(request);
            }
        }
    }

    /**
     * Release 0.2.0 recorded them in the store alone. They are taken on trust once, as the cluster cannot tell later ones from a
     * thief's.
     */
    public void adoptOnce(Archive archive) {
        if (adoption.get(Rows.ONLY).isEmpty()) {
            archive.erasures().from(ClusterTime.MIN).forEach(this::keep);
            adoption.insert(Rows.ONLY, new Adopted(true));
        }
    }

    /** For a cluster that takes a store over: its disks may be from before some of the store's. */
    public static void adoptAgain(Control control) {
        adoption(control).deleteIf(Rows.ONLY, _ -> true);
    }

    private static Rows<Adopted> adoption(Control control) {
        return new Rows<>(control.table(), "erasures-adopted", Adopted.class);
    }

    private void keep(Erasure erasure) {
        erasures.insert(Erasures.nameOf(erasure), erasure);
    }

    /** Gives the store those that it lacks and still needs. */
    public void copyTo(Archive archive) {
        List<Erasure> all = all();
        if (!all.isEmpty()) {
            ClusterTime earliest = earliestIn(archive);
            archive.erasures()
                    .addAll(all.stream()
                            .filter(erasure -> !erasure.through().isBefore(earliest))
                            .toList());
        }
    }

    /** Before these tables are dropped. A cluster that then began on a copy which lacks one could bring the documents back. */
    public void requirePassedOn() {
        OtherStores others = OtherStores.of(control);
        if (others.copies().isEmpty()) {
            return;
        }
        List<String> behind = all().stream()
                .flatMap(others::copiesWithout)
                .map(StoreAddress::describe)
                .distinct()
                .toList();
        if (!behind.isEmpty()) {
            throw new Refused("the copy at " + Units.some(behind) + " ends before a 'cutline forget'; with the agents"
                    + " running, update it with 'cutline copy', or give it up with 'cutline copy --untrack'");
        }
    }

    /** Drops them when the store does, but for those whose documents another store may have. */
    public void expireWith(Archive archive) {
        expire(archive, (_, _) -> true);
    }

    /** Drops those too, once each such store has been read and has none of their times. */
    public void expireWith(Archive archive, Function<StoreAddress, Archive> others) {
        Map<StoreAddress, ClusterTime> earliest = new HashMap<>();
        expire(
                archive,
                (store, through) ->
                        !through.isBefore(earliest.computeIfAbsent(store, _ -> earliestElsewhere(store, others))));
    }

    private void expire(Archive archive, BiPredicate<StoreAddress, ClusterTime> reachesBackTo) {
        Supplier<ClusterTime> earliest = Suppliers.memoize(() -> earliestIn(archive));
        Supplier<OtherStores> others = Suppliers.memoize(() -> OtherStores.of(control));
        erasures.deleteAll(row -> row.value().through().isBefore(earliest.get())
                && others.get().copiesWithout(row.value()).findAny().isEmpty()
                && others.get()
                        .thatMayHold(row.value())
                        .noneMatch(
                                store -> reachesBackTo.test(store, row.value().through())));
    }

    /** One that cannot be read now may come back. */
    private static ClusterTime earliestElsewhere(StoreAddress store, Function<StoreAddress, Archive> others) {
        try {
            Archive archive = others.apply(store);
            return archive.ledger().read().groups().isEmpty() ? ClusterTime.MAX : earliestIn(archive);
        } catch (Failure | StoreUnavailable e) {
            if (e instanceof StoreUnavailable answer && answer.saysNoSuchBucket()) {
                return ClusterTime.MAX;
            }
            LOG.debug("cannot tell whether {} still has erased documents", store.describe(), e);
            return ClusterTime.MIN;
        }
    }

    private static ClusterTime earliestIn(Archive archive) {
        return Erasures.earliestTime(
                archive.ledger().read().floor(), archive.keptBackups().read());
    }
}
