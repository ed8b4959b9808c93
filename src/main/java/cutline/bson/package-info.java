/** Reads, orders, hashes and patches BSON as the server does, on plain bytes. */
@NullMarked
package cutline.bson;

import org.jspecify.annotations.NullMarked;
