/**
 * What the documents and the catalog were at one time. Pure: no sockets and no clock.
 * Start with {@link cutline.fold.Fold}, the one rule that every reader uses.
 */
@NullMarked
package cutline.fold;

import org.jspecify.annotations.NullMarked;
