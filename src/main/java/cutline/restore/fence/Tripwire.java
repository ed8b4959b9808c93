package cutline.restore.fence;

import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.past.Name;
import java.util.List;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * The collection that stops a member which has not taken its files. Its one document is replicated nearly as large as a
 * document may be, and the built files hold it without that ballast. Arming makes it grow, which only a member with the
 * built files can apply. It is in {@code admin}, because an initial sync copies that first.
 */
public final class Tripwire {
    /** A member that the arm stops prints this in its log. */
    public static final BsonString ID = new BsonString("this member missed a restore; see Cutline's docs/files.md");

    public static final String BALLAST = "ballast";
    public static final String PREFIX = "cutline.tripwire.";
    /** The same for every restore, so that one can go on from the build of another. */
    public static final String NAME_IN_BUILD = "tripwire";

    private static final int BALLAST_BYTES = 16 * 1024 * 1024 - 1024;
    private static final String BRAKE = "brake";
    private static final String PADDING = "padding";
    private static final int PADDING_BYTES = 256 * 1024;

    private Tripwire() {}

    /** Each restore has its own, so that one's late arm cannot stop the members of the next. */
    public static Name name(String operation) {
        return new Name("admin", PREFIX + operation);
    }

    /** Does nothing if {@code group} has none. */
    public static void drop(Endpoint group, String operation) {
        Name name = name(operation);
        Rejected.unless(
                () -> group.configure(name.db(), Fields.of("drop", name.collection())), ErrorCodes.NAMESPACE_NOT_FOUND);
    }

    /** As it is replicated. */
    public static BsonDocument withBallast() {
        return withoutBallast().append(BALLAST, new BsonBinary(new byte[BALLAST_BYTES]));
    }

    /**
     * The fields that the brake sets in its update of this {@code number}. A member with the ballast copies all of it for
     * each, and so needs 70 times as long as one without.
     */
    public static BsonDocument braking(int number) {
        return Fields.of(BRAKE, number % 2);
    }

    /** The fields that arming sets. */
    public static BsonDocument arming() {
        return new BsonDocument(PADDING, new BsonBinary(new byte[PADDING_BYTES]));
    }

    /** Matches the oplog's entries for the brake, and for an update that only adds fields, among them those of {@link #arming}. */
    public static BsonDocument armInOplog(UUID tripwire) {
        BsonDocument absent = Fields.of("$exists", false);
        BsonDocument filter = Fields.of("ui", tripwire, "op", "u", "o.diff.d", absent, "o.diff.u", absent);
        filter.append("o.diff.i." + PADDING, Fields.of("$exists", true));
        List<BsonDocument> brakes =
                List.of(Fields.of("i", braking(0)), Fields.of("u", braking(0)), Fields.of("u", braking(1)));
        return Fields.of(
                "$or", List.of(filter, Fields.of("ui", tripwire, "op", "u", "o.diff", Fields.of("$in", brakes))));
    }

    /** Matches the oplog's entry for the arm alone. */
    public static BsonDocument armOf(String operation) {
        return Fields.of("ns", name(operation), "op", "u", "o.diff.i." + PADDING, Fields.of("$exists", true));
    }

    /** As the built files hold it. */
    public static BsonDocument withoutBallast() {
        return new BsonDocument("_id", ID);
    }
}
