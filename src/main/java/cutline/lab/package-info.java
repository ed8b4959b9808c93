/** The commands for trying Cutline out. An agent needs nothing here or below. */
@NullMarked
package cutline.lab;

import org.jspecify.annotations.NullMarked;
