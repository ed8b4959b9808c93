/**
 * Brings back one shard that has lost all its disks, while the others go on. {@link cutline.rebuild.RebuildJob} leads. It frees
 * the healthy shards from what waits for the lost one, and brings the lost shard's stored log up to today's routing. Each empty
 * member then builds a whole data folder from that log; see {@link cutline.rebuild.seed}.
 */
@NullMarked
package cutline.rebuild;

import org.jspecify.annotations.NullMarked;
