/**
 * Finds writes by other clients that would spoil a restore: beforehand from their logins, and afterwards from the oplog.
 * Start with {@link cutline.restore.audit.OplogWrites}.
 */
@NullMarked
package cutline.restore.audit;

import org.jspecify.annotations.NullMarked;
