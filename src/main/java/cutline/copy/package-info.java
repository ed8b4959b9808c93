/** Keeps a second store restorable, by copying what it lacks of the first. Start at {@link cutline.copy.StoreCopy}. */
@NullMarked
package cutline.copy;

import org.jspecify.annotations.NullMarked;
