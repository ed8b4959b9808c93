/**
 * The state of a group or a cluster at one time, from the store alone.
 * Start with {@link cutline.past.ClusterAt}, which joins each {@link cutline.past.GroupAt} by the routing tables of
 * that time.
 */
@NullMarked
package cutline.past;

import org.jspecify.annotations.NullMarked;
