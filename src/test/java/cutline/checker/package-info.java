/** Checks docs/promises.md from outside: through MongoDB's driver, the command line and the store's wire. */
@NullMarked
package cutline.checker;

import org.jspecify.annotations.NullMarked;
