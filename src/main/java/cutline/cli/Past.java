package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.function.Function;

/** What the commands that look into the past share. */
final class Past {
    private Past() {}

    /** These commands pin nothing, so compaction may replace an object under them. A fresh view then names its heir. */
    static <T> T read(ObjectStore store, Function<ArchiveView, T> reading) {
        try {
            return reading.apply(new Archive(store).view());
        } catch (MissingObject replaced) {
            return reading.apply(new Archive(store).view());
        }
    }

    static ClusterTime newest(ArchiveView view) {
        List<Span> spans = view.window().spans();
        if (spans.isEmpty()) {
            throw new Refused("the store holds no finished backup; run 'cutline backup'");
        }
        return spans.getLast().to();
    }

    static ClusterTime timeOfBackup(LedgerState ledger, String id) {
        Outcome backup = ledger.backup(id.strip())
                .orElseThrow(
                        () -> new Refused("the store has no finished backup " + id + "; 'cutline list' shows them"));
        ClusterTime time = backup.time();
        if (time == null) {
            throw new Refused("backup " + id + " failed: " + backup.reason());
        }
        return time;
    }
}
