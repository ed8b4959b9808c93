package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.bson.Ids;
import cutline.diff.Batcher;
import cutline.fold.Folded;
import cutline.mongo.Endpoint;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings one batch of documents to a step's end. It reads them from the copy and patches them with the fold's own code, so
 * it cannot disagree with a restore. Whatever that leaves in doubt is looked up in the store.
 *
 * <p>It reads outside the transaction and writes whole documents, so no diff is applied twice if a write is repeated.
 */
final class BatchPatch {
    private final CopyReader reader;
    private final MirrorCopy copy;
    private final Batcher<CopyWriter.Edit> edits;
    private final Map<Key, LoggedChange> changes;
    private final Set<Key> unknown = new TreeSet<>();
    private final Map<Key, byte[]> deleted = new TreeMap<>();

    BatchPatch(Endpoint primary, CopyWriter writer, List<LoggedChange> batch) {
        this.copy = writer.copy();
        this.reader = new CopyReader(primary, copy);
        this.edits = new Batcher<>(CopyWriter.BATCH_DOCUMENTS, CopyWriter.BATCH_BYTES, writer::write);
        this.changes = Maps.uniqueIndex(batch, LoggedChange::key);
    }

    void apply(SourceSpan span, ClusterTime time) {
        Map<Key, byte[]> toRead = new HashMap<>();
        changes.forEach((key, change) -> {
            if (change.versions().isEmpty() || change.id() == null) {
                unknown.add(key);
            } else if (change.wantsDocument()) {
                toRead.put(key, change.id());
            } else {
                patch(key, null);
            }
        });
        reader.visit(toRead, this::patch).forEach(key -> patch(key, null));
        if (!unknown.isEmpty()) {
            lookUp(span, time);
        }
        BiConsumer<Key, byte[]> delete =
                (key, id) -> add(new CopyWriter.Edit(key, CopyWriter.Action.DELETE, Ids.only(id)));
        if (copy.isCollated()) {
            // Only what is there, or a document with an equal id would go instead.
            reader.visit(deleted, delete);
        } else {
            deleted.forEach(delete);
        }
        edits.flush();
    }

    private void patch(Key key, byte @Nullable [] before) {
        CopyWriter.Edit edit = requireNonNull(changes.get(key)).applyTo(before).orElse(null);
        if (edit == null) {
            unknown.add(key);
        } else if (edit.action() == CopyWriter.Action.DELETE) {
            deleted.put(key, edit.body());
        } else if (!Arrays.equals(before, edit.body())) {
            add(edit);
        }
    }

    private void lookUp(SourceSpan span, ClusterTime time) {
        lookUp(
                span,
                span.at(time),
                found -> add(new CopyWriter.Edit(found.key(), CopyWriter.Action.RENEW, found.bytes())));
        unknown.forEach(key ->
                deleted.compute(key, (_, _) -> requireNonNull(changes.get(key)).id()));
        unknown.removeAll(deleted.keySet());
        if (!unknown.isEmpty()) {
            // The span has no insert of these, so they were there at its start if ever.
            lookUp(span, span.atStart(), found -> deleted.put(found.key(), Ids.only(found.bytes())));
        }
    }

    private void lookUp(SourceSpan span, GroupAt source, Consumer<Folded> visitor) {
        List<Key> keys = List.copyOf(unknown);
        // The lanes take turns at large documents.
        synchronized (source.hasLargeDocuments(keys) ? span : this) {
            try (Cursor<Folded> documents = source.lookup(keys)) {
                documents.forEachRemaining(visitor.andThen(found -> unknown.remove(found.key())));
            }
            edits.flush();
        }
    }

    private void add(CopyWriter.Edit edit) {
        edits.add(edit.key(), edit, edit.body().length);
        if (edit.body().length > CopyWriter.BATCH_BYTES) {
            edits.flush();
        }
    }
}
