/** Makes a cluster of the mirrors: their names and definitions on each shard, and the routing table. */
@NullMarked
package cutline.standby.promotion;

import org.jspecify.annotations.NullMarked;
