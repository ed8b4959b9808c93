/**
 * Sorts the entries of one table in bounded memory. Start at {@link cutline.filebuild.sort.ExternalSort}: threads fill
 * buffers, each full buffer becomes a sorted run in a spill file, and key ranges of all runs are merged side by side.
 */
@NullMarked
package cutline.filebuild.sort;

import org.jspecify.annotations.NullMarked;
