package cutline.agent;

import com.google.common.collect.Sets;
import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.backup.MajorityWatch;
import cutline.backup.MajorityWatch.Watched;
import cutline.control.ControlSnapshot;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.job.AgentContext;
import cutline.mongo.Cluster;
import cutline.mongo.MemberStatus;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Probes groups on behalf of a running backup. The leading group's agents watch the shards. Every agent watches the
 * leading group, whose own agents may be lost with it.
 */
final class MajorityProbe {
    private static final Duration PROBE = Duration.ofSeconds(2);

    private final AgentContext context;
    private final ControlReader reader;
    private final StateFolder state;
    private final StoreWaits storeWaits;
    private final Map<String, MajorityWatch> watches = new HashMap<>();

    MajorityProbe(AgentContext context, ControlReader reader, StateFolder state) {
        this.context = context;
        this.reader = reader;
        this.state = state;
        this.storeWaits = new StoreWaits(context.clock());
    }

    void look() {
        ControlSnapshot controlSnapshot = reader.controlSnapshot();
        Optional<StoreAddress> store = controlSnapshot.store().or(() -> state.store(context.group()));
        Set<String> backups = new HashSet<>();
        if (controlSnapshot.operation() != null && controlSnapshot.operation().kind() == Operation.Kind.BACKUP) {
            backups.add(controlSnapshot.operation().id());
        }
        if (store.isPresent() && !reader.isInContact()) {
            backups.addAll(context.archive(store.get()).contents().undecided());
        }
        for (String ended : Sets.difference(watches.keySet(), backups).immutableCopy()) {
            Objects.requireNonNull(watches.remove(ended)).close();
            storeWaits.clear();
        }
        if (store.isEmpty() || backups.isEmpty()) {
            return;
        }
        Archive archive = context.archive(store.get());
        List<Watched> groups = watched();
        for (String backup : backups) {
            watches.computeIfAbsent(backup, id -> new MajorityWatch(id, context.control(), archive, context.clock()))
                    .look(groups);
        }
    }

    private List<Watched> watched() {
        Cluster cluster = context.cluster();
        String leading =
                cluster.isSharded() ? "the config group" : context.group().name();
        List<Watched> groups = new ArrayList<>();
        groups.add(new Watched(leading, Optional.empty(), () -> trouble(leading, cluster.config(), Group::leads)));
        if (context.group().leads() && reader.isInContact()) {
            for (Shard shard : cluster.shards()) {
                Predicate<Group> isShard = group -> group.shard().equals(shard.name());
                groups.add(new Watched(
                        shard.setName(),
                        Optional.of(shard.name()),
                        () -> trouble(shard.setName(), cluster.primaryOf(shard), isShard)));
            }
        }
        return groups;
    }

    private Optional<String> trouble(String name, Server primary, Predicate<Group> group) {
        return missingPrimary(primary)
                .or(() -> storeWaits.unexcused(
                        name, agentsOf(group), reader.controlSnapshot().store()));
    }

    /** No agent can work while the store is down, which is no fault of the group. The trial write then throws. */
    private LiveAgents agentsOf(Predicate<Group> group) {
        LiveAgents agents = LiveAgents.of(context.control()).in(group);
        if (agents.whyNoneWorks().isPresent()) {
            reader.controlSnapshot().store().map(context::archive).ifPresent(Readiness::write);
        }
        return agents;
    }

    /** An arbiter's vote keeps a primary that can commit nothing. */
    private static Optional<String> missingPrimary(Server group) {
        try {
            MemberStatus status = MemberStatus.of(group, PROBE);
            if (!status.isPrimary()) {
                return Optional.of("has no primary");
            }
            return status.majorityApplied() == null
                    ? Optional.of("has no primary that reaches a majority of members with data")
                    : Optional.empty();
        } catch (MongoException e) {
            return Optional.of("has no primary that answers");
        }
    }
}
