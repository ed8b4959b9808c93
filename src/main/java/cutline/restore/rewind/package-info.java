/** Restores in place, by rewriting only the documents that the log says have changed. */
@NullMarked
package cutline.restore.rewind;

import org.jspecify.annotations.NullMarked;
