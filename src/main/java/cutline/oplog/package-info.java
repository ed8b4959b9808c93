/** Turns oplog entries into versions, and says which collections are backed up. */
@NullMarked
package cutline.oplog;

import org.jspecify.annotations.NullMarked;
