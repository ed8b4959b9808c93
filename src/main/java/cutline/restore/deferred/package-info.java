/** The indexes that a restore has left for the servers to build once the cluster is open. Start at {@link cutline.restore.deferred.DeferredIndexes}. */
@NullMarked
package cutline.restore.deferred;

import org.jspecify.annotations.NullMarked;
