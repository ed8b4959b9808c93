/**
 * Restores in place, by rewriting only the documents that the log says have changed.
 * Start with {@link cutline.restore.rewind.RewindRoute}, then {@link cutline.restore.rewind.Rounds}.
 */
@NullMarked
package cutline.restore.rewind;

import org.jspecify.annotations.NullMarked;
