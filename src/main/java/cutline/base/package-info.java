/** Small values and services that every other part takes as given: time, encoding and the ways a command can end. */
@NullMarked
package cutline.base;

import org.jspecify.annotations.NullMarked;
