/** Putting single documents back, with the cluster live. */
@NullMarked
package cutline.restore.documents;

import org.jspecify.annotations.NullMarked;
