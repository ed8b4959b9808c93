package cutline.log;

import com.google.common.primitives.Bytes;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.control.Control;
import cutline.control.DirtySpans;
import cutline.mongo.MemberOplog;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Keeps the leading group's log from going on through a restore that neither the cluster nor the store knows of. An uninstall
 * drops the cluster's record, and a copy from before the restore never had one. The times inside its switch would be offered.
 */
record LostRestores(Control control) {
    private static final String TABLE = "admin.cutline.state";
    private static final byte[] ROW = DirtySpans.ROW.getBytes(StandardCharsets.UTF_8);
    private static final byte[] FIELD_OF_A_SPAN = "until".getBytes(StandardCharsets.UTF_8);

    /** Throws {@link Gap} if an oplog entry after {@code stored} records one. */
    void requireNoneIn(List<byte[]> entries, ClusterTime stored) {
        entries.stream()
                .filter(entry -> Bytes.indexOf(entry, ROW) >= 0 && Bytes.indexOf(entry, FIELD_OF_A_SPAN) >= 0)
                .filter(entry -> RawDocument.of(entry).require("ns").string().equals(TABLE))
                .map(MemberOplog::timeOf)
                .filter(stored::isBefore)
                .findFirst()
                .filter(time -> !new DirtySpans(control).hasAnyBy(time))
                .ifPresent(time -> {
                    throw new Gap(
                            "a restore ran at " + time.describe() + ", and the record of its times was uninstalled");
                });
    }
}
