/**
 * What changed between two times, from the store alone. For each document's writes, start at
 * {@link cutline.diff.CollectionHistory}, which follows a name through drops and renames, and
 * {@link cutline.diff.DocumentWrites}. For what a rewind must put back on one shard, start at {@link cutline.diff.ShardDiff}.
 */
@NullMarked
package cutline.diff;

import org.jspecify.annotations.NullMarked;
