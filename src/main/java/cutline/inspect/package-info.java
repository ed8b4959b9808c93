/** Answers questions about the past from the store alone: one document, its history, a dump, and whether all is sound. */
@NullMarked
package cutline.inspect;

import org.jspecify.annotations.NullMarked;
