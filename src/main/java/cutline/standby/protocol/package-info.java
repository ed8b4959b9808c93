/**
 * The standby's states and who moves them. Start at {@link cutline.standby.protocol.StandbyPhase}. MongoDB and the store
 * are behind {@link cutline.standby.protocol.StandbySite} and {@link cutline.standby.protocol.StandbyShard}.
 */
@NullMarked
package cutline.standby.protocol;

import org.jspecify.annotations.NullMarked;
