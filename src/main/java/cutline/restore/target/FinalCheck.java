package cutline.restore.target;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.restore.plan.Blueprint;
import cutline.restore.plan.Planned;
import cutline.restore.steps.PastTheBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonDocument;

/**
 * Shows that no client which passes the write block has changed a definition during the switch. The restore sets views,
 * scripts and expiry itself at that time, so a client's change is one that the blueprint does not call for.
 */
public final class FinalCheck {
    private final Assignment job;
    private final Hosts hosts;
    private final Blueprint blueprint;

    public FinalCheck(Assignment job) {
        this.job = job;
        this.hosts = job.hosts();
        this.blueprint = job.blueprint();
    }

    /** At {@code exactAt}, the options of every collection were known to be right, but for its expiry. */
    public void run(ClusterTime exactAt) {
        Catalog live = Catalog.read(hosts, blueprint.scope()::touches);
        changedOptions(live, exactAt)
                .or(() -> new Views(hosts, blueprint, job.operation())
                        .firstWrong(live)
                        .map(view -> "a change to the view " + view))
                .or(() -> changedScripts(live))
                .or(this::changedShardKey)
                .ifPresent(change -> {
                    throw new PastTheBlock(change);
                });
    }

    /** From the oplog, because a newer server may list the same options in another form. */
    private Optional<String> changedOptions(Catalog live, ClusterTime since) {
        Map<UUID, Planned> restored = new HashMap<>();
        blueprint
                .collections()
                .forEach(planned -> Optional.ofNullable(live.collections().get(planned.name()))
                        .ifPresent(uuid -> restored.put(uuid, planned)));
        List<List<BsonDocument>> entries = Parallel.map(
                Hosts.SIDE_BY_SIDE,
                hosts.dataGroups(),
                group -> OplogWrites.optionChanges(new OplogSince(hosts, group, since), restored.keySet()));
        for (BsonDocument entry : entries.stream().flatMap(List::stream).toList()) {
            Planned planned = restored.get(entry.getBinary("ui").asUuid());
            if (planned != null
                    && !Expiry.settles(
                            entry.getDocument("o"),
                            planned.source(),
                            job.request().keepTtlPaused())) {
                return Optional.of("a change to the options or indexes of "
                        + planned.name().visible() + " at " + OplogSince.timeOf(entry));
            }
        }
        return Optional.empty();
    }

    private Optional<String> changedScripts(Catalog live) {
        return live.collections().keySet().stream()
                .filter(name -> name.collection().equals(Blueprint.SCRIPTS)
                        && blueprint.scope().covers(name))
                .filter(name -> !new Scripts(hosts, blueprint, name).areAsWanted())
                .findFirst()
                .or(() -> blueprint.scripts().keySet().stream()
                        .filter(name -> !live.collections().containsKey(name))
                        .findFirst())
                .map(name -> "a write to " + name);
    }

    private Optional<String> changedShardKey() {
        return new ShardKeys(hosts)
                .firstChanged(blueprint.collections(), Planned::name)
                .map(planned -> "a change to the shard key of " + planned.name().visible());
    }
}
