package cutline.wiredtiger.swap;

/** What a swap does with the entries that a member's oplog has after its last checkpoint. */
public enum OplogTail {
    /** The server replays them as it starts. It leaves them out of its counts, and takes no checkpoint among them. */
    KEEP,
    /** The server removes them as it starts, and replicates them again. A majority must hold them without this member. */
    FETCH_AGAIN
}
