/** Sorted runs: the stored form of images and logs alike. */
@NullMarked
package cutline.run;

import org.jspecify.annotations.NullMarked;
