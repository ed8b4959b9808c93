/**
 * Ordinary data that is awkward to restore, as real writes to a cluster. {@link cutline.tools.shapes.DataShape} lists it, and
 * {@code scripts/bench-restore --shapes} times it.
 */
@NullMarked
package cutline.tools.shapes;

import org.jspecify.annotations.NullMarked;
