package cutline.standby.mirror;

import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.bson.SortKey;
import cutline.fold.PostImage;
import cutline.run.Key;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a span of the log says of one document.
 *
 * @param versions oldest first. There are none if the document has to be looked up instead
 * @param id {@code {_id: value}}, with any value that equals the id; null if neither the log nor the key gives one
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record LoggedChange(Key key, List<Version> versions, byte @Nullable [] id, int bytes) {
    /** A busy document can have millions of diffs in one span. */
    private static final int MOST_DIFF_BYTES = 4 << 20;

    private static final int BYTES_BESIDE_A_BODY = 128;

    /** Stands among the log's versions for a document that must be looked up. It sorts after them. */
    static Version doubt(UUID collection, byte[] id) {
        return new Version(Key.of(collection, SortKey.ofId(id)), ClusterTime.MAX, 0, Version.Kind.IMAGE, id);
    }

    /** Takes all the versions of the next key. Unless they are {@code trusted}, they only name it. */
    static LoggedChange next(PeekingIterator<Version> sorted, boolean trusted) {
        Key key = sorted.peek().key();
        List<Version> versions = new ArrayList<>(1);
        byte[] id = null;
        int bytes = 0;
        boolean usable = trusted;
        while (sorted.hasNext() && sorted.peek().key().equals(key)) {
            Version version = sorted.next();
            if (standsAlone(version)) {
                id = version.kind() == Version.Kind.DELETE ? id : Ids.only(version.body());
                versions.clear();
                bytes = 0;
            }
            usable &= !version.time().equals(ClusterTime.MAX) && bytes <= MOST_DIFF_BYTES;
            if (usable) {
                versions.add(version);
                bytes += BYTES_BESIDE_A_BODY + version.body().length;
            }
        }
        return new LoggedChange(
                key,
                usable ? versions : List.of(),
                id != null ? id : SortKey.anyIdWith(key.id()).orElse(null),
                usable ? bytes : 0);
    }

    private static boolean standsAlone(Version version) {
        return switch (version.kind()) {
            case IMAGE, INSERT, DELETE -> true;
            case REPLACE -> Ids.isFirst(version.body());
            case DIFF, DDL -> false;
        };
    }

    /** A replacement does not need it, but can then leave most index entries alone. */
    boolean wantsDocument() {
        return versions.getFirst().kind() == Version.Kind.DIFF
                || versions.getFirst().kind() == Version.Kind.REPLACE;
    }

    /** What brings a copy that holds {@code before} to the span's end. Empty if only the fold can tell. */
    Optional<CopyWriter.Edit> applyTo(byte @Nullable [] before) {
        byte[] document = before;
        for (Version version : versions) {
            if (document == null && !standsAlone(version)) {
                return Optional.empty();
            }
            try {
                PostImage image = PostImage.after(document, version);
                if (image.isAmbiguous()) {
                    return Optional.empty();
                }
                document = image.copy();
            } catch (IllegalArgumentException | IndexOutOfBoundsException doesNotFit) {
                return Optional.empty();
            }
        }
        if (document == null) {
            return Optional.ofNullable(id).map(known -> new CopyWriter.Edit(key, CopyWriter.Action.DELETE, known));
        }
        // A replacement carries its id twice, which the largest documents leave no room for.
        boolean replaceable = before != null
                && document.length <= CopyWriter.BATCH_BYTES
                && Arrays.equals(Ids.only(before), Ids.only(document));
        CopyWriter.Action otherwise = before == null ? CopyWriter.Action.INSERT : CopyWriter.Action.RENEW;
        return Optional.of(new CopyWriter.Edit(key, replaceable ? CopyWriter.Action.REPLACE : otherwise, document));
    }
}
