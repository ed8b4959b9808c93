package cutline.restore.files;

import cutline.restore.plan.Planned;
import cutline.restore.route.RestoreContext;
import cutline.restore.staging.HomeMoves;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Where the databases with unsharded staging are. A {@code movePrimary} replaces that staging by copies that nothing has verified.
 *
 * @param versions by database. Each move gives a new one, also a move back
 */
public record DatabaseHomes(Map<String, Long> versions) {
    static DatabaseHomes now(RestoreContext job) {
        return new DatabaseHomes(moves(job).versions());
    }

    static HomeMoves moves(RestoreContext job) {
        return HomeMoves.of(
                job,
                job.desired().collections().stream()
                        .filter(collection -> !collection.isSharded())
                        .toList());
    }

    /** Picks the collections that have been moved since the builds were requested. */
    static Predicate<Planned> movedSinceStart(RestoreContext job) {
        return FilesRows.homes(job.context().control(), job.operation(), 0)
                .value()
                .map(first -> now(job).movedSince(first))
                .orElse(_ -> false);
    }

    Predicate<Planned> movedSince(DatabaseHomes earlier) {
        return collection -> !collection.isSharded()
                && versions.getOrDefault(collection.name().db(), 0L)
                        > earlier.versions.getOrDefault(collection.name().db(), Long.MAX_VALUE);
    }
}
