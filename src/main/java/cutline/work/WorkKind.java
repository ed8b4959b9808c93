package cutline.work;

import com.google.common.base.Ascii;

/** A kind of work that one host does for a backup or restore. They are in the order in which a host meets them, and the name is stored. */
public enum WorkKind {
    /** Checks, catalogs and plans. */
    PREPARING(Cause.SERVER),
    /** A backup's look at what the store holds. */
    CHECKING(Cause.STORE),
    COPYING(Cause.SERVER),
    /** A backup's leader chooses the time, and waits for the logs. */
    CUTTING(Cause.OTHERS),
    /** All that a restore's leader does before the block, which is mostly to wait for the shards. */
    STAGING(Cause.SERVER),
    /** Creating the empty collections and indexes that files will fill. */
    DEFINING(Cause.SERVER),
    BUILDING(Cause.COMPUTING),
    LOADING(Cause.SERVER),
    /** A rewind's search for what has changed. */
    SURVEYING(Cause.COMPUTING),
    REWRITING(Cause.SERVER),
    /** A member has no build running, and waits for its server or reads its files again. */
    CATCHING_UP(Cause.SERVER),
    RESTARTING(Cause.SERVER),
    /** What a group does after its restarts, such as the index builds that it left to the server. */
    FINISHING(Cause.SERVER),
    BLOCKING(Cause.SERVER),
    CHANGING(Cause.SERVER),
    SWITCHING(Cause.SERVER),
    /** Lifting the block and dropping what is left. */
    TIDYING(Cause.SERVER),
    WAITING(Cause.OTHERS),
    /** The host or its agent was frozen, down or not heard from. */
    ABSENT(Cause.SERVER);

    private final Cause atRest;

    WorkKind(Cause atRest) {
        this.atRest = atRest;
    }

    /** What the time goes to while no thread runs and no call is open, as between two looks at a server that is restarting. */
    public Cause atRest() {
        return atRest;
    }

    public boolean isWork() {
        return this != WAITING && this != ABSENT;
    }

    public String label() {
        return Ascii.toLowerCase(name()).replace('_', ' ');
    }
}
