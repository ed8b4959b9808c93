/**
 * Reads times, sizes and addresses as people type them.
 * {@link cutline.cli.input.Converters} gives them to picocli.
 */
@NullMarked
package cutline.cli.input;

import org.jspecify.annotations.NullMarked;
