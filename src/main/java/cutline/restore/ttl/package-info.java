/**
 * Keeps restored documents from expiring until the outcome is recorded, or for longer if asked. Start with
 * {@link cutline.restore.ttl.TtlPauses}, the record of expiry times that collections do not have yet.
 */
@NullMarked
package cutline.restore.ttl;

import org.jspecify.annotations.NullMarked;
