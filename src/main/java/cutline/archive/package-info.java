/**
 * What a store holds for one cluster, and which times can be restored from it.
 * Start with {@link cutline.archive.Archive} for where things are, and {@link cutline.archive.Window} for what can be
 * restored.
 */
@NullMarked
package cutline.archive;

import org.jspecify.annotations.NullMarked;
