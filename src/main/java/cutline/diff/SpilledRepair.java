package cutline.diff;

import cutline.base.ClusterTime;
import cutline.diff.Repair.Action;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.nio.ByteBuffer;

/** A {@link Repair} whose body is on a {@link BodyFile}. */
@SuppressWarnings("EnumOrdinal") // It never leaves this process.
record SpilledRepair(Key key, boolean wanted, BodyFile.Place body, Action action) {
    private static final Action[] REMEDIES = Action.values();
    private static final int PLACE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    static SpilledRepair of(Repair repair, BodyFile bodyFile) {
        return new SpilledRepair(repair.key(), repair.wanted(), bodyFile.put(repair.body()), repair.action());
    }

    static SpilledRepair unpack(Version packed) {
        ByteBuffer place = ByteBuffer.wrap(packed.body());
        return new SpilledRepair(
                packed.key(),
                packed.kind() == Kind.IMAGE,
                new BodyFile.Place(place.getLong(), place.getInt(), place.getInt()),
                REMEDIES[(int) packed.ordinal()]);
    }

    /** The form that a {@link cutline.run.Sorter} keeps. */
    Version pack() {
        ByteBuffer place = ByteBuffer.allocate(PLACE_BYTES)
                .putLong(body.offset())
                .putInt(body.length())
                .putInt(body.checksum());
        return new Version(key, ClusterTime.MIN, action.ordinal(), wanted ? Kind.IMAGE : Kind.DELETE, place.array());
    }

    Repair open(BodyFile bodyFile) {
        return new Repair(key, wanted, bodyFile.get(body), action);
    }

    boolean wrong() {
        return action != Action.NONE;
    }

    /** A key that is wrong for the second time gets the action that always works. */
    SpilledRepair needing(Action now) {
        return new SpilledRepair(key, wanted, body, wrong() && now != Action.NONE ? Action.RENEW : now);
    }
}
