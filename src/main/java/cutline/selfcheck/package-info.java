/**
 * Checks what a group has stored, against the store and against the cluster, and withdraws what fails.
 * Start with {@link cutline.selfcheck.SelfCheck}.
 */
@NullMarked
package cutline.selfcheck;

import org.jspecify.annotations.NullMarked;
