/** The files route: every member of a shard leaves its group, and fills its own staging collections without replication. */
@NullMarked
package cutline.restore.files;

import org.jspecify.annotations.NullMarked;
