/**
 * The command line: reading what people type, and printing for them and for their scripts.
 * {@link cutline.cli.Main} lists the commands, a class for each. {@link cutline.cli.Errors} turns what they throw into
 * a message and an exit status.
 */
@NullMarked
package cutline.cli;

import org.jspecify.annotations.NullMarked;
