package cutline.undo.merge;

/** Who made a write after the damage, as far as the rules care. */
public enum Author {
    /** Or an undo that took back other writes. */
    CLIENT,
    /** A client's write that fits the description of the damage. It may bring back what an undo took away. */
    RELAPSE,
    /** It may do the same, or take the damage away. Either way it sets a counter, and does not add to it. */
    RESTORE,
    /** An undo of all the damage, or the reversal of one. */
    UNDO,
    /** An undo of some of the damage and of nothing else, or the reversal of one. */
    PARTIAL_UNDO,
    /** An undo that may have taken back both some of the damage and other writes. What it took off a counter proves nothing. */
    OVERLAPPING_UNDO,
    /** An undo that is tied to the damage through other undos. It may have brought it back, or taken it away. */
    INDIRECT_UNDO
}
