package cutline.undo.write;

import cutline.archive.Span;
import cutline.run.Key;

/**
 * What became of one document.
 *
 * @param id {@code {_id: value}}
 * @param writes from the first through the last of the writes that were to be taken back
 */
@SuppressWarnings("ArrayRecordComponent")
public record DocumentResult(Key key, byte[] id, Span writes, Fate fate) {}
