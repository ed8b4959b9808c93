/** A backup: each group's part, the leader's cut, and the one way in which it ends. */
@NullMarked
package cutline.backup;

import org.jspecify.annotations.NullMarked;
