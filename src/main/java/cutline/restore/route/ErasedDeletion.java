package cutline.restore.route;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.mongo.Endpoint;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.ErasedAgain;
import cutline.restore.protocol.ErasureStep;
import cutline.restore.protocol.TargetArchive;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The real {@link ErasureStep}. Its deletes are fenced, so a late one cannot take a new document that has the same id. */
public final class ErasedDeletion implements ErasureStep {
    private static final int IDS_IN_A_QUERY = 256;

    private final RestoreContext job;
    private @Nullable List<ErasedAgain> planned;

    public ErasedDeletion(RestoreContext job) {
        this.job = job;
    }

    @Override
    public boolean isNeeded(Supplier<TargetArchive> own) {
        return !planned(own).isEmpty();
    }

    @Override
    public String run(Supplier<TargetArchive> own, ClusterTime blockedAt) {
        Map<Name, UUID> live = job.target().collections(job.request().scope()::touches);
        for (ErasedAgain each : planned(own)) {
            Name name = each.collection().name();
            Parallel.forEach(Hosts.SIDE_BY_SIDE, job.hosts().dataGroups(), group -> delete(group, name, each.ids()));
        }
        for (ErasedAgain each : planned(own)) {
            Name name = each.collection().name();
            // The target's own log now has them too, from the switch until this moment.
            own.get()
                    .archive()
                    .ifPresent(archive -> archive.erasures()
                            .add(new Erasure(
                                    List.of(name.toString()),
                                    Optional.ofNullable(live.get(name)).stream().toList(),
                                    each.ids(),
                                    blockedAt,
                                    job.target().now(),
                                    job.context().clock().now())));
        }
        return "After the exact restore, what 'cutline forget' had recorded as erased was deleted again: "
                + Units.some(Lists.transform(planned(own), ErasedAgain::describe)) + ".";
    }

    /** Under a collation the server also finds other spellings of an id, so it is asked first. */
    private void delete(Endpoint group, Name name, List<BsonDocument> ids) {
        ErasedDocuments erased = ErasedDocuments.of(ids);
        for (List<BsonDocument> some : Lists.partition(ids, IDS_IN_A_QUERY)) {
            BsonDocument among =
                    Ids.among(Lists.transform(some, id -> RawDocument.of(id).copy()));
            BsonDocument find = Fields.of(
                    "find", name.collection(), "filter", Fields.of("_id", among), "projection", Fields.of("_id", 1));
            job.hosts()
                    .fence()
                    .write(
                            group,
                            group.all(name.db(), find).stream()
                                    .filter(held -> erased.contains(RawDocument.of(held)))
                                    .map(held -> FencedEdit.delete(name, held))
                                    .toList());
        }
    }

    /** The erased documents in all that the restore covers. */
    public List<ErasedAgain> planned(Supplier<TargetArchive> own) {
        if (planned == null) {
            ClusterTime time = job.request().time();
            Optional<Archive> ofTarget =
                    job.request().from() == null ? Optional.empty() : own.get().archive();
            planned = job.heldLease()
                    .waiting(() -> ErasedAgain.in(
                            job.desired(),
                            new Archive(job.source().store()).erasures().from(time),
                            ofTarget.map(archive -> archive.erasures().from(time))
                                    .orElse(List.of())));
        }
        return planned;
    }
}
