package cutline.rebuild.seed;

import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.local.BuildSharing;
import cutline.local.StepProgress;
import cutline.mongo.Connector;
import cutline.mongo.Endpoint;
import cutline.mongo.Failovers;
import cutline.mongo.ReplicaSetConfig;
import cutline.past.StoredGroups;
import cutline.rebuild.BuiltSums;
import cutline.rebuild.EmptySeat;
import cutline.rebuild.MemberPlan;
import cutline.rebuild.RebuildRows;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Makes the data folder of one member of a healthy shard, as it was at one entry of the primary's oplog. The users' documents come
 * from the store, and their definitions and the server's own tables from the primary. Replication does the rest.
 *
 * @param connector has a login that may read every table of the primary
 */
record MemberSeed(MemberPlan plan, RebuildRows rows, Connector connector, EmptyMember member, Clock clock)
        implements Seed {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration LONGEST_LOG_LAG = Duration.ofMinutes(5);

    @Override
    public Group group() {
        return plan.shard();
    }

    @Override
    public void build(SeedFolder folder, Runnable onBuilt, StepProgress progress) {
        try (Connector toShard = connector.another();
                ObjectStore store = Stores.open(plan.store())) {
            Endpoint primary = new Endpoint(toShard.primary(plan.seeds()), () -> {});
            progress.update("copying the primary's own tables", 0, 0);
            PeerTables tables =
                    PeerTables.in(folder.tables()).orElseGet(() -> PeerTables.copy(primary, folder.tables(), clock));
            progress.update("waiting for the log", 0, 0);
            awaitLogs(new Archive(store), plan.groups(), tables.time(), clock);

            new StoredShard(plan.store(), store, plan.groups(), tables.time(), tables.catalog()::inPlaceOf)
                    .restoreInto(folder, member, alone(folder, onBuilt), () -> true, clock, progress, server -> {
                        SeedTables seed = new SeedTables(server);
                        tables.writeTo(seed, folder.tables());
                        seed.join(
                                ReplicaSetConfig.read(primary::run).document(),
                                tables.entry().getData(),
                                member.oplogBytes());
                    });
        }
    }

    /** The build reads every one of {@code groups} at {@code time}, and their logs advance apart. */
    static void awaitLogs(Archive archive, List<Group> groups, ClusterTime time, Clock clock) {
        Duration began = clock.uptime();
        StoredGroups stored = new StoredGroups(archive);
        for (Group group : groups) {
            while (FreshView.retrying(() -> stored.view(group.shard()).log().isBehind(time))) {
                if (clock.since(began).compareTo(LONGEST_LOG_LAG) > 0) {
                    throw new Refused("the log of " + group.name() + " is more than " + Units.span(LONGEST_LOG_LAG)
                            + " behind; see 'cutline status'");
                }
                clock.sleep(POLL);
            }
        }
        FreshView.retrying(() -> {
            EmptySeat.requireWholeIn(archive, stored.view(groups.getLast().shard()), time);
            EmptySeat.requireCopied(stored.view(Group.CONFIG_SHARD), time);
            return true;
        });
    }

    private BuildSharing alone(SeedFolder folder, Runnable onBuilt) {
        return new BuildSharing() {
            @Override
            public Optional<Path> lastingFolder() {
                return Optional.of(folder.files());
            }

            @Override
            public void finish(BuildRequest request, BuiltFiles built, Duration took) {
                Failovers.outlast(
                        () -> rows.built().fix(() -> BuiltSums.of(rows.operation(), group(), request, built)));
                onBuilt.run();
            }
        };
    }
}
