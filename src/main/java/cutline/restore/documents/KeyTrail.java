package cutline.restore.documents;

import cutline.archive.ArchiveView;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.inspect.History;
import cutline.inspect.Revision;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.Name;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Follows one document through the log, as updates change its shard key. For one use. */
final class KeyTrail {
    private final ArchiveView view;
    private final Name name;
    private final Set<String> paths;
    private @Nullable DocumentKey current;
    private boolean begun;

    /** {@code paths} are those of the shard key. */
    KeyTrail(ArchiveView view, Name name, Set<String> paths) {
        this.view = view;
        this.name = name;
        this.paths = paths;
    }

    /**
     * The key that the document has now, if an unbroken line of updates leads there.
     *
     * @param existed false to follow the first document that had the key {@code start} after {@code since}
     */
    Optional<DocumentKey> follow(DocumentKey start, boolean existed, ClusterTime since) {
        return follow(start, existed, since, since).or(() -> {
            try {
                // Where an undo or a restore gave it a key, only the earlier log shows that it had been its own.
                return follow(start, existed, since, ClusterTime.MIN);
            } catch (Failure unreadable) {
                return Optional.empty();
            }
        });
    }

    private Optional<DocumentKey> follow(DocumentKey start, boolean existed, ClusterTime since, ClusterTime readFrom) {
        current = start;
        begun = existed;
        new History(view, name.db(), name.collection(), List.of(start.id()))
                .replay(new Span(readFrom, ClusterTime.MAX), revision -> {
                    if (readFrom.equals(since) || revision.time().isAfter(since)) {
                        step(revision);
                    }
                });
        return Optional.ofNullable(current).filter(_ -> begun);
    }

    private void step(Revision revision) {
        RawBsonDocument after = revision.after();
        if (!begun) {
            begun = isCurrent(after);
        } else if (isCurrent(revision.before()) && !isCurrent(after)) {
            current = after != null && isUpdate(revision) ? DocumentKey.of(after, paths) : null;
        }
    }

    private boolean isCurrent(@Nullable RawBsonDocument document) {
        return current != null && document != null && current.matches(document);
    }

    /** Across a gap in the log, or where another collection took the name, nothing says that one document became the other. */
    private boolean isUpdate(Revision revision) {
        return revision.exact() && uuidAt(revision.time().previous()).equals(uuidAt(revision.time()));
    }

    private Optional<UUID> uuidAt(ClusterTime time) {
        return ClusterAt.of(view, time).collection(name.db(), name.collection()).map(CollectionAt::uuid);
    }
}
