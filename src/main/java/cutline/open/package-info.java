/**
 * Serves some collections as they were at one time, from all shards together, out of a private server. An
 * {@link cutline.open.Opening} restores them, and gives the {@link cutline.open.OpenPast} that clients query.
 */
@NullMarked
package cutline.open;

import org.jspecify.annotations.NullMarked;
