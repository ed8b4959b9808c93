package cutline.filebuild;

import cutline.base.ClusterTime;
import cutline.past.CatalogSummary;
import cutline.store.StoreAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every member of one group must build. It holds nothing that the target's server chooses, so a build can start
 * before the staging collections exist.
 *
 * @param outline spares the build reading every group's catalog
 * @param diskBytes as {@link DiskNeed} estimates them, or 0 if unknown. It only sizes the build's JVM
 * @param fullPace whether the build does not stand back for its member's clients
 * @param movedFrom the store that was first named, if {@code store} has taken its place
 * @param plan the same work for every member. With none that fits, each plans for itself
 * @param canReplaceMember true if the group could sync a member afresh, so that a bad block may be found after the switch
 * @param builders the members that divide the work, in one order for all. Any other builds everything itself
 */
public record BuildRequest(
        StoreAddress store,
        ClusterTime time,
        @Nullable CatalogSummary outline,
        List<CollectionRequest> collections,
        long diskBytes,
        boolean fullPace,
        @Nullable StoreAddress movedFrom,
        @Nullable BuildPlan plan,
        @Nullable Boolean canReplaceMember,
        @Nullable List<String> builders) {
    /** The others must be a majority while one is synced afresh. */
    public static final int MEMBERS_TO_REPLACE_ONE = 3;

    public BuildRequest(
            StoreAddress store,
            ClusterTime time,
            @Nullable CatalogSummary outline,
            List<CollectionRequest> collections) {
        this(store, time, outline, collections, 0, false, null, null, null, null);
    }

    public BuildRequest needing(long estimatedDiskBytes) {
        return new BuildRequest(
                store,
                time,
                outline,
                collections,
                estimatedDiskBytes,
                fullPace,
                movedFrom,
                plan,
                canReplaceMember,
                builders);
    }

    public BuildRequest following(BuildPlan newPlan) {
        return new BuildRequest(
                store, time, outline, collections, diskBytes, fullPace, movedFrom, newPlan, canReplaceMember, builders);
    }

    public BuildRequest inGroupThatCanReplaceMember(boolean can) {
        return new BuildRequest(store, time, outline, collections, diskBytes, fullPace, movedFrom, plan, can, builders);
    }

    public BuildRequest dividedAmong(List<String> hosts) {
        return new BuildRequest(
                store, time, outline, collections, diskBytes, fullPace, movedFrom, plan, canReplaceMember, hosts);
    }

    public BuildRequest withFullPace(boolean newFullPace) {
        return new BuildRequest(
                store, time, outline, collections, diskBytes, newFullPace, movedFrom, plan, canReplaceMember, builders);
    }

    /** The same build, which keeps its saved progress. */
    public BuildRequest movedTo(StoreAddress newStore) {
        return new BuildRequest(
                newStore,
                time,
                outline,
                collections,
                diskBytes,
                fullPace,
                firstStore(),
                plan,
                canReplaceMember,
                builders);
    }

    StoreAddress firstStore() {
        return movedFrom == null ? store : movedFrom;
    }
}
