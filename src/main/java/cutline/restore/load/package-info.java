/** The load route: each collection is built anew under a staging name, and verified there. */
@NullMarked
package cutline.restore.load;

import org.jspecify.annotations.NullMarked;
