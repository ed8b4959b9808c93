package cutline.control;

import com.google.common.primitives.Bytes;
import cutline.base.ClusterTime;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** When the feature compatibility version may last have been lowered. It only spares readers a look into the store. */
public record VersionDrops(Control control) {
    private static final byte[] NAME = "featureCompatibilityVersion".getBytes(StandardCharsets.UTF_8);
    private static final byte[] LOWERING = "previousVersion".getBytes(StandardCharsets.UTF_8);

    public record Last(ClusterTime time) {}

    /** It may also be true of a document that only mentions these words. */
    public static boolean mayBeIn(byte[] oplogEntry) {
        return Bytes.indexOf(oplogEntry, NAME) >= 0 && Bytes.indexOf(oplogEntry, LOWERING) >= 0;
    }

    public Optional<ClusterTime> last() {
        return rows().value(Rows.ONLY).map(Last::time);
    }

    public void note(ClusterTime time) {
        if (rows().insert(Rows.ONLY, new Last(time)).isEmpty()) {
            rows().update(Rows.ONLY, last -> new Last(last.time().max(time)));
        }
    }

    private Rows<Last> rows() {
        return new Rows<>(control.table(), "version-drop", Last.class);
    }
}
