package cutline.cli;

import cutline.archive.Archive;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.control.Operation;
import cutline.mongo.Cluster;
import cutline.rebuild.LostShard;
import cutline.rebuild.RebuildRequest;
import cutline.rebuild.Rebuilds;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rebuild",
        description = {
            "Bring back one shard that has lost all its disks, as of the end of its log. No other shard is changed.",
            "First start empty members at the old addresses, with their usual options, and initiate nothing."
                    + " Their agents need --cluster, and --supervised or --start-command.",
            "With --config, make the data folder of a lost config group from the store and the shards, which keep every write."
        },
        footer = {
            "%nExamples:",
            "  cutline rebuild --shard shard7 --free-only   # at once, with no new machine",
            "  cutline rebuild --shard shard7 --dry-run",
            "  cutline rebuild --shard shard7 --yes",
            "  cutline rebuild --config --from s3://backups/prod --dir seed --mongod mongod"
        })
final class RebuildCommand implements Callable<Integer> {
    @Option(names = "--shard", paramLabel = "NAME", description = "The shard that is lost for good.")
    @Nullable
    String shard;

    @Option(
            names = "--free-only",
            description = "Only free the other shards from the transactions and migrations that wait for it.")
    boolean freeOnly;

    @Option(names = "--dry-run", description = "Show the plan, and change nothing.")
    boolean dryRun;

    @Option(names = "--yes", description = "Do not ask.")
    boolean yes;

    @Option(names = "--no-wait", description = "Print the id and return.")
    boolean noWait;

    @Mixin
    ConfigRebuild config;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        if (config.isAsked()) {
            if (shard != null || freeOnly || noWait) {
                throw new WrongUsage("--config does not go with --shard, --free-only or --no-wait");
            }
            return config.run(cluster.uri(), dryRun, yes, output);
        }
        if (shard == null) {
            throw new WrongUsage("what is lost? Give --shard NAME or --config");
        }
        RebuildRequest request = new RebuildRequest(shard.strip(), freeOnly);
        try (Cluster connected = cluster.connect()) {
            RebuildPlan plan = plan(connected, request);
            if (dryRun) {
                output.result(plan.json(), plan.text());
                return ExitStatus.DONE;
            }
            connected.control().operations().requireIdle();
            if (yes) {
                output.note(plan.text());
            } else {
                Consent.require(output, plan.text());
            }

            Operation rebuild = Rebuilds.operation(request, User.on(connected), Instant.now());
            Orders.place(
                    connected.control(), rebuild, (freeOnly ? "to free the others from " : "of ") + request.shard());
            return noWait
                    ? Outcomes.running(output, rebuild.id(), null)
                    : Outcomes.await(output, connected, rebuild.id(), null);
        }
    }

    private RebuildPlan plan(Cluster connected, RebuildRequest request) {
        try (ObjectStore store =
                cluster.open(connected.control().requireSettings().store())) {
            Archive archive = new Archive(store);
            return FreshView.retrying(() -> {
                LostShard lost = Rebuilds.check(connected, archive, request);
                return new RebuildPlan(lost, freeOnly, Rebuilds.excludedOn(archive, lost), Instant.now());
            });
        }
    }
}
