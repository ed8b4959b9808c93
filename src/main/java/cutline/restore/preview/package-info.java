/** Chooses a restore's route, and says beforehand what it would do. It changes nothing. */
@NullMarked
package cutline.restore.preview;

import org.jspecify.annotations.NullMarked;
