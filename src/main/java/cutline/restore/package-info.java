/** Restores, as an agent runs them and as a command starts, cancels and repairs them. */
@NullMarked
package cutline.restore;

import org.jspecify.annotations.NullMarked;
