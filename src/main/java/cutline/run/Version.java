package cutline.run;

import cutline.base.ClusterTime;
import java.util.UUID;

/**
 * One fact about one document. Versions sort by key, effective time, images last, then ordinal.
 *
 * @param ordinal for a logged change, its place in its oplog entry or transaction; for an image of a capped
 *     collection, the document's place in insertion order, which is its insert's time if compaction knew that
 * @param body BSON, whose meaning {@code kind} gives
 */
public record Version(Key key, ClusterTime time, long ordinal, Kind kind, byte[] body) implements Comparable<Version> {
    /**
     * The ordinal of a diff that was logged by itself and with no transaction number. Only such a one can have come from
     * {@code applyOps}. No transaction has this many operations.
     */
    public static final long REPLAYABLE = 1L << 31;

    public enum Kind {
        /** The whole document, as a snapshot read or a compaction found it. */
        IMAGE,
        /** The whole document, new. */
        INSERT,
        /** The whole document, in place of an earlier one. */
        REPLACE,
        /** The {@code diff} of a {@code $v:2} update. */
        DIFF,
        /** The body is empty. */
        DELETE,
        /** A command that edits a catalog entry. */
        DDL
    }

    /** It sorts as this does. */
    Version withoutBody() {
        return new Version(key, time, ordinal, kind, new byte[0]);
    }

    /** The same version of the same id in another collection. */
    public Version in(UUID other) {
        return other.equals(key.collection()) ? this : new Version(key.in(other), time, ordinal, kind, body);
    }

    @Override
    public int compareTo(Version other) {
        int order = key.compareTo(other.key);
        if (order == 0) {
            order = time.compareTo(other.time);
        }
        if (order == 0) {
            order = Boolean.compare(kind == Kind.IMAGE, other.kind == Kind.IMAGE);
        }
        return order != 0 ? order : Long.compare(ordinal, other.ordinal);
    }
}
