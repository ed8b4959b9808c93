/**
 * Answers questions about the past from the store alone: one document, its history, a dump, and whether all is sound.
 * Start with {@link cutline.inspect.Lookup}, {@link cutline.inspect.Export} or {@link cutline.inspect.ObjectCheck}.
 */
@NullMarked
package cutline.inspect;

import org.jspecify.annotations.NullMarked;
