package cutline.restore.files;

import com.google.common.collect.Range;
import cutline.bson.Fields;
import cutline.mongo.MemberOplog;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.restore.fence.Tripwire;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/** What one server shows of a restore's {@link Tripwire}. */
public final class TripwireProbe {
    private static final String HAS_BALLAST =
            "{$project: {has: {$eq: [{$type: '$%s'}, 'binData']}}}".formatted(Tripwire.BALLAST);

    private TripwireProbe() {}

    /** Empty if it has no tripwire. */
    public static Optional<Boolean> hasBallast(Server member, String operation) {
        Name name = Tripwire.name(operation);
        BsonDocument aggregate = Fields.of(
                "aggregate",
                name.collection(),
                "pipeline",
                List.of(BsonDocument.parse(HAS_BALLAST)),
                "cursor",
                new BsonDocument());
        try (RawCursor cursor = member.open(name.db(), aggregate)) {
            return cursor.batchInPlace().stream()
                    .findFirst()
                    .map(raw -> raw.decode().getBoolean("has").getValue());
        }
    }

    /** Whether its oplog has that restore's arm, committed. A restore can end between its notice and its arm. */
    public static boolean hasArm(Server member, ArmNotice notice) {
        return !MemberOplog.of(member)
                .committed()
                .with("limit", 1, "projection", Fields.of("ts", 1))
                .remaining(Range.atLeast(notice.tripwireAt()), Tripwire.armOf(notice.operation()))
                .isEmpty();
    }
}
