/**
 * MongoDB filters over raw BSON, under the simple collation. Start at {@link cutline.filter.Filter}. It judges what it
 * knows exactly as the server does, and names what it does not know.
 */
@NullMarked
package cutline.filter;

import org.jspecify.annotations.NullMarked;
