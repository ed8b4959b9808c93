/** Tests of the whole product, driven by its commands. */
@NullMarked
package cutline.story;

import org.jspecify.annotations.NullMarked;
