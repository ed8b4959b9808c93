/** Reads times, sizes and addresses as people type them. */
@NullMarked
package cutline.cli.input;

import org.jspecify.annotations.NullMarked;
