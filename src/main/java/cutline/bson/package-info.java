/**
 * Reads, orders, hashes and patches BSON as the server does, on plain bytes.
 * Start with {@link cutline.bson.RawDocument}, {@link cutline.bson.SortKey} and {@link cutline.bson.Diff}.
 */
@NullMarked
package cutline.bson;

import org.jspecify.annotations.NullMarked;
