package cutline.restore.rewind;

import cutline.base.ClusterTime;
import cutline.restore.rewind.Finding.Remedy;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.nio.ByteBuffer;

/** A {@link Finding} whose body is on a {@link Shelf}. */
@SuppressWarnings("EnumOrdinal") // It never leaves this process.
record Filed(Key key, boolean wanted, Shelf.Place body, Remedy remedy) {
    private static final Remedy[] REMEDIES = Remedy.values();
    private static final int PLACE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    static Filed of(Finding finding, Shelf shelf) {
        return new Filed(finding.key(), finding.wanted(), shelf.put(finding.body()), finding.remedy());
    }

    static Filed unpack(Version packed) {
        ByteBuffer place = ByteBuffer.wrap(packed.body());
        return new Filed(
                packed.key(),
                packed.kind() == Kind.IMAGE,
                new Shelf.Place(place.getLong(), place.getInt(), place.getInt()),
                REMEDIES[(int) packed.ordinal()]);
    }

    /** The form that a {@link cutline.run.Sorter} keeps. */
    Version pack() {
        ByteBuffer place = ByteBuffer.allocate(PLACE_BYTES)
                .putLong(body.offset())
                .putInt(body.length())
                .putInt(body.checksum());
        return new Version(key, ClusterTime.MIN, remedy.ordinal(), wanted ? Kind.IMAGE : Kind.DELETE, place.array());
    }

    Finding open(Shelf shelf) {
        return new Finding(key, wanted, shelf.get(body), remedy);
    }

    boolean wrong() {
        return remedy != Remedy.NONE;
    }

    /** A key that is wrong for the second time gets the remedy that always works. */
    Filed needing(Remedy now) {
        return new Filed(key, wanted, body, wrong() && now != Remedy.NONE ? Remedy.RENEW : now);
    }
}
