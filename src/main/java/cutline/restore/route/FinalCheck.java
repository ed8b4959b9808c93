package cutline.restore.route;

import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.mongo.OplogSince;
import cutline.past.Name;
import cutline.restore.audit.OplogWrites;
import cutline.restore.fence.Hosts;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Planned;
import cutline.restore.protocol.PastTheBlock;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.Scripts;
import cutline.restore.schema.ShardKeys;
import cutline.restore.schema.TtlRules;
import cutline.restore.schema.Views;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.bson.BsonDocument;

/**
 * Shows that no client which passes the write block has changed a definition during the switch. The restore sets views,
 * scripts and expiry itself at that time, so a client's change is one that the desired state does not call for.
 */
public final class FinalCheck {
    private final RestoreContext job;
    private final Hosts hosts;
    private final DesiredState desired;
    private final Function<Name, Scripts> scripts;

    FinalCheck(RestoreContext job, Function<Name, Scripts> scripts) {
        this.scripts = scripts;
        this.job = job;
        this.hosts = job.hosts();
        this.desired = job.desired();
    }

    /** At {@code exactAt}, the options of every collection were known to be right, but for its expiry. */
    public void run(ClusterTime exactAt) {
        LiveCatalog live = LiveCatalog.read(hosts, desired.scope()::touches);
        changedOptions(live, exactAt)
                .or(() -> new Views(hosts, desired, job.operation())
                        .firstWrong(live)
                        .map(view -> "a change to the view " + view))
                .or(() -> changedScripts(live))
                .or(this::changedShardKey)
                .ifPresent(change -> {
                    throw new PastTheBlock(change);
                });
    }

    /** From the oplog, because a newer server may list the same options in another form. */
    private Optional<String> changedOptions(LiveCatalog live, ClusterTime since) {
        Map<UUID, Planned> restored = new HashMap<>();
        desired.collections()
                .forEach(planned -> Optional.ofNullable(live.collections().get(planned.name()))
                        .ifPresent(uuid -> restored.put(uuid, planned)));
        List<List<BsonDocument>> entries = Parallel.map(
                Hosts.GROUPS_AT_ONCE,
                hosts.dataGroups(),
                group -> OplogWrites.optionChanges(new OplogSince(hosts, group, since), restored.keySet()));
        for (BsonDocument entry : entries.stream().flatMap(List::stream).toList()) {
            Planned planned = restored.get(entry.getBinary("ui").asUuid());
            if (planned != null
                    && !TtlRules.settles(
                            entry.getDocument("o"),
                            planned.source(),
                            job.request().keepTtlPaused())) {
                return Optional.of("a change to the options or indexes of "
                        + planned.name().visible() + " at " + OplogSince.timeOf(entry));
            }
        }
        return Optional.empty();
    }

    private Optional<String> changedScripts(LiveCatalog live) {
        return live.collections().keySet().stream()
                .filter(name -> name.collection().equals(DesiredState.SCRIPTS)
                        && desired.scope().covers(name))
                .filter(name -> !scripts.apply(name).areAsWanted())
                .findFirst()
                .or(() -> desired.scripts().keySet().stream()
                        .filter(name -> !live.collections().containsKey(name))
                        .findFirst())
                .map(name -> "a write to " + name);
    }

    private Optional<String> changedShardKey() {
        return new ShardKeys(hosts)
                .firstChanged(desired.collections(), Planned::name)
                .map(planned -> "a change to the shard key of " + planned.name().visible());
    }
}
