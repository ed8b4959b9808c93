/** Keeps one shard like one shard of the source, under hidden names. Start at {@link cutline.standby.mirror.Mirror}. */
@NullMarked
package cutline.standby.mirror;

import org.jspecify.annotations.NullMarked;
