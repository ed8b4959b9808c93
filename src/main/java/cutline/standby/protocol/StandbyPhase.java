package cutline.standby.protocol;

import com.google.common.base.Ascii;
import java.util.Set;

/**
 * Where a standby stands. Each move is one compare-and-set of its {@link StandbyState}, so that one write decides between
 * a command and the leader, and between a leader and its successor.
 */
public enum StandbyPhase {
    /** The leader blocks writes, and finds the cluster empty. */
    STARTING,
    /** The leader publishes the horizon, and each shard moves to it. */
    FOLLOWING,
    /** Nothing moves, because the operator said so or must decide something. */
    PAUSED,
    /** The leader checks a promotion's time, as for a restore. */
    PLANNING,
    /** Each shard moves to that time, and finishes its loads and indexes. */
    MOVING,
    /** Each shard gives its copies their names and definitions. From here on there is no way back. */
    NAMING,
    /** The leader writes the routing table, views, scripts, zones and accounts. */
    ROUTING,
    /** Each shard takes up its ranges, and shows that no client has changed anything. */
    PROVING,
    /** The promotion has succeeded. The leader lifts the write block. */
    OPENING,
    /** A promotion stopped half-way. Writes stay blocked. */
    FAILED,
    /** Each shard drops its copies, and then the leader removes what a promotion had named. */
    ABANDONING,
    /** The leader lifts the write block. */
    CLOSING,
    ENDED;

    public Set<StandbyPhase> successors() {
        return switch (this) {
            case STARTING -> Set.of(FOLLOWING, CLOSING);
            case FOLLOWING -> Set.of(PAUSED, PLANNING, ABANDONING);
            case PAUSED -> Set.of(FOLLOWING, PLANNING, ABANDONING);
            case PLANNING -> Set.of(MOVING, FOLLOWING, PAUSED);
            case MOVING -> Set.of(NAMING, FOLLOWING, PAUSED);
            case NAMING -> Set.of(ROUTING, FAILED);
            case ROUTING -> Set.of(PROVING, FAILED);
            case PROVING -> Set.of(OPENING, FAILED);
            case FAILED -> Set.of(ABANDONING);
            case ABANDONING -> Set.of(CLOSING);
            case OPENING, CLOSING -> Set.of(ENDED);
            case ENDED -> Set.of();
        };
    }

    /** Whether writes are blocked, and holders may change the cluster. */
    public boolean isAtWork() {
        return this != OPENING && this != CLOSING && this != ENDED;
    }

    public boolean standsBy() {
        return this == FOLLOWING || this == PAUSED;
    }

    /** Whether a promotion has begun, and can still be taken back. */
    public boolean isTentative() {
        return this == PLANNING || this == MOVING;
    }

    /** Whether a promotion is past its point of no return, and can still fail. */
    boolean isCommitted() {
        return successors().contains(FAILED);
    }

    public String label() {
        return Ascii.toLowerCase(name());
    }
}
