/** Breaks a local sandbox at random, and records what the store accepts meanwhile. */
@NullMarked
package cutline.checker.fault;

import org.jspecify.annotations.NullMarked;
