package cutline.rebuild.seed;

import com.mongodb.MongoException;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.Refused;
import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.BuiltFiles;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerSettings;
import cutline.local.BuildSharing;
import cutline.mongo.Failovers;
import cutline.rebuild.BuiltSums;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.SeedReport;
import cutline.restore.files.member.BuildCompany;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The members of a rebuilt shard divide the build, as in a restore by files.
 *
 * @param onBuilt tells the others that this member needs nothing more from them
 */
record SeedSharing(
        RebuildRows rows, Group group, SeedFolder folder, BuildCompany company, Runnable onBuilt, Clock clock)
        implements BuildSharing {
    private static final Duration POLL = Duration.ofMillis(200);

    /** It waits this long, and a quarter of its own time. A slower member builds the rest by itself. */
    private static final Duration LEAST_LINGER = Duration.ofSeconds(10);

    private static final int LINGERS_IN_A_BUILD = 4;

    @Override
    public BuildRequest divide(BuildRequest own, Supplier<BuildPlan> plan) {
        return rows.buildRequest().fix(() -> {
            List<String> hosts = rows.state().hosts();
            return own.following(plan.get())
                    .inGroupThatCanReplaceMember(rows.recentReports().size() >= BuildRequest.MEMBERS_TO_REPLACE_ONE)
                    .dividedAmong(hosts);
        });
    }

    @Override
    public Optional<Path> lastingFolder() {
        return Optional.of(folder.files());
    }

    @Override
    public Optional<PeerSettings> settingsFor(BuildRequest request) {
        return company.settingsFor(request);
    }

    @Override
    public PeerDirectory directory() {
        return rows.peerDirectory();
    }

    @Override
    public void finish(BuildRequest request, BuiltFiles built, Duration took) {
        BuiltSums first =
                Failovers.outlast(() -> rows.built().fix(() -> BuiltSums.of(rows.operation(), group, request, built)));
        if (!first.digest().equals(built.digest())) {
            throw new Refused("its files differ from those that another member built");
        }
        onBuilt.run();
        Duration until = clock.uptime().plus(LEAST_LINGER).plus(took.dividedBy(LINGERS_IN_A_BUILD));
        try {
            while (clock.uptime().compareTo(until) < 0 && anyOtherIsBuilding()) {
                clock.sleep(POLL);
            }
        } catch (MongoException _) {
            // They can do without it.
        }
    }

    boolean readsAllBack() {
        return Failovers.outlast(rows.buildRequest()::value)
                .map(BuildRequest::canReplaceMember)
                .filter(can -> can)
                .isEmpty();
    }

    private boolean anyOtherIsBuilding() {
        return rows.recentReports().stream()
                .anyMatch(report -> report.stage() == SeedReport.Stage.BUILDING
                        && !report.host().equals(company.member().host()));
    }
}
