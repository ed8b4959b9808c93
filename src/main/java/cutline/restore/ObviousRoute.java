package cutline.restore;

import cutline.archive.Base;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.mongo.Shard;
import cutline.restore.fence.Hosts;
import cutline.restore.files.FilesReadiness;
import cutline.restore.files.ShardRoutes;
import cutline.restore.plan.Request;
import cutline.restore.preflight.Preflight;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The choice of {@code auto} where it takes no plan, which reads every shard's chains. A whole restore from another store
 * cannot be a rewind. If it is large, a load is several times slower than files, and needs more disk.
 *
 * @param reason as a forecast would give it
 */
public record ObviousRoute(Request request, String reason) {
    /** For each shard of the target. At the model's rates files then win on any machine. */
    private static final long LEAST_BYTES = 1L << 30;

    /** Empty if only a plan can tell, or anything stands in the way of files on some shard. */
    public static Optional<ObviousRoute> of(Request asked, Restores restores, Hosts hosts) {
        if (asked.from() == null || !asked.scope().whole()) {
            return Optional.empty();
        }
        long bytes = bytesAt(restores.source(asked.from()).contents(), asked.time());
        if (bytes < LEAST_BYTES) {
            return Optional.empty();
        }
        List<Row<AgentInfo>> heartbeats = restores.cluster().control().agents().list();
        LiveAgents agents = LiveAgents.among(heartbeats);
        List<String> shards = hosts.isSharded()
                ? hosts.shards().stream().map(Shard::name).toList()
                : agents.all().stream()
                        .map(agent -> agent.group().shard())
                        .distinct()
                        .toList();
        if (shards.isEmpty() || bytes / shards.size() < LEAST_BYTES) {
            return Optional.empty();
        }
        Request files = asked.by(Request.Method.FILES);
        try {
            restores.requireSupport(files);
            FilesReadiness.requireKnownVersion(hosts.leading());
            Preflight.checkRestartsAsClient(hosts, files);
            ShardRoutes routes = ShardRoutes.byDefault(heartbeats, shards);
            String reason = "a load of " + Units.bytes(bytes) + " would take several times as long" + routes.describe()
                    + "; and a rewind is not possible with --from";
            return Optional.of(new ObviousRoute(files, reason))
                    .filter(_ -> routes.loaded().isEmpty());
        } catch (Refused _) {
            return Optional.empty(); // The plan meets the same, and takes another route.
        }
    }

    /** Of the last backup that was done by then. */
    static long bytesAt(LedgerState ledger, ClusterTime time) {
        return ledger.backups().stream()
                .filter(backup -> backup.time() != null && !backup.time().isAfter(time))
                .max(Comparator.comparing((Outcome backup) -> Objects.requireNonNull(backup.time())))
                .map(backup -> backup.bases().stream().mapToLong(Base::rawBytes).sum())
                .orElse(0L);
    }
}
