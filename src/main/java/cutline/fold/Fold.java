package cutline.fold;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Diff;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Turns the sorted versions of a base and its log into the documents at one time. A document is its latest whole
 * version or delete, plus the changes after that. Changes may come before any whole version, because a base is copied
 * while writes go on; a document that is still in that state at the end is an error.
 *
 * @param from the base's start; the base already accounts for what was logged up to then
 * @param time the time to fold to, inclusive
 */
public record Fold(ClusterTime from, ClusterTime time) {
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
            if (unfounded != null) {
                throw new Failure("a document of collection " + key.collection() + " (key " + key + ") changed at "
                        + unfounded.time().describe() + ", but the store holds no whole version of it to apply that to;"
                        + " run 'cutline verify', and take a full backup");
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
                    become(version.body());
                }
                case INSERT -> {
                    position = Position.ofInsert(version);
                    if (!isInBase(version)) {
                        sawInsert = true;
                        become(version.body());
                    }
                }
                case REPLACE -> become(version.body());
                case DELETE -> {
                    sawInsert = false;
                    become(null);
                }
                case DIFF, DDL -> change(version);
            }
        }

        private void become(byte @Nullable [] whole) {
            document = whole;
            unfounded = null;
        }

        private void change(Version version) {
            if (document == null) {
                unfounded = version;
            } else if (version.kind() == Kind.DIFF) {
                document = Diff.apply(document, version.body());
            } else {
                document = CatalogEdit.apply(document, version.body());
            }
        }
    }
}
