/**
 * Merges a group's log slices into ever larger layers, and folds them into new bases.
 * Start with {@link cutline.compaction.CompactionJob}, which runs a {@link cutline.compaction.LayerMerger} and a
 * {@link cutline.compaction.BaseWriter}.
 */
@NullMarked
package cutline.compaction;

import org.jspecify.annotations.NullMarked;
