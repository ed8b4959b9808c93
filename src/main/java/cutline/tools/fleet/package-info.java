/**
 * Wiring, loading and measuring a cluster that spans many hosts, whose processes {@code scripts/fleet} starts.
 * {@link cutline.tools.fleet.FleetCommand} lists the tools.
 */
@NullMarked
package cutline.tools.fleet;

import org.jspecify.annotations.NullMarked;
