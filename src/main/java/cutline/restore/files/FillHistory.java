package cutline.restore.files;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LedgerState;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Units;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.control.DirtySpans;
import cutline.control.LateMember;
import cutline.job.HeldLease;
import cutline.job.PollBackoff;
import cutline.past.CollectionAt;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.plan.Request;
import cutline.restore.protocol.State;
import cutline.restore.protocol.TargetArchive;
import cutline.run.RunReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * Keeps the target's own history whole across a restore by files, whose documents are in no oplog. The arm lists a {@link
 * Fill} for each collection, the log keeps those, and each group's compaction later writes the {@link AwaitedBase}. Every
 * step may be repeated. Groups are given by their ids.
 */
public record FillHistory(TargetArchive history, State state) {
    private static final Duration LOG_TIMEOUT = Duration.ofMinutes(2);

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
        Preconditions.checkArgument(!source.keepsInsertionOrder(), "a fill has no order for %s", source.namespace());
        List<Group> groups = desired.past().groups();
        List<String> owners = desired.partsFor(collection, shard).stream()
                .map(CollectionAt.Part::shard)
                .toList();
        CollectionAt.Sharding sharding = source.sharding();
        return new Fill(
                erased.isEmpty()
                        ? null
                        : erased.stream()
                                .map(id -> Fill.digest(SortKey.ofId(RawDocument.of(id))))
                                .toList(),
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
     * Once every group is armed, and before writes are blocked. It fails unless each log has its fills, and keeps their
     * source from expiring, for late members too. A restore from another store waits for nothing, as {@link #beforeSwitch} covers it.
     */
    public void keep(Set<String> filledGroups, ClusterTime armedBy, HeldLease heldLease) {
        if (state.request().from() != null || filledGroups.isEmpty()) {
            return;
        }
        Archive own = history.archive().orElseThrow();
        history.control().operations().publishCut(state.operation(), armedBy);
        LedgerState ledger = heldLease.waiting(own::contents);
        List<Group> groups = ledger.groups().stream()
                .filter(group -> filledGroups.contains(group.id()))
                .toList();
        awaitLogs(own, groups, armedBy, heldLease);
        heldLease.waiting(() -> {
            RunReader reader = new RunReader(own.store());
            own.store().each(groups, group -> requireLogged(own.group(group, ledger), armedBy, reader));
            List<String> pins = groups.stream()
                    .map(group -> awaited(
                                    AwaitedBase.Kind.SOURCE,
                                    group.id(),
                                    state.request().time())
                            .name())
                    .toList();
            Stream<String> forLateMembers = history.control().lateMembers().stream()
                    .filter(late ->
                            late.operation().equals(state.operation()) && late.step() == LateMember.Step.BUILDING)
                    .map(LateMember::pin);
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

    private void awaitLogs(Archive own, List<Group> groups, ClusterTime time, HeldLease heldLease) {
        Duration start = history.clock().uptime();
        PollBackoff backoff = new PollBackoff(heldLease, history.clock());
        List<Group> behind = behind(own, groups, time, heldLease);
        while (!behind.isEmpty()) {
            String names = Units.some(Lists.transform(behind, Group::name));
            if (history.clock().since(start).compareTo(LOG_TIMEOUT) > 0) {
                throw new Failure("the log of " + names + " has not reached the present in " + LOG_TIMEOUT.toSeconds()
                        + " s; see 'cutline status', or pass --method load --no-undo");
            }
            backoff.pause("waiting for the log of " + names);
            behind = behind(own, behind, time, heldLease);
        }
    }

    private static List<Group> behind(Archive own, List<Group> groups, ClusterTime time, HeldLease heldLease) {
        Predicate<Group> isBehind = group -> own.log(group.id()).tail().state().isBehind(time);
        return heldLease
                .waiting(() ->
                        own.store().each(groups, group -> Optional.of(group).filter(isBehind)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** A group whose log has no image to build on needs no fill: its next image is copied from the members. */
    private Group requireLogged(GroupView group, ClusterTime armedBy, RunReader reader) {
        if (group.coverage().baseFor(armedBy).isPresent()
                && Fill.Logged.in(group, state.operation(), state.request().time(), reader)
                        .isEmpty()) {
            throw new Failure("the log of " + group.group().name() + " does not say where the restored documents came"
                    + " from, so later backups would lack them; upgrade its agents, or pass --method load");
        }
        return group.group();
    }
}
