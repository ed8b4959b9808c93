package cutline.control;

import cutline.hardware.Hardware;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has measured of its machine.
 *
 * @param request the id of the last {@link ProbeRequest} that it answered
 * @param store the description of the last one that it was asked to read; null if that has to be read again
 */
public record Measurement(
        String host,
        String request,
        Hardware hardware,
        @Nullable String store) {
    /** Named by host. */
    public static Rows<Measurement> rows(Control control) {
        return new Rows<>(control.table(), "hardware/", Measurement.class);
    }

    /** Other cores show that the agent has moved to another machine. */
    public boolean isOfMachineOf(AgentInfo agent) {
        return agent.cores().stream().allMatch(cores -> cores == hardware.cores());
    }
}
