/** The command line: reading what people type, and printing for them and for their scripts. */
@NullMarked
package cutline.cli;

import org.jspecify.annotations.NullMarked;
