/**
 * A restore on this machine alone, with no cluster and no agent: some collections of some shards, from a store into a
 * private {@code mongod}. Start with {@link cutline.local.LocalRestore}. Nothing here writes to the store.
 */
@NullMarked
package cutline.local;

import org.jspecify.annotations.NullMarked;
