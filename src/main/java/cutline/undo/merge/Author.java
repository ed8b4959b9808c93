package cutline.undo.merge;

/** Who made a write after the damage, as far as the rules care. */
public enum Author {
    /** Or an undo that took back other writes. */
    CLIENT,
    /** A restore, or a client's write that fits the description of the damage. It may bring back what an undo took away. */
    RELAPSE,
    /** An undo of all the damage or of nothing else, or the reversal of one. */
    UNDO,
    /** An undo that may have taken back both some of the damage and other writes. What it took off a counter proves nothing. */
    OVERLAPPING_UNDO
}
