package cutline.inspect;

import com.google.common.base.Suppliers;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.run.RunReader;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a cluster's erasures mean in another store, which {@code forget} did not read. A stranger's store may use the same names,
 * so only UUIDs count there. One that holds a collection's past may have it under yet other UUIDs and names.
 */
public final class ErasuresElsewhere {
    private static final Logger LOG = LoggerFactory.getLogger(ErasuresElsewhere.class);

    private final boolean isOwn;
    private final List<Origin> loads;
    private final Supplier<Set<UUID>> present;
    private final Supplier<Names> known;

    /** @param beyondStore the loads whose source the store has never had, as in a copy that ends before them */
    private record Names(NameHolders holders, List<Origin> beyondStore) {}

    /** @param past the time of {@code store} that is to be read */
    public ErasuresElsewhere(Control control, StoreAddress address, Archive store, ClusterAt past) {
        this(control, address, store, past::soundCollections);
    }

    /** For a reader of any of its times. */
    public ErasuresElsewhere(Control control, StoreAddress address, Archive store) {
        this(control, address, store, List::of);
    }

    private ErasuresElsewhere(
            Control control, StoreAddress address, Archive store, Supplier<List<CollectionAt>> toRead) {
        EarlierStores earlier = new EarlierStores(control);
        Origins origins = new Origins(control);
        Optional<Group> leading = store.ledger().read().leadingGroup();
        this.isOwn = leading.filter(earlier::isOwn).isPresent();
        this.loads = isOwn
                ? origins.all()
                : origins.from(
                        Stream.concat(Stream.of(address), leading.map(earlier::readOf).orElse(List.of()).stream())
                                .toList());
        this.present = Suppliers.memoize(
                () -> toRead.get().stream().map(CollectionAt::uuid).collect(Collectors.toSet()));
        this.known = Suppliers.memoize(() -> withAncestry(readNames(store), store, control));
    }

    public Erasure translate(Erasure erasure) {
        Predicate<Origin> isConcerned = load -> erasure.collections().contains(load.source());
        if (!isOwn && loads.stream().noneMatch(isConcerned)) {
            return erasure.about(List.of(), erasure.collections());
        }
        if (erasure.collections().stream().anyMatch(present.get()::contains)) {
            return erasure;
        }
        List<String> names = Stream.concat(
                        erasure.names().stream(),
                        known.get().beyondStore().stream().filter(isConcerned).map(Origin::name))
                .distinct()
                .toList();
        return erasure.about(names, known.get().holders().sameAsAny(erasure.collections(), names, erasure.through()));
    }

    private Names withAncestry(NameHolders holders, Archive store, Control control) {
        List<Origin> beyondStore = loads.stream()
                .filter(load -> !load.isCopy() && !holders.hasSeen(load.source()))
                .toList();
        // A name counts only where this store shows it.
        Ancestry.in(store.store()).addTo(holders, ClusterTime.MAX);
        if (isOwn) {
            Ancestry.of(control).addTo(holders, ClusterTime.MAX);
        }
        return new Names(holders, beyondStore);
    }

    /** Damage at other times must not stop a restore. */
    private static NameHolders readNames(Archive store) {
        ArchiveView view = store.view();
        try {
            return NameHolders.in(view, new RunReader(view.store()));
        } catch (Failure unreadable) {
            LOG.warn("erased documents are found by their collection's name alone: {}", unreadable.getMessage());
            return new NameHolders();
        }
    }
}
