/** Prints results, tables and progress, for people and for scripts. */
@NullMarked
package cutline.cli.output;

import org.jspecify.annotations.NullMarked;
