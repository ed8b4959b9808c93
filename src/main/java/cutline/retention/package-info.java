/**
 * Lets old history expire, and removes the objects that nothing needs.
 * Start with {@link cutline.retention.Retention}. {@link cutline.retention.ExpiryRule} moves the floor, and
 * {@link cutline.retention.Sweep} finds what nothing names.
 */
@NullMarked
package cutline.retention;

import org.jspecify.annotations.NullMarked;
