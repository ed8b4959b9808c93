/** Merges a group's log slices into ever larger layers, and folds them into new bases. */
@NullMarked
package cutline.compaction;

import org.jspecify.annotations.NullMarked;
