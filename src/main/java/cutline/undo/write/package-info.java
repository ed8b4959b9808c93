/**
 * Writes an undo's documents into a live cluster, in small fenced transactions that each leave a receipt. Start at
 * {@link cutline.undo.write.BatchWriter}.
 */
@NullMarked
package cutline.undo.write;

import org.jspecify.annotations.NullMarked;
