/**
 * The MongoDB driver, adapted: connections, raw commands and cursors, topology, and the real control tables.
 * Start with {@link cutline.mongo.Cluster} and {@link cutline.mongo.Server}. {@link cutline.mongo.Endpoint} adds the
 * limits and retries that a restore needs.
 */
@NullMarked
package cutline.mongo;

import org.jspecify.annotations.NullMarked;
