package cutline.restore;

import com.mongodb.MongoServerException;
import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.HeedingStore;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.inspect.ErasuresElsewhere;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Failovers;
import cutline.owner.StoreRecords;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a store's reader the withdrawals and erasures that the cluster has, and that store may lack. */
public record ClusterDecisions(Restores restores) {
    /** None for {@code --as-of}, where the operator rules on later ones. The cluster takes a thief's from the store too. */
    public List<Withdrawal> withdrawalsFor(@Nullable StoreAddress from, Archive store) {
        if (from != null && from.asOf() != null) {
            return List.of();
        }
        return new StoreRecords(restores.cluster().control(), store).withdrawalsThatStoreLacks();
    }

    /** @param from null for the cluster's own store */
    public List<Erasure> erasuresFor(@Nullable StoreAddress from, Archive store) {
        if (from == null) {
            return erasuresInCluster().orElse(List.of());
        }
        List<Erasure> erasures =
                erasuresInCluster().orElseGet(() -> erasuresInOwnStore(ClusterTime.MIN, HeededErasures.FOR_WRITING));
        return erasures.isEmpty()
                ? erasures
                : erasures.stream()
                        .map(new ErasuresElsewhere(restores.cluster().control(), from, store)::translate)
                        .toList();
    }

    /** For a restore or an undo. Another store's erasures are left to {@link HeededErasures}, which knows the time and so reads less. */
    Archive heededIn(@Nullable StoreAddress from, Archive store) {
        return new Archive(new HeedingStore(
                store.store(),
                () -> Failovers.read(() -> withdrawalsFor(from, store)),
                () -> from == null ? Failovers.read(() -> erasuresFor(null, store)) : List.of()));
    }

    /** Empty for an operator's command, which may not read them. Every agent may. */
    Optional<List<Erasure>> erasuresInCluster() {
        try {
            return Optional.of(restores.cluster().erasures().all());
        } catch (MongoServerException e) {
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** It has those of earlier releases too. Whether it takes writes is no matter. */
    List<Erasure> erasuresInOwnStore(ClusterTime from, Duration patience) {
        return restores.history()
                .askBriefly(patience, own -> Optional.of(own.erasures().from(from)))
                .orElse(List.of());
    }
}
