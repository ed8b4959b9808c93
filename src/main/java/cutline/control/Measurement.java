package cutline.control;

import cutline.hardware.Hardware;
import cutline.store.StoreAddress;
import org.jspecify.annotations.Nullable;

/**
 * What an agent has measured of its machine.
 *
 * @param survey the id of the last request that it answered
 * @param store the one that the hardware's store rates are for
 */
public record Measurement(
        String host,
        String survey,
        Hardware hardware,
        @Nullable StoreAddress store) {
    /** Named by host. */
    public static Rows<Measurement> rows(Control control) {
        return new Rows<>(control.table(), "hardware/", Measurement.class);
    }
}
