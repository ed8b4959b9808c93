package cutline.restore.files;

import cutline.bson.Fields;
import cutline.restore.plan.Planned;
import cutline.restore.route.RestoreContext;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.bson.BsonDocument;

/**
 * Where the databases with unsharded staging are. A {@code movePrimary} replaces that staging by copies that nothing has verified.
 *
 * @param versions by database. Each move gives a new one, also a move back
 */
public record DatabaseHomes(Map<String, Long> versions) {
    static DatabaseHomes now(RestoreContext job) {
        Set<String> staged = job.desired().collections().stream()
                .filter(collection -> !collection.isSharded())
                .map(collection -> collection.name().db())
                .collect(Collectors.toSet());
        return new DatabaseHomes(job.hosts().config("databases", new BsonDocument()).stream()
                .filter(database -> staged.contains(Fields.text(database, "_id")))
                .collect(Collectors.toMap(
                        database -> Fields.text(database, "_id"),
                        database -> database.getDocument("version")
                                .getNumber("lastMod")
                                .longValue())));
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
