package cutline.checker.record;

import cutline.lab.judge.Snapshot;
import org.jspecify.annotations.Nullable;

/** A mark, with the judge's view of the same time if DDL had not yet hidden it. A backup's also has its id. */
public record Picture(
        Mark mark, @Nullable Snapshot judged, @Nullable String backup) {
    @Override
    public String toString() {
        return mark.toString();
    }
}
