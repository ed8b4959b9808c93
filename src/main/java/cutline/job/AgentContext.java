package cutline.job;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.mongo.Cluster;
import cutline.mongo.Member;
import cutline.mongo.ServerDestinations;
import cutline.oplog.Destinations;
import cutline.store.StoreAddress;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What an agent gives its jobs.
 *
 * @param member the {@code mongod} that the agent stands beside
 * @param archives opens a store once and keeps it open
 * @param controlSnapshot the agent's latest reading of the control tables; asking costs nothing
 */
public record AgentContext(
        Member member,
        Member.Place place,
        Function<StoreAddress, Archive> archives,
        Supplier<ControlSnapshot> controlSnapshot,
        Clock clock) {
    public Group group() {
        return place.group();
    }

    public Cluster cluster() {
        return place.cluster();
    }

    public Control control() {
        return cluster().control();
    }

    public Archive archive(StoreAddress address) {
        return archives.apply(address);
    }

    /** The same, with each store behind a {@link YieldingStore}. */
    public AgentContext yieldingToRestores(HeldLease heldLease) {
        return new AgentContext(
                member,
                place,
                address -> new Archive(new YieldingStore(
                        archive(address).store(), () -> controlSnapshot.get().isRestoring(), heldLease::pause)),
                controlSnapshot,
                clock);
    }

    public Destinations destinations(HeldLease heldLease) {
        Destinations asked = new ServerDestinations(place::primary, member::peer, clock);
        return (names, namespace, collection, time) ->
                heldLease.waiting(() -> asked.endsAmong(names, namespace, collection, time));
    }
}
