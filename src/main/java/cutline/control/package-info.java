/**
 * Coordination through the database: settings, the operation lock and leases. Each decision is one conditional write.
 * Start with {@link cutline.control.Table}, then {@link cutline.control.Operations} and {@link cutline.control.Leases};
 * {@link cutline.control.Control} holds them all.
 */
@NullMarked
package cutline.control;

import org.jspecify.annotations.NullMarked;
