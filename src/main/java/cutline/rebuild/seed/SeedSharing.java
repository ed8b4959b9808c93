package cutline.rebuild.seed;

import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.filebuild.BuildPlan;
import cutline.filebuild.BuildRequest;
import cutline.filebuild.peers.PeerDirectory;
import cutline.filebuild.peers.PeerSettings;
import cutline.local.BuildSharing;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.SeedReport;
import cutline.restore.files.member.BuildCompany;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The members of a rebuilt shard divide the build, as in a restore by files.
 *
 * @param onBuilt tells the others that this member needs nothing more from them
 */
record SeedSharing(RebuildRows rows, BuildCompany company, Runnable onBuilt, Clock clock) implements BuildSharing {
    private static final Duration POLL = Duration.ofMillis(200);

    /** It waits this long, and a quarter of its own time. A slower member builds the rest by itself. */
    private static final Duration LEAST_LINGER = Duration.ofSeconds(10);

    private static final int LINGERS_IN_A_BUILD = 4;

    @Override
    public BuildRequest divide(BuildRequest own, Supplier<BuildPlan> plan) {
        return own.following(rows.buildPlan().fix(plan))
                .dividedAmong(rows.state().hosts());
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
    public void lingerAfter(Duration took) {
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

    private boolean anyOtherIsBuilding() {
        return rows.recentReports().stream()
                .anyMatch(report -> report.stage() == SeedReport.Stage.BUILDING
                        && !report.host().equals(company.member().host()));
    }
}
