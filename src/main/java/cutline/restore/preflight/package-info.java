/**
 * Finds out, before any live data changes, what would make a restore fail or hang afterwards.
 * Start with {@link cutline.restore.preflight.Preflight}.
 */
@NullMarked
package cutline.restore.preflight;

import org.jspecify.annotations.NullMarked;
