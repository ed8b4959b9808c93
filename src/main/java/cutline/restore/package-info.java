/**
 * Restores, as an agent runs them and as a command starts, cancels and repairs them.
 * Start with {@link cutline.restore.RestoreMethod}, then {@link cutline.restore.RestoreJob} for an agent and
 * {@link cutline.restore.Restores} for a command.
 */
@NullMarked
package cutline.restore;

import org.jspecify.annotations.NullMarked;
