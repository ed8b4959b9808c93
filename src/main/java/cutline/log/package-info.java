/** The log holder: tails one group's oplog and stores it as slices on the group's log chain. */
@NullMarked
package cutline.log;

import org.jspecify.annotations.NullMarked;
