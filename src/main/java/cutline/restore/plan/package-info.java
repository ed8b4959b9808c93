/**
 * What a restore was asked for, and what the target must hold when it is done. Nothing here touches the target.
 * Start with {@link cutline.restore.plan.Request} and {@link cutline.restore.plan.DesiredState}.
 */
@NullMarked
package cutline.restore.plan;

import org.jspecify.annotations.NullMarked;
