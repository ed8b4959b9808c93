package cutline.backup;

import cutline.archive.Base;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.image.ImageRequest;
import cutline.job.HeldLease;
import java.util.List;
import java.util.function.Supplier;

/** What a backup needs of the database, as seen from one group. */
public interface Source {
    Group group();

    /** The present of the member that takes itself for this group's primary. */
    ClusterTime freshTime();

    /** A time after every write that this group has acknowledged, whichever primary did. It waits for a majority. */
    default ClusterTime confirmedTime(HeldLease heldLease) {
        return freshTime();
    }

    /** Throws {@link cutline.base.Failure} if the group holds something that no restore could bring back. */
    void requireRestorable(HeldLease heldLease);

    /** Asks for a new image if the folded catalog is not the database's. Returns what there is to tell, and throws if it cannot tell. */
    List<String> compareCatalog(HeldLease heldLease);

    /** For the leader: the same for every group, at {@code cut} or later. False unless all of them agree. */
    default boolean catalogsAgree(ClusterTime cut, Supplier<List<CutShare>> shares, HeldLease heldLease) {
        return true;
    }

    /** Whether, at {@code time}, the store still lacks a collection that has left the excluded names. */
    default boolean lacksIncludedCollection(ClusterTime time, HeldLease heldLease) {
        return false;
    }

    /** Whether the group is a shard that joined the cluster at {@code time}. */
    default boolean joinedAt(ClusterTime time) {
        return false;
    }

    /** Whether the member that copies has been up since before {@code time}, and so has not run standalone. */
    default boolean hasRunSince(ClusterTime time) {
        return false;
    }

    /** Rises with each change of the excluded names. */
    default long exclusionsVersion() {
        return 0;
    }

    /** See {@link Omissions}. */
    default List<String> omissions() {
        return List.of();
    }

    /** Takes over the group's image chain and finishes the copy. */
    Base copy(ImageRequest request, HeldLease heldLease);

    /** For the leader, before the long first copy. Throws {@link cutline.base.Failure} if clients write to a removed shard. */
    default void requireNoMisroute() {}

    /** For the leader. {@code time} must be recent. */
    default ClientView clientViewAt(ClusterTime time) {
        return ClientView.UNKNOWN;
    }

    /** The names in {@code config.shards} now. */
    List<String> shards();
}
