/**
 * Finds damage and documents in the store, for {@code changes}, {@code diff} and {@code find}. Start at
 * {@link cutline.search.ChangeSearch}, {@link cutline.search.DocumentDiff} or {@link cutline.search.DocumentSearch}.
 */
@NullMarked
package cutline.search;

import org.jspecify.annotations.NullMarked;
