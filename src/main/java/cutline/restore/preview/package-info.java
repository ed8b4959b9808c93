/**
 * Chooses a restore's route, and says beforehand what it would do. It changes nothing.
 * Start with {@link cutline.restore.preview.Preview}.
 */
@NullMarked
package cutline.restore.preview;

import org.jspecify.annotations.NullMarked;
