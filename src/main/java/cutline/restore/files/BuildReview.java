package cutline.restore.files;

import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.CollectionRequest;
import cutline.fold.CatalogEntry;
import cutline.index.Writable;
import cutline.mongo.Endpoint;
import cutline.restore.fence.Hosts;
import cutline.restore.files.RoutePlan.Load;
import cutline.restore.route.RestoreContext;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.staging.StagingCopy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;

/** Decides which of a group's built files can be used, by comparing them with what its own server makes. */
final class BuildReview {
    private static final int SAMPLES_AT_ONCE = 4;

    private final RestoreContext job;
    private final Endpoint group;
    private final Map<String, Map<String, String>> distrusted;

    private BuildReview(RestoreContext job, Endpoint group, Map<String, Map<String, String>> distrusted) {
        this.job = job;
        this.group = group;
        this.distrusted = distrusted;
    }

    /** Finds the indexes for which the server makes other keys than we do. {@code requested} is by name in the build. */
    static BuildReview ofSamples(
            RestoreContext job, Endpoint group, List<StagingCopy> copies, Map<String, CollectionRequest> requested) {
        Map<String, Map<String, String>> distrusted = new ConcurrentHashMap<>();
        SampledKeys samples = new SampledKeys(job.desired().past(), group, copies.size());
        Parallel.forEach(
                SAMPLES_AT_ONCE,
                copies,
                copy -> distrusted.put(
                        nameInBuild(copy),
                        job.heldLease()
                                .waiting(() -> samples.distrusted(
                                        new FileChoice(copy.planned()),
                                        job.desired().partsFor(copy.planned(), job.shard()),
                                        Objects.requireNonNull(requested.get(nameInBuild(copy)))))));
        return new BuildReview(job, group, distrusted);
    }

    /** Leaves staging with only the indexes that {@code built} holds. Returns the collections that must be loaded after all. */
    List<Load> keepWritten(List<StagingCopy> copies, BuiltFiles built) {
        return Parallel.map(
                        Hosts.SIDE_BY_SIDE,
                        copies,
                        copy -> keepWrittenIndexes(
                                copy,
                                new BuiltIndexes(
                                        built.collection(nameInBuild(copy)),
                                        distrusted.getOrDefault(nameInBuild(copy), Map.of()))))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Drops the indexes that were not built as staging has them. The result is the collection, if that is not enough. */
    private Optional<Load> keepWrittenIndexes(StagingCopy copy, BuiltIndexes files) {
        files.reasons()
                .forEach((index, why) -> job.heldLease()
                        .post("cannot write the index " + index + " of "
                                + copy.planned().name() + ": " + why));
        List<BsonDocument> listed = listIndexes(copy);
        if (!listed.stream().allMatch(files::covers)) {
            job.heldLease().renew(); // A stale holder would drop what the server has built since.
            copy.indexes().dropOtherNames(listed.stream().filter(files::covers).toList());
            listed = listIndexes(copy);
        }
        Optional<String> whyNot = listed.stream()
                .filter(index -> !files.covers(index))
                .map(index -> "its index " + CatalogEntry.indexName(index) + " could not be written")
                .findAny()
                .or(files::whyNoRecords)
                .or(() -> LiveCatalog.options(group, copy.name(), copy.uuid()).flatMap(Writable::whyNotCollection));
        whyNot.ifPresent(why -> job.heldLease().post("loading " + copy.planned().name() + ", as " + why));
        return whyNot.map(why -> Load.afterRestarts(why, List.of(copy.planned())));
    }

    private List<BsonDocument> listIndexes(StagingCopy copy) {
        return group.all(copy.name().db(), Fields.of("listIndexes", copy.name().collection()));
    }

    static String nameInBuild(StagingCopy copy) {
        return new FileChoice(copy.planned()).nameInBuild();
    }
}
