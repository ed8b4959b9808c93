/** Lets old history expire, and removes the objects that nothing needs. */
@NullMarked
package cutline.retention;

import org.jspecify.annotations.NullMarked;
