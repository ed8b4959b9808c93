/** Copying one group's collections into a base. */
@NullMarked
package cutline.image;

import org.jspecify.annotations.NullMarked;
