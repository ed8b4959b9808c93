package cutline.standby.protocol;

import cutline.archive.Group;
import cutline.base.ClusterTime;

/**
 * What a {@link Follower} needs of its shard. The server refuses every change from a holder that has been replaced. A
 * call that throws may have done any part of its work, and a successor repeats it.
 */
public interface StandbyShard {
    /** Shuts out every earlier holder. It comes before any other call. */
    void takeOver(StandbyState state);

    /** Takes a step towards {@code horizon}, unless it is there. With {@code leap} the step goes all the way. */
    ShardReport.Stand follow(Group source, ClusterTime horizon, boolean leap);

    /** Stays where it is, and keeps track of other clients' writes. */
    ShardReport.Stand rest();

    /** Gives up all that it holds, so that the next step loads it. */
    void startOver();

    /** Comes to hold, under hidden names, all that it must at the promotion's time. It can follow again afterwards. */
    void prepare(StandbyState state);

    void name(StandbyState state);

    /** Fails unless it is just as {@link #prepare} and {@link #name} left it. */
    void prove(StandbyState state);

    /** Drops what still has a hidden name. */
    void discard();
}
