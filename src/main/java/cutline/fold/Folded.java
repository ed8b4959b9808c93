package cutline.fold;

import cutline.run.Key;

/**
 * One document as it was at the time folded to.
 *
 * @param position sorts the documents of a capped collection into insertion order
 */
public record Folded(Key key, byte[] bytes, Position position) {}
