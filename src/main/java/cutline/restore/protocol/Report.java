package cutline.restore.protocol;

import cutline.base.Refused;
import cutline.job.HeldLease;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What a group's holder keeps in its lease, for its successor and for the leader.
 *
 * @param saved each task's own progress
 * @param failure why the group cannot go on
 */
public record Report(
        List<String> done,
        Map<String, BsonDocument> saved,
        @Nullable String failure,
        boolean refused,
        Refused.@Nullable Kind refusal) {
    static final Report NOTHING = new Report(List.of(), Map.of(), null, false, null);

    static void update(HeldLease heldLease, UnaryOperator<Report> change) {
        heldLease.update(Report.class, NOTHING, change);
    }

    Report saving(String task, BsonDocument progress) {
        Map<String, BsonDocument> updated = new HashMap<>(saved);
        updated.put(task, progress);
        return new Report(done, updated, failure, refused, refusal);
    }

    Report finishing(String task) {
        return new Report(
                Stream.concat(done.stream(), Stream.of(task)).distinct().toList(), saved, failure, refused, refusal);
    }

    Report failing(String reason, Refused.@Nullable Kind kind) {
        return new Report(done, saved, reason, kind != null, kind);
    }
}
