/** The state of a group or a cluster at one time, from the store alone. */
@NullMarked
package cutline.past;

import org.jspecify.annotations.NullMarked;
