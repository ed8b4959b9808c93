/**
 * The fence. A holder saves progress by appending to a chain in the store, and a successor's seal shuts it out.
 * Start with {@link cutline.chain.Chain}, which explains each race where it is closed. A holder writes through its
 * {@link cutline.chain.ChainWriter}, and gets {@code Fenced} once it is replaced.
 */
@NullMarked
package cutline.chain;

import org.jspecify.annotations.NullMarked;
