package cutline.oplog;

import cutline.run.Version;
import java.util.UUID;

/**
 * A write to a user's collection that is no part of a migration.
 *
 * @param documentKey of an update or a delete: the {@code _id}, and the fields of the shard key that the document had, by
 *     their dotted paths. An insert has none
 * @param inLongTransaction whether its transaction has several entries, as one that spans shards does
 */
@SuppressWarnings("ArrayRecordComponent")
public record ClientWrite(Version version, byte[] documentKey, boolean inLongTransaction) {
    static ClientWrite of(Version version, Entry entry, boolean inLongTransaction) {
        byte[] documentKey = switch (entry.op()) {
            case "u" -> entry.target().copy();
            case "d" -> entry.object().copy();
            default -> new byte[0];
        };
        return new ClientWrite(version, documentKey, inLongTransaction);
    }

    /** The same, with {@code collection} in its key. */
    public ClientWrite in(UUID collection) {
        return new ClientWrite(version.in(collection), documentKey, inLongTransaction);
    }
}
