package cutline.cli;

import com.google.common.collect.Lists;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.restore.Restores;
import cutline.restore.protocol.SentSwaps;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-dirty",
        description = {
            "Keep the mixed state that a failed restore left, lift its write block, and let backups go on.",
            "It also ends the alarm about restored documents that differ from the backup's.",
            "To repair the data instead, run the restore again."
        },
        footer = {"%nExample:", "  cutline accept-dirty"})
final class AcceptDirtyCommand implements Runnable {
    private static final String CONSEQUENCES = """
            Accepting it repairs no data: some may be restored and some not. Writes and backups go on from that state.
            The times since the restore began stay unrestorable, and earlier ones can still be restored.
            Collections that it left half done may lack their views and TTL times, and forbid migrations.""";

    @Option(
            names = {"--yes", "-y"},
            description = "Go ahead without asking.")
    boolean yes;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (Cluster connected = cluster.connect();
                OpenStores stores = new OpenStores(cluster)) {
            Restores restores = new Restores(connected, stores, new SystemClock());
            Optional<String> left = Failovers.outlast(() -> {
                restores.requireIdle();
                return restores.mixture();
            });
            if (left.isEmpty()) {
                acceptBuilds(connected);
                return;
            }
            String mixture = left.get();
            List<String> underWay = SentSwaps.unanswered(connected.control());
            String plan = "Now: " + mixture + ".\n" + CONSEQUENCES
                    + (underWay.isEmpty()
                            ? ""
                            : "\nThe restore's commands to drop or replace " + String.join(", ", underWay)
                                    + " may still arrive, so they are carried out first.");
            confirm(plan);
            restores.acceptDirty(User.on(restores.cluster()));
            output.result(Json.object("accepted", mixture), "Accepted. Take a backup with 'cutline backup'.");
        }
    }

    private void acceptBuilds(Cluster connected) {
        BuildChecks checks = new BuildChecks(connected.control());
        List<BuildCheck> doubted = checks.needingOperator();
        if (doubted.isEmpty()) {
            throw new Refused("no restore has left this cluster in a mixed state");
        }
        String what = "restored documents that are not known to be the backup's: "
                + String.join("; ", Lists.transform(doubted, BuildCheck::describe));
        confirm("Now: " + what + ".\nAccepting them repairs no data. It only ends the alarm.");
        doubted.forEach(checks::accept);
        output.result(Json.object("accepted", what), "Accepted.");
    }

    private void confirm(String plan) {
        if (yes) {
            output.note(plan);
        } else {
            Consent.require(output, plan);
        }
    }
}
