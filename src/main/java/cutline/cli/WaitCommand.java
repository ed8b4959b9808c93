package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.Outcome;
import cutline.backup.BackupFinisher;
import cutline.backup.LogStillness;
import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.SystemClock;
import cutline.cli.output.Output;
import cutline.mongo.Cluster;
import cutline.store.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "wait",
        description = "Follow a backup, restore or undo to its end.",
        footer = {
            "%nExamples:",
            "  cutline wait 20270105-140307-3fa9c1",
            "  cutline wait 20270105-140307-3fa9c1 --from s3://backups/prod   # no cluster"
        })
final class WaitCommand implements Callable<Integer> {
    private static final Duration STORE_POLL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "ID", description = "As printed by backup, restore, undo, status or list.")
    String id;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        String wanted = id.strip();
        if (store.from().isPresent()) {
            try (ObjectStore opened = store.open()) {
                return Outcomes.ended(output, BackupFinisher.resultOf(awaitOutcome(new Archive(opened), wanted)));
            }
        }
        try (Cluster cluster = store.cluster().connect()) {
            return Outcomes.await(output, cluster, wanted, null);
        }
    }

    private static Outcome awaitOutcome(Archive archive, String backup) {
        Clock clock = new SystemClock();
        LogStillness stillness = new LogStillness(clock);
        while (true) {
            boolean begun = archive.ledger().read().undecided().contains(backup);
            Optional<Outcome> outcome = archive.outcome(backup);
            if (outcome.isPresent() || !begun) {
                return outcome.orElseThrow(
                        () -> new Failure("this store has no backup '" + backup + "'; 'cutline list' shows the ids"));
            }
            if (stillness.hasLasted(archive)) {
                throw new UnknownOutcome(backup, LogStillness.describe() + ", so the cluster or its agents are down");
            }
            clock.sleep(STORE_POLL);
        }
    }
}
