/**
 * Compares two times of a cluster, from the store alone. Start with {@link cutline.diff.ShardDiff}, which finds each key that
 * differs on one shard and says, as a {@link cutline.diff.Repair}, what would put it back.
 */
@NullMarked
package cutline.diff;

import org.jspecify.annotations.NullMarked;
