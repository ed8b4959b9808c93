/**
 * Prints results, tables and progress, for people and for scripts.
 * Start with {@link cutline.cli.output.Output}.
 */
@NullMarked
package cutline.cli.output;

import org.jspecify.annotations.NullMarked;
