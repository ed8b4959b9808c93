package cutline.standby.protocol;

import cutline.base.ClusterTime;
import java.util.List;

/** What the {@link StandbyLeader} needs of the source's store and of its own cluster. Every call can be repeated. */
public interface StandbySite {
    /** @param remarks what the operator should know once it has succeeded */
    record Checked(List<Pairing> pairs, List<String> remarks) {}

    /** Refuses a cluster that holds data, or that the agents may not make a standby. */
    void requireSuitable();

    /** Throws {@link Obstacle} if the source has a shard that none here can mirror. */
    StandbyState.Sighting look(List<Pairing> known);

    /** Refuses a promotion that cannot succeed. */
    Checked plan(StandbyState state);

    /** Refuses a time that has been withdrawn, or has expired, since the plan. */
    void requireOffered(ClusterTime time);

    /** No range can move until {@link #allowMigrations}. */
    void route(StandbyState state);

    void allowMigrations(StandbyState state);

    /** Removes all that an unfinished promotion has named or routed. */
    void removeNamed(StandbyState state);

    /** Removes what {@link #plan} has saved. */
    void forget(Promotion promotion);
}
