/**
 * The log holder: tails one group's oplog and stores it as slices on the group's log chain.
 * Start with {@link cutline.log.LogJob}. {@link cutline.log.Tail} reads the entries, and {@link cutline.log.Slicer}
 * commits them.
 */
@NullMarked
package cutline.log;

import org.jspecify.annotations.NullMarked;
