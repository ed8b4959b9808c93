/**
 * Copying one group's collections into a base.
 * Start with {@link cutline.image.ImageCopy}. {@link cutline.image.Planner} says what is left,
 * {@link cutline.image.Scanner} reads it, and {@link cutline.image.Chunker} commits it.
 */
@NullMarked
package cutline.image;

import org.jspecify.annotations.NullMarked;
