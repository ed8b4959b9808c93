package cutline.control;

import cutline.hardware.Hardware;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has measured of its machine.
 *
 * @param request the id of the last {@link ProbeRequest} that it answered
 * @param store the description of the last one that it was asked to read; null if that has to be read again
 * @param unreached the peers whose builds' ports it could not reach; null if it has never tried
 */
public record Measurement(
        String host,
        String request,
        Hardware hardware,
        @Nullable String store,
        @Nullable List<Unreached> unreached) {
    public Measurement(String host, String request, Hardware hardware, @Nullable String store) {
        this(host, request, hardware, store, null);
    }

    public record Unreached(String host, String address, String why) {}

    /** Named by host. */
    public static Rows<Measurement> rows(Control control) {
        return new Rows<>(control.table(), "hardware/", Measurement.class);
    }

    /** Other cores show that the agent has moved to another machine. */
    public boolean isOfMachineOf(AgentInfo agent) {
        return agent.cores().stream().allMatch(cores -> cores == hardware.cores());
    }
}
