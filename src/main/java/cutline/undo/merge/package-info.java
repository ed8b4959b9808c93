/**
 * The three-way merge of one document, on raw bytes and with no I/O: its state before the damage, its state after it,
 * and what has been written since. Start at {@link cutline.undo.merge.Reversal}.
 */
@NullMarked
package cutline.undo.merge;

import org.jspecify.annotations.NullMarked;
