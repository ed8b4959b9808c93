/**
 * Turns oplog entries into versions, and says which collections are backed up.
 * Start with {@link cutline.oplog.OplogDecoder} and {@link cutline.oplog.Namespaces}.
 */
@NullMarked
package cutline.oplog;

import org.jspecify.annotations.NullMarked;
