package cutline.owner;

import com.google.common.base.Suppliers;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.LogState;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.chain.Link;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.control.Holder;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.mongo.Cluster;
import cutline.mongo.ErrorCodes;
import cutline.run.RunRef;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * A command's test of a store. A command may have neither the right to read an oplog nor a way past the router, so it
 * goes by the hosts, by what the agents have decided, and by who is writing the stored log.
 */
public record StoreOwnership(Cluster cluster, StoreAddress address, Archive archive) {
    /** A running log gets a link every two or three seconds. */
    private static final Duration WATCH_FOR = Duration.ofSeconds(6);

    private static final Duration POLL = Duration.ofMillis(250);

    /** Throws {@link Refused}, with what to type, if the store is another cluster's. */
    public void require() {
        Standing.refuse(refusal());
    }

    public Optional<String> refusal() {
        return Optional.ofNullable(Standing.toward(cluster.control(), address).refusal())
                .or(new SameStore(cluster.control(), address, archive.store())::refusal)
                .or(() -> StoreOwner.of(archive).flatMap(this::signOfCopy));
    }

    /** For a command that may not need to change the store at all. It is tested at the first change. */
    public Archive guarded() {
        Supplier<Optional<String>> refusal = Suppliers.memoize(this::refusal);
        return new Archive(new GuardedStore(archive.store(), () -> Standing.refuse(refusal.get())));
    }

    /** The operator says that this cluster is the store's own. It is refused while another still writes there. */
    public void takeOver() {
        Control control = cluster.control();
        control.operations().requireIdle();
        StoreOwner owner = StoreOwner.of(archive).orElseThrow();
        Link<LogState, RunRef> tail = tailOf(owner);
        if (hasOtherWriter(owner, tail)) {
            throw new Refused("the cluster at " + String.join(", ", owner.hostsWith(tail)) + " is still writing to "
                    + address + "; stop its agents, or give it another store, before this one takes over");
        }
        recordTakeOver(control, address, archive, owner, tail, members());
        try {
            // The cluster may leave this store before any agent has run.
            cluster.erasures().adoptOnce(archive);
        } catch (MongoException e) {
            // An operator's role may not, and leaves it to the agents. Nor may it choose another store.
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
        }
    }

    static void recordTakeOver(
            Control control,
            StoreAddress address,
            Archive archive,
            StoreOwner owner,
            Link<LogState, RunRef> tail,
            List<String> members) {
        new DirtySpans(control)
                .leaveStoredHistory(archive.ledger().read(), tail.state().settled());
        new StoredRetention(control, archive).giveBack();
        // The agents record their deployment's name again, if they have one.
        if (!owner.change(archive, members, null)) {
            throw new Refused("another cluster has just claimed " + address);
        }
        ClusterErasures.adoptAgain(control);
        Site.forgetAll(control, address);
        new StoreIds(control).addAnother(address, archive.store());
        Standing.rows(control).put(Rows.ONLY, new Standing(address, null, false, tail.appends(), null));
    }

    /** Who holds the leading group's log, by this cluster's own tables. */
    static Optional<Holder> liveLogHolder(Control control) {
        return liveLogLease(control).map(row -> row.value().claimed());
    }

    private static Optional<Row<Lease>> liveLogLease(Control control) {
        return control.leases().of(Lease.LOG).stream()
                .filter(row -> row.value().group().leads() && !Leases.isFree(row))
                .findAny();
    }

    private Optional<String> signOfCopy(StoreOwner owner) {
        Link<LogState, RunRef> tail = tailOf(owner);
        // A command does not see hidden members, and the log's holder may be beside one.
        return owner.refusalOf(members(), address, tail)
                .filter(_ -> !owner.hosts().isEmpty() && !isOurs(tail))
                .or(() -> hasOtherWriter(owner, tail)
                        ? Optional.of(owner.copyBecause("that one is still writing there", address, tail))
                        : Optional.empty());
    }

    private boolean hasOtherWriter(StoreOwner owner, Link<LogState, RunRef> first) {
        if (first.state().position() == null || isOurs(first)) {
            return false;
        }
        Clock clock = new SystemClock();
        Duration began = clock.uptime();
        Link<LogState, RunRef> tail = first;
        while (clock.since(began).compareTo(WATCH_FOR) < 0) {
            clock.sleep(POLL);
            tail = tailOf(owner);
            if (isOurs(tail)) {
                return false;
            }
        }
        return tail.appends() != first.appends();
    }

    /** A copy inherits the lease, which looks alive there for some seconds. But nothing renews it. */
    private boolean isOurs(Link<LogState, RunRef> tail) {
        return liveLogHolder(cluster.control())
                .filter(holder -> holder.name().equals(tail.holder()))
                .filter(holder -> members().contains(holder.host()) || isLogLeaseRenewed())
                .isPresent();
    }

    private boolean isLogLeaseRenewed() {
        Clock clock = new SystemClock();
        Optional<UUID> first = liveLogLease(cluster.control()).map(Row::version);
        Optional<UUID> latest = first;
        while (latest.isPresent() && latest.equals(first)) {
            clock.sleep(POLL);
            latest = liveLogLease(cluster.control()).map(Row::version);
        }
        return latest.isPresent();
    }

    private Link<LogState, RunRef> tailOf(StoreOwner owner) {
        return archive.log(owner.group()).tail();
    }

    private List<String> members() {
        return cluster.leadingSeeds().members().stream().sorted().toList();
    }
}
