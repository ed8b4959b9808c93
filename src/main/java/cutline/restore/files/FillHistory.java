package cutline.restore.files;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.DirtySpans;
import cutline.job.HeldLease;
import cutline.past.CollectionAt;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TargetArchive;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Keeps the target's own history whole across a restore by files, whose documents are in no oplog. The arm lists a {@link
 * Fill} for each collection, the log keeps those, and each group's compaction later writes the {@link AwaitedBase}. Every
 * step may be repeated. Groups are given by their ids.
 */
public record FillHistory(TargetArchive history, State state) {

    /** What the arm of the target's {@code shard} says of one collection that it got by files, without the {@code erased} ids. */
    public static Fill fill(
            String operation,
            Request request,
            DesiredState desired,
            Planned collection,
            String shard,
            UUID staging,
            List<BsonDocument> erased) {
        CollectionAt source = collection.source();

        List<Group> groups = desired.past().groups();
        List<String> owners = desired.partsFor(collection, shard).stream()
                .map(CollectionAt.Part::shard)
                .toList();
        CollectionAt.Sharding sharding = source.sharding();
        return new Fill(
                // With any list, a release that would lose the order refuses the time.
                erased.isEmpty() && !source.isCapped() ? null : Fill.digests(erased),
                Fill.ADVICE,
                operation,
                staging,
                request.from(),
                request.time(),
                source.uuid(),
                groups.stream().filter(group -> owners.contains(group.shard())).toList(),
                sharding == null || source.parts().size() == 1
                        ? null
                        : new Fill.Sharding(groups.getFirst(), sharding.config()),
                source.heldSince());
    }

    /**
     * Once every group has its {@link LoggedFills}, and before writes are blocked. It keeps their source from expiring, for
     * late members too. A restore from another store keeps nothing, as {@link #beforeSwitch} covers it.
     */
    public void keep(Set<String> filledGroups, HeldLease heldLease) {
        if (state.request().from() != null || filledGroups.isEmpty()) {
            return;
        }
        Archive own = history.archive().orElseThrow();
        heldLease.waiting(() -> {
            List<String> pins = own.ledger().read().groups().stream()
                    .filter(group -> filledGroups.contains(group.id()))
                    .map(group -> awaited(
                                    AwaitedBase.Kind.SOURCE,
                                    group.id(),
                                    state.request().time())
                            .name())
                    .toList();
            Stream<String> forLateMembers = history.pinsOfLateMembers(state.operation()).stream();
            own.ledger()
                    .pin(
                            Stream.concat(pins.stream(), forLateMembers).toList(),
                            state.request().time());
            return pins;
        });
    }

    /**
     * After a restore from another store, later times are not offered until this one has the documents. The note is made
     * in the cluster, so it holds even if the store is away, full or another's just now.
     */
    public void beforeSwitch(Set<String> filledGroups, ClusterTime blockedAt) {
        if (state.request().from() != null) {
            new DirtySpans(history.control())
                    .mark(
                            filledGroups.stream()
                                    .map(group -> awaited(AwaitedBase.Kind.IMPORT, group, blockedAt)
                                            .name())
                                    .toList(),
                            blockedAt);
        }
    }

    private AwaitedBase awaited(AwaitedBase.Kind kind, String group, ClusterTime time) {
        return new AwaitedBase(state.operation(), kind, group, time);
    }
}
