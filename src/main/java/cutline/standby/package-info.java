/**
 * A second cluster that follows another's store, and can take over from it. A command starts at {@link
 * cutline.standby.Standbys}, and an agent at {@link cutline.standby.StandbyJobs}. {@code protocol} has the states, {@code
 * mirror} keeps one shard like its source, and {@code promotion} makes a cluster of the mirrors.
 */
@NullMarked
package cutline.standby;

import org.jspecify.annotations.NullMarked;
