package cutline.undo;

import com.google.common.collect.Streams;
import cutline.base.ClusterTime;
import cutline.base.Records;
import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Rows;
import cutline.control.Sealing;
import cutline.diff.DocumentWrites;
import cutline.run.KeyRange;
import cutline.undo.write.UndoFence;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One undo's row. It only ever gains, by compare-and-set, in this order:
 *
 * <ol>
 *   <li>{@code scope}, from the first leader. Workers may then write.
 *   <li>{@code written}, once every document is in a receipt. The leader then closes the fence.
 *   <li>{@code summary}, from the receipts. The outcome is then fixed, and it is success unless there is a {@code stop}.
 * </ol>
 *
 * A cancel, a refusal or a failure sets {@code stop}, after which the leader goes straight to closing. The row outlasts
 * the operation, as later undos must know what it was for.
 */
public record UndoState(
        String id,
        UndoRequest request,
        @Nullable Scope scope,
        boolean written,
        @Nullable Stop stop,
        @Nullable Summary summary) {

    /**
     * What every holder must agree on.
     *
     * @param collection its UUID at the horizon. The undo's keys keep that, also once the collection has another
     * @param horizon before the undo's first write
     * @param shards all that the cluster had, as any may hold receipts
     * @param parts each shard among them has one worker. They are numbered as they first appear, and the leader comes last
     * @param further like {@code collection}, for the request's others. Null for none
     */
    public record Scope(
            UUID collection,
            ClusterTime horizon,
            List<String> shards,
            List<Part> parts,
            @Nullable List<UUID> further) {
        public Scope {
            further = further == null || further.isEmpty() ? null : further;
        }

        List<UUID> others() {
            return Objects.requireNonNullElse(further, List.of());
        }

        Scope(UUID collection, ClusterTime horizon, List<String> shards, List<Part> parts) {
            this(collection, horizon, shards, parts, List.of());
        }

        List<String> workers() {
            return parts.stream().map(Part::shard).distinct().toList();
        }

        int leader() {
            return workers().size();
        }

        List<Integer> writers() {
            return IntStream.rangeClosed(0, leader()).boxed().toList();
        }
    }

    /**
     * The ids that one shard's holder sees to, wherever they live.
     *
     * @param sealed the true range, in which case {@code range} only names the collection
     */
    public record Part(
            String shard, KeyRange range, @Nullable BsonDocument sealed) {
        Part(String shard, KeyRange range) {
            this(shard, range, null);
        }

        Part sealedBy(Sealing sealing) {
            return equals(withoutIds())
                    ? this
                    : new Part(shard, withoutIds().range(), sealing.seal(Records.toDocument(range)));
        }

        KeyRange open(Sealing sealing) {
            return sealed == null ? range : Records.fromDocument(sealing.open(sealed), KeyRange.class);
        }

        private Part withoutIds() {
            return new Part(shard, KeyRange.of(range.from().collection()));
        }
    }

    public record Stop(String reason, Refused.@Nullable Kind refusal) {}

    /**
     * What it did.
     *
     * @param splitsKnown false if some transactions of the span could not be looked at
     * @param endedAt after every write of this undo
     * @param overtaken whether every name had by then passed to another collection, or to none. No undo reads across that
     * @param overtakenNames those that had. Null if that is not known
     */
    public record Summary(
            UndoCounts counts,
            long splits,
            boolean splitsKnown,
            ClusterTime endedAt,
            @Nullable Boolean overtaken,
            @Nullable List<String> overtakenNames) {}

    /** Named by id. */
    public static Rows<UndoState> rows(Control control) {
        return new Rows<>(control.table(), "undo/", UndoState.class);
    }

    static UndoState begin(String id, UndoRequest request) {
        return new UndoState(id, request, null, false, null, null);
    }

    /** Not to be saved. */
    UndoState opened(Sealing sealing) {
        return new UndoState(id, request.withEachFilter(sealing::open), scope, written, stop, summary);
    }

    UndoFence fence() {
        return new UndoFence(id, request.pace());
    }

    /** Whether no undo can finish this one or take it back. */
    public boolean isOvertaken() {
        return summary != null && Boolean.TRUE.equals(summary.overtaken());
    }

    List<String> overtakenNames() {
        return summary == null
                ? List.of()
                : Objects.requireNonNullElse(
                        summary.overtakenNames(), isOvertaken() ? request.namespaces() : List.of());
    }

    /** What to add to a command that finishes it or takes it back, with a space before each option. */
    public String exceptOptions() {
        return overtakenNames().stream().map(name -> " --except " + name).collect(Collectors.joining());
    }

    /** Whether it may have written to that collection. By name too, as it may have begun under a UUID from before the span. */
    boolean isOf(DocumentWrites writes) {
        Map<UUID, String> collections = collections();
        return writes.uuids().stream().anyMatch(collections::containsKey)
                || collections.containsValue(
                        writes.collection().db() + "." + writes.collection().visibleName());
    }

    /** The name of each collection, by the UUID of its keys. None before there is a scope. */
    Map<UUID, String> collections() {
        Map<UUID, String> names = new LinkedHashMap<>();
        if (scope != null) {
            names.put(scope.collection(), request.namespace());
            Streams.forEachPair(scope.others().stream(), request.others().stream(), names::put);
        }
        return names;
    }

    boolean isWriting() {
        return !written && stop == null;
    }

    UndoState with(Scope proposed) {
        return scope == null && stop == null ? new UndoState(id, request, proposed, false, null, null) : this;
    }

    UndoState allWritten() {
        return stop == null ? new UndoState(id, request, scopeWithoutIds(), true, null, summary) : this;
    }

    UndoState stopped(String reason, Refused.@Nullable Kind refusal) {
        // Past the scope it may have written, so it can no longer claim to have changed nothing.
        return stop == null && summary == null
                ? new UndoState(
                        id, request, scopeWithoutIds(), written, new Stop(reason, scope == null ? refusal : null), null)
                : this;
    }

    UndoState with(Summary proposed) {
        return summary == null ? new UndoState(id, request, scope, written, stop, proposed) : this;
    }

    /** The bounds of its parts are ids, and only a worker needs them. */
    private @Nullable Scope scopeWithoutIds() {
        if (scope == null) {
            return null;
        }
        List<Part> unbounded = scope.parts().stream().map(Part::withoutIds).toList();
        return new Scope(scope.collection(), scope.horizon(), scope.shards(), unbounded, scope.further());
    }
}
