/**
 * Proves a backup on one machine: a {@link cutline.drill.Drill} restores one shard into a private server, has that server
 * validate it, and compares it with the store.
 */
@NullMarked
package cutline.drill;

import org.jspecify.annotations.NullMarked;
