package cutline.restore.deferred;

import cutline.base.ClusterTime;
import cutline.fold.CatalogEntry;
import cutline.past.Name;
import cutline.restore.schema.IndexKind;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Indexes that one restored collection lacks for a time.
 *
 * @param name the collection's when an agent last looked
 * @param endedAt null until every shard has them, the collection has gone, or the operator has given them up
 * @param tries how often an agent has set out to begin their builds
 * @param error the server's code, if the last try failed. Its message may quote a document
 */
public record Deferral(
        String operation,
        UUID collection,
        Name name,
        List<BsonDocument> indexes,
        ClusterTime since,
        @Nullable ClusterTime endedAt,
        int tries,
        @Nullable Integer error,
        boolean givenUp) {
    public Deferral(String operation, UUID collection, Name name, List<BsonDocument> indexes, ClusterTime since) {
        this(operation, collection, name, indexes, since, null, 0, null, false);
    }

    /** A phrase for each index, with what clients meet without it. */
    public static List<String> describe(Name collection, List<BsonDocument> indexes) {
        return indexes.stream()
                .map(spec -> CatalogEntry.indexName(spec) + " of " + collection.visible()
                        + switch (IndexKind.of(spec)) {
                            case TEXT -> " ($text fails without it)";
                            case GEO -> " ($near, $nearSphere, $geoNear and hints fail without it)";
                            default -> " (queries scan, and hints fail, without it)";
                        })
                .toList();
    }

    public List<String> describe() {
        return describe(name, indexes);
    }

    public List<String> indexNames() {
        return indexes.stream().map(CatalogEntry::indexName).toList();
    }

    String id() {
        return operation + "/" + collection;
    }

    boolean covers(ClusterTime time) {
        return since.isBefore(time) && (endedAt == null || !endedAt.isBefore(time));
    }

    Deferral triedAgain() {
        return new Deferral(operation, collection, name, indexes, since, endedAt, tries + 1, null, givenUp);
    }

    Deferral named(Name other) {
        return new Deferral(operation, collection, other, indexes, since, endedAt, tries, error, givenUp);
    }

    Deferral failed(int code) {
        return new Deferral(operation, collection, name, indexes, since, endedAt, tries, code, givenUp);
    }

    Deferral giveUp() {
        return new Deferral(operation, collection, name, indexes, since, endedAt, tries, error, true);
    }

    Deferral ended(ClusterTime at) {
        return new Deferral(operation, collection, name, indexes, since, at, tries, error, givenUp);
    }
}
