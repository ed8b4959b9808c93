package cutline.control;

import cutline.store.StoreAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Asks every agent to measure its machine now. It changes nothing, so it needs no lock.
 *
 * @param store to read from as well
 * @param onlyWhatIsUnknown leaves a disk alone that has been measured, as it may still be busy after a restore
 */
public record ProbeRequest(String id, @Nullable StoreAddress store, boolean onlyWhatIsUnknown) {
    /** Supported by an agent that answers one. */
    public static final String FEATURE = "hardware probes";

    /** An agent that comes later would have the store to itself. It is over the time between an agent's reads. */
    private static final Duration STANDS = Duration.ofSeconds(8);

    public static Rows<ProbeRequest> rows(Control control) {
        return new Rows<>(control.table(), "probe-request", ProbeRequest.class);
    }

    public static boolean stands(Row<?> request) {
        return request.age().compareTo(STANDS) < 0;
    }
}
