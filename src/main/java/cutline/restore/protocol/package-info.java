/**
 * The order of a restore's steps, and how a successor takes them up. MongoDB is behind {@code Target} and {@code
 * Route}.
 * Start with {@link cutline.restore.protocol.Phase} and {@link cutline.restore.protocol.Leader}.
 */
@NullMarked
package cutline.restore.protocol;

import org.jspecify.annotations.NullMarked;
