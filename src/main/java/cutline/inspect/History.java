package cutline.inspect;

import com.google.common.collect.Iterators;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.CollectionHistory.Generation;
import cutline.diff.DocumentWrites;
import cutline.diff.Succession;
import cutline.diff.Write;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.Seams;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The versions that users saw under one name and id. Migrations and resharding do not show, while drops and renames do. For
 * one use.
 */
public final class History {
    private final ArchiveView view;
    private final RunReader reader;
    private final String db;
    private final String name;
    private final List<BsonValue> ids;
    private List<byte[]> seen = new ArrayList<>();
    private final List<Erasure> erasures;
    private boolean leftOut;

    public History(ArchiveView view, String db, String name, List<BsonValue> ids) {
        this.view = view;
        this.reader = new RunReader(view.store());
        this.db = db;
        this.name = name;
        this.ids = ids;
        this.erasures = new Archive(view.store())
                .erasures().from(ClusterTime.MIN).stream()
                        .filter(erasure -> ids.stream().anyMatch(ErasedDocuments.of(erasure.ids())::containsId))
                        .toList();
    }

    /** After {@link #replay}: whether there were versions that {@code cutline forget} has recorded as erased. */
    public boolean hasLeftOutErased() {
        return leftOut;
    }

    /** Reports, oldest first, what happened in the restorable part of {@code wanted}. */
    public void replay(Span wanted, Consumer<Revision> out) {
        for (Span kept : view.restorable()) {
            Span span = new Span(kept.from().max(wanted.from()), kept.to().min(wanted.to()));
            if (span.from().isAfter(span.to())) {
                continue;
            }
            if (!view.window().contains(span.from())) {
                replayKeptBackup(ClusterAt.of(view, span.from(), reader).withErased(), out);
            } else {
                view.groupsAt(span.from());
                for (Span part : betweenSeams(span)) {
                    replay(new CollectionHistory(ClusterLog.of(view, reader, part), db, name), part, out);
                }
            }
        }
    }

    /** Neighbours share a time, so that a write at it is told from what a copy changed. */
    private List<Span> betweenSeams(Span span) {
        List<Span> parts = new ArrayList<>();
        ClusterTime from = span.from();
        for (ClusterTime seam : new Seams(view, reader).unproven(db + "." + name, span)) {
            parts.add(new Span(from, seam));
            from = seam;
        }
        parts.add(new Span(from, span.to()));
        return parts;
    }

    /** Reports all that the window holds. It passes over the times at which the collection was excluded, and does not refuse them. */
    void replayStored(Consumer<Revision> out) {
        NavigableSet<ClusterTime> copies = new TreeSet<>();
        if (new Archive(view.store()).exclusions().read().version() > 0) {
            view.groups().forEach(group -> group.bases().forEach(base -> copies.add(base.time())));
        }
        for (Span kept : view.window().spans()) {
            copies.addAll(new Seams(view, reader).unproven(db + "." + name, kept));
            for (ClusterTime from = kept.from(); from != null && !from.isAfter(kept.to()); from = copies.higher(from)) {
                ClusterTime next = copies.higher(from);
                Span span = new Span(from, next == null ? kept.to() : kept.to().min(next.previous()));
                replay(CollectionHistory.skippingExcluded(ClusterLog.of(view, reader, span), db, name), span, out);
            }
        }
    }

    /** It has no log. One that lacks an excluded collection is passed over, or years of them would refuse every history. */
    private void replayKeptBackup(ClusterAt backup, Consumer<Revision> out) {
        if (!backup.isExcluded(db, name)) {
            List<byte[]> documents = backup.collection(db, name)
                    .map(collection -> documentsIn(backup, collection))
                    .orElse(List.of());
            jumpTo(documents, backup.collection(db, name).orElse(null), backup.time(), false, out);
        }
    }

    private void replay(CollectionHistory history, Span span, Consumer<Revision> out) {
        for (Generation generation : history.generations()) {
            Optional<DocumentWrites> writes = history.writes(generation);
            // What a restore by files has renamed into place may be known only from the end of its switch.
            ClusterTime start = writes.map(each -> each.start().time())
                    .orElse(generation.span().from());
            jumpTo(
                    writes.map(each -> documentsIn(each.start(), each.collection()))
                            .orElse(List.of()),
                    writes.map(DocumentWrites::collection).orElse(null),
                    start,
                    start.isAfter(span.from()) && start.equals(generation.span().from()),
                    out);
            writes.ifPresent(each -> follow(each, out));
        }
    }

    private List<byte[]> documentsIn(ClusterAt cluster, CollectionAt collection) {
        return cluster.find(collection, ids).stream()
                .map(Folded::bytes)
                .filter(document -> unlessErased(document, collection, cluster.time()) != null)
                .toList();
    }

    /** Reports how {@code now} differs from what was last seen, where no write leads from the one to the other. */
    private void jumpTo(
            List<byte[]> now,
            @Nullable CollectionAt collection,
            ClusterTime time,
            boolean exact,
            Consumer<Revision> out) {
        Succession.byShardKey(without(seen, now), without(now, seen), collection)
                .forEach(each -> out.accept(revision(time, exact, each.before(), each.after())));
        seen = new ArrayList<>(now);
    }

    private void follow(DocumentWrites writes, Consumer<Revision> out) {
        List<Cursor<Write>> streams = new ArrayList<>();
        try {
            for (Key key : writes.collection().parts().getFirst().keys(ids)) {
                streams.add(writes.withReturnedShardKeys(writes.read(List.of(key))));
            }
            Iterators.mergeSorted(streams, Comparator.comparing(Write::time)).forEachRemaining(write -> {
                byte[] before = unlessErased(
                        write.before(), writes.collection(), write.time().previous());
                byte[] after = unlessErased(write.after(), writes.collection(), write.time());
                seen.removeIf(document -> Arrays.equals(document, before));
                if (after != null) {
                    seen.add(after);
                }
                if (before != null || after != null) {
                    out.accept(revision(write.time(), true, before, after));
                }
            });
        } finally {
            streams.forEach(Cursor::close);
        }
    }

    private byte @Nullable [] unlessErased(byte @Nullable [] document, CollectionAt collection, ClusterTime time) {
        if (document == null
                || !ErasedDocuments.among(erasures, collection.namespace(), collection.uuid(), time, time)
                        .contains(RawDocument.of(document))) {
            return document;
        }
        leftOut = true;
        return null;
    }

    private static Revision revision(
            ClusterTime time, boolean exact, byte @Nullable [] before, byte @Nullable [] after) {
        return new Revision(
                time,
                exact,
                before == null ? null : new RawBsonDocument(before),
                after == null ? null : new RawBsonDocument(after));
    }

    private static List<byte[]> without(List<byte[]> all, List<byte[]> others) {
        return all.stream()
                .filter(one -> others.stream().noneMatch(other -> Arrays.equals(one, other)))
                .toList();
    }
}
