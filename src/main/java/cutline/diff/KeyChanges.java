package cutline.diff;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.diff.KeyChange.Left;
import cutline.fold.PostImage;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Sorter;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Boils any number of logged versions down to one {@link KeyChange} for each key, in bounded memory. */
final class KeyChanges implements AutoCloseable {
    private static final byte[] NO_BODY = {};
    private static final Left[] LEFTS = Left.values();

    private final List<Cursor<Version>> own = new ArrayList<>();
    private final Sorter foreign = new Sorter(Repairs.MEMORY_BYTES);

    /** {@code sorted} holds all that the shard itself has done to its keys. It is read as the changes are taken. */
    void addOwn(Cursor<Version> sorted) {
        PeekingIterator<Version> versions = Iterators.peekingIterator(sorted);
        Iterator<Version> packed = new AbstractIterator<>() {
            @Override
            protected @Nullable Version computeNext() {
                return versions.hasNext() ? boilDown(versions) : endOfData();
            }
        };
        own.add(Cursor.of(packed, sorted::close));
    }

    void addForeign(Iterator<Version> sorted) {
        Key previous = null;
        while (sorted.hasNext()) {
            Key key = sorted.next().key();
            if (!key.equals(previous)) {
                foreign.add(pack(key, Kind.REPLACE, Left.UNTOUCHED, NO_BODY));
            }
            previous = key;
        }
    }

    /** In key order. A shard's own change sorts before another's, and stands for both. */
    Cursor<KeyChange> take() {
        Cursor<Version> packed = Cursor.merge(
                Stream.concat(own.stream(), Stream.of(foreign.sorted())).toList());
        own.clear();
        PeekingIterator<Version> versions = Iterators.peekingIterator(packed);
        Iterator<KeyChange> changes = new AbstractIterator<>() {
            @Override
            protected @Nullable KeyChange computeNext() {
                if (!versions.hasNext()) {
                    return endOfData();
                }
                Version first = versions.next();
                while (versions.hasNext() && versions.peek().key().equals(first.key())) {
                    versions.next();
                }
                return new KeyChange(
                        first.key(), LEFTS[(int) first.ordinal()], first.body(), first.kind() == Kind.INSERT);
            }
        };
        return Cursor.of(changes, packed::close);
    }

    @Override
    public void close() {
        own.forEach(Cursor::close);
        foreign.close();
    }

    /** Takes all the versions of the next key. */
    private static Version boilDown(PeekingIterator<Version> versions) {
        Key key = versions.peek().key();
        Kind first = versions.peek().kind();
        byte[] whole = NO_BODY;
        Left left = Left.UNTOUCHED;
        while (versions.hasNext() && versions.peek().key().equals(key)) {
            Version version = versions.next();
            left = leftBy(version);
            whole = left == Left.DOCUMENT ? requireNonNull(PostImage.of(null, version)) : whole;
        }
        return pack(
                key,
                first == Kind.INSERT ? first : Kind.REPLACE,
                left,
                left == Left.DOCUMENT || whole.length == 0 ? whole : Ids.only(whole));
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves this process.
    private static Version pack(Key key, Kind first, Left left, byte[] body) {
        return new Version(key, ClusterTime.MIN, left.ordinal(), first, body);
    }

    private static Left leftBy(Version version) {
        return switch (version.kind()) {
            case DELETE -> Left.NOTHING;
            case DIFF, DDL -> Left.EDITED;
            case IMAGE, INSERT, REPLACE -> Left.DOCUMENT;
        };
    }
}
