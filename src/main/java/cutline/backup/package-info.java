/**
 * A backup: each group's part, the leader's cut, and the one way in which it ends.
 * Start with {@link cutline.backup.BackupJob}, then {@link cutline.backup.Cut}.
 */
@NullMarked
package cutline.backup;

import org.jspecify.annotations.NullMarked;
