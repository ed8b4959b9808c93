/**
 * Index entries, byte for byte as the server stores them. {@link cutline.index.Writable} says which collections and
 * indexes that can be done for, and {@link cutline.index.IndexEntries} turns documents into entries. Where the server's
 * bytes are not certain, the index is left to the server: nothing here guesses.
 */
@NullMarked
package cutline.index;

import org.jspecify.annotations.NullMarked;
