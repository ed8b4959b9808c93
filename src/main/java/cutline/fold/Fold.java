package cutline.fold;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.Iterator;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the sorted versions of a base and its log into the documents at one time. A document is its latest whole
 * version or delete, plus the changes after that. Changes may come before any whole version, because a base is copied
 * while writes go on; a document that is still in that state at the end is an error.
 *
 * @param from the base's start; the base already accounts for what was logged up to then
 * @param time the time to fold to, inclusive
 * @param names says in an error which collection it is about
 */
public record Fold(ClusterTime from, ClusterTime time, Function<UUID, String> names) {
    public Fold(ClusterTime from, ClusterTime time) {
        this(from, time, uuid -> "collection " + uuid);
    }

    /** A document just after {@code cause}; null if that deleted it. */
    public record State(Version cause, byte @Nullable [] document) {}

    /** The documents that exist at {@code time}, in key order. Closing the result closes {@code sorted}. */
    public Cursor<Folded> documents(Cursor<Version> sorted) {
        PeekingIterator<Version> versions = counted(sorted);
        Iterator<Folded> documents = new AbstractIterator<>() {
            @Override
            protected @Nullable Folded computeNext() {
                while (versions.hasNext()) {
                    Replay replay = new Replay(versions.peek().key());
                    while (replay.continuesIn(versions)) {
                        replay.apply(versions.next());
                    }
                    if (replay.document != null) {
                        return new Folded(replay.key, replay.document, replay.position);
                    }
                }
                return endOfData();
            }
        };
        return Cursor.of(documents, sorted::close);
    }

    /** Every state that can be known, by key and then oldest first. An image may repeat the state before it. */
    public Cursor<State> states(Cursor<Version> sorted) {
        PeekingIterator<Version> versions = counted(sorted);
        Iterator<State> states = new AbstractIterator<>() {
            private @Nullable Replay replay;

            @Override
            protected @Nullable State computeNext() {
                while (true) {
                    if (replay != null && replay.continuesIn(versions)) {
                        Version cause = versions.next();
                        replay.apply(cause);
                        if (replay.unfounded == null && !isInBase(cause)) {
                            return new State(cause, replay.document);
                        }
                    } else if (versions.hasNext()) {
                        replay = new Replay(versions.peek().key());
                    } else {
                        return endOfData();
                    }
                }
            }
        };
        return Cursor.of(states, sorted::close);
    }

    /** The message shows no part of the key, which is a document's {@code _id}. */
    public Unfoldable unfoldable(Key key, String problem) {
        return new Unfoldable(
                key,
                time,
                "a document of " + names.apply(key.collection()) + " cannot be restored to " + time.describe() + ": "
                        + problem + "; run 'cutline verify', and take a full backup");
    }

    /** An insert that the base accounts for is let through, as it may say where the document stands. */
    private PeekingIterator<Version> counted(Iterator<Version> versions) {
        return Iterators.peekingIterator(Iterators.filter(
                versions,
                version -> !version.time().isAfter(time) && (version.kind() == Kind.INSERT || !isInBase(version))));
    }

    private boolean isInBase(Version version) {
        return version.kind() != Kind.IMAGE && !version.time().isAfter(from);
    }

    /** One document, as its versions are applied. */
    private final class Replay {
        private final Key key;
        private byte @Nullable [] document;
        private Position position = Position.NONE;
        private boolean sawInsert;
        /** A change that had nothing to apply to, and that no whole version or delete has followed. */
        private @Nullable Version unfounded;

        Replay(Key key) {
            this.key = key;
        }

        /** False after this document's last version, by when it must be known. */
        boolean continuesIn(PeekingIterator<Version> versions) {
            if (versions.hasNext() && versions.peek().key().equals(key)) {
                return true;
            }
            // A collection that was made on a standalone member is in no oplog, and its later DDL must not stop the
            // others.
            if (unfounded != null && unfounded.kind() != Kind.DDL) {
                throw unfoldable(
                        key,
                        "it changed at " + unfounded.time().describe()
                                + ", but the store holds no whole version of it to apply that to");
            }
            return false;
        }

        void apply(Version version) {
            switch (version.kind()) {
                case IMAGE -> {
                    // A compacted image has its insert's time, and the insert just before it has the ordinal too.
                    if (!sawInsert && position.place() != version.ordinal()) {
                        position = Position.ofImage(version.ordinal());
                    }
                    advance(version);
                }
                case INSERT -> {
                    position = Position.ofInsert(version);
                    if (!isInBase(version)) {
                        sawInsert = true;
                        advance(version);
                    }
                }
                case REPLACE -> advance(version);
                case DELETE -> {
                    sawInsert = false;
                    advance(version);
                }
                case DIFF, DDL -> {
                    if (document == null) {
                        unfounded = version;
                    } else {
                        advance(version);
                    }
                }
            }
        }

        private void advance(Version version) {
            try {
                document = PostImage.of(document, version);
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                throw unfoldable(key, "its change at " + version.time().describe() + " is not understood (" + e + ")");
            }
            unfounded = null;
        }
    }
}
