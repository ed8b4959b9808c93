package cutline.restore.rewind;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;

/**
 * What one shard must hold under a key that has changed.
 *
 * @param body the document if it is {@code wanted}, and otherwise only its id
 * @param wrong whether the shard held something else at the horizon
 */
record Finding(Key key, boolean wanted, byte[] body, boolean wrong) {
    static Finding unpack(Version packed) {
        return new Finding(packed.key(), packed.kind() == Kind.IMAGE, packed.body(), packed.ordinal() != 0);
    }

    /** The form that a {@link cutline.run.Sorter} keeps. */
    Version pack() {
        return new Version(key, ClusterTime.MIN, wrong ? 1 : 0, wanted ? Kind.IMAGE : Kind.DELETE, body);
    }
}
