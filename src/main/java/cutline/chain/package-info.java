/** The fence. A holder saves progress by appending to a chain in the store, and a successor's seal shuts it out. */
@NullMarked
package cutline.chain;

import org.jspecify.annotations.NullMarked;
