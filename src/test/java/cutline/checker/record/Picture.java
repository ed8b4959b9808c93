package cutline.checker.record;

import cutline.lab.judge.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mark, with the judge's view of the same time if DDL had not yet hidden it. A backup's also has its id. */
public record Picture(
        Mark mark, @Nullable Snapshot judged, @Nullable String backup) {
    public List<String> staging() {
        return judged == null
                ? List.of()
                : judged.namespaces().keySet().stream()
                        .filter(Names::isStaging)
                        .sorted()
                        .toList();
    }

    @Override
    public String toString() {
        return mark.toString();
    }
}
