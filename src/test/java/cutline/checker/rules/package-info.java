/** Holds a finished history against each promise. Nothing here talks to a server. */
@NullMarked
package cutline.checker.rules;

import org.jspecify.annotations.NullMarked;
