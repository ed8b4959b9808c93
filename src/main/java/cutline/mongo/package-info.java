/** The MongoDB driver, adapted: connections, raw commands and cursors, topology, and the real control tables. */
@NullMarked
package cutline.mongo;

import org.jspecify.annotations.NullMarked;
