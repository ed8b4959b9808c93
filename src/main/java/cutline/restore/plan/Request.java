package cutline.restore.plan;

import com.google.common.base.Ascii;
import com.google.common.base.Preconditions;
import cutline.archive.ArchiveView;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.store.StoreAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What the operator asked for. It is saved with the operation.
 *
 * @param from another cluster's store, which is only read; null for the target's own
 * @param ids for {@link Method#DOCUMENTS}, each as {@code {_id: value}}
 * @param users whether users and roles are restored too
 * @param keepTtlPaused whether documents still do not expire after the restore; always so for a copy under a new name
 * @param undoable whether to go ahead only once the state that is replaced can itself be restored
 * @param routers the addresses that the command was given, which the agents try first
 * @param waitFor in a restore by files; null leaves it to each group
 * @param deferIndexes the names of those to build once the cluster is open, empty for the costly ones, or null for none
 * @param auto null if the operator named the method
 */
public record Request(
        ClusterTime time,
        @Nullable StoreAddress from,
        Scope scope,
        Method method,
        List<BsonDocument> ids,
        boolean users,
        boolean keepTtlPaused,
        boolean undoable,
        List<String> routers,
        @Nullable WaitFor waitFor,
        @Nullable List<String> deferIndexes,
        @Nullable Auto auto) {
    /** @param loadedShards those that a restore by files loads, as its plan has said */
    public record Auto(List<String> loadedShards) {}

    /** The members whose files a group waits for, as long as they make progress. */
    public enum WaitFor {
        ALL,
        MAJORITY
    }

    public enum Method {
        LOAD,
        REWIND,
        DOCUMENTS,
        FILES
    }

    public Request {
        Preconditions.checkArgument(
                ids.isEmpty() || method == Method.DOCUMENTS, "%s would restore more than the ids", method);
        keepTtlPaused |= scope.as() != null;
    }

    public Request(
            ClusterTime time,
            @Nullable StoreAddress from,
            Scope scope,
            Method method,
            List<BsonDocument> ids,
            boolean users,
            boolean keepTtlPaused,
            boolean undoable,
            List<String> routers) {
        this(time, from, scope, method, ids, users, keepTtlPaused, undoable, routers, null, null, null);
    }

    /** A plain load, for working out what one would do. */
    public static Request toLoad(ClusterTime time, @Nullable StoreAddress from, Scope scope, List<String> routers) {
        return new Request(time, from, scope, Method.LOAD, List.of(), false, false, false, routers);
    }

    /** For the events. It quotes no id. */
    public String describe() {
        return "of " + describeScope()
                + (scope.except().isEmpty() ? "" : " except " + String.join(", ", scope.except()))
                + (users ? ", with users and roles," : "") + " to " + time.describe()
                + (from == null ? "" : " from " + from) + ", by " + Ascii.toLowerCase(method.name());
    }

    /** {@code view} without the withdrawals of what this does not read. The fold itself refuses a document that is in doubt. */
    public ArchiveView narrow(ArchiveView view) {
        return method == Method.DOCUMENTS ? view.aboutDocumentsOf(scope.only()) : scope.narrow(view);
    }

    public String describeScope() {
        return (ids.isEmpty() ? "" : Units.count(ids.size(), "document") + " of ")
                + (scope.as() == null
                        ? scope.toString()
                        : Objects.toString(scope.choice(), scope.only().getFirst()) + " as " + scope.as());
    }

    public Request withoutIds() {
        return withIds(List.of());
    }

    /** They are sealed in the control rows. */
    public Request withEachId(UnaryOperator<BsonDocument> change) {
        return withIds(ids.stream().map(change).toList());
    }

    private Request withIds(List<BsonDocument> others) {
        return new Request(
                time,
                from,
                scope,
                method,
                others,
                users,
                keepTtlPaused,
                undoable,
                routers,
                waitFor,
                deferIndexes,
                auto);
    }

    /** It changes nothing where the operator named the method. */
    public Request loading(List<String> shards) {
        return new Request(
                time,
                from,
                scope,
                method,
                ids,
                users,
                keepTtlPaused,
                undoable,
                routers,
                waitFor,
                deferIndexes,
                auto == null ? null : new Auto(shards));
    }

    public Request by(Method other) {
        return new Request(
                time, from, scope, other, ids, users, keepTtlPaused, undoable, routers, waitFor, deferIndexes, auto);
    }
}
