package cutline.selfcheck;

import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Rows;
import java.util.Optional;

/** Asks every group's compactor to read, at full speed, all that was stored by {@code time}. */
public record PassRequest(ClusterTime time) {
    public void post(Control control) {
        rows(control).put(Rows.ONLY, this);
    }

    public boolean isMetBy(CheckProgress progress) {
        ClusterTime read = progress.readThrough();
        return read != null && !read.isBefore(time);
    }

    static Optional<PassRequest> latest(Control control) {
        return rows(control).value(Rows.ONLY);
    }

    private static Rows<PassRequest> rows(Control control) {
        return new Rows<>(control.table(), "check/request", PassRequest.class);
    }
}
