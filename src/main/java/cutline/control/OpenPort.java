package cutline.control;

import org.jspecify.annotations.Nullable;

/**
 * Says that an agent listens where its builds would, so that its peers can try the way.
 *
 * @param request the id of the {@link ProbeRequest}
 * @param trouble why it does not listen after all
 */
public record OpenPort(
        String request, String address, @Nullable String trouble) {
    /** Named by host. */
    public static Rows<OpenPort> rows(Control control) {
        return new Rows<>(control.table(), "open-port/", OpenPort.class);
    }
}
