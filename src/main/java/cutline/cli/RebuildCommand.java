package cutline.cli;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import cutline.archive.Archive;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.mongo.Cluster;
import cutline.rebuild.EmptySeat;
import cutline.rebuild.LostShard;
import cutline.rebuild.RebuildRequest;
import cutline.rebuild.Rebuilds;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bson.BsonDocument;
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
            "With --member, fill one empty member of a healthy shard from the store. First remove it from its replica set.",
            "With --config, make the data folder of a lost config group from the store and the shards, which keep every write."
        },
        footer = {
            "%nExamples:",
            "  cutline rebuild --shard shard7 --free-only   # at once, with no new machine",
            "  cutline rebuild --shard shard7 --dry-run",
            "  cutline rebuild --shard shard7 --yes",
            "  cutline rebuild --member shard7c:27018 --yes",
            "  cutline rebuild --config --from s3://backups/prod --dir seed --mongod mongod"
        })
final class RebuildCommand implements Callable<Integer> {
    @Option(
            names = "--shard",
            paramLabel = "NAME",
            description = "The shard that is lost for good. With --member, that member's shard, if it is not known.")
    @Nullable
    String shard;

    @Option(names = "--member", paramLabel = "HOST:PORT", description = "The one member that has lost its disk.")
    @Nullable
    String member;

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
            if (shard != null || member != null || freeOnly || noWait) {
                throw new WrongUsage("--config does not go with --shard, --member, --free-only or --no-wait");
            }
            return config.run(cluster.uri(), dryRun, yes, output);
        }
        if (shard == null && member == null) {
            throw new WrongUsage("what is lost? Give --shard NAME, --member HOST:PORT or --config");
        }
        if (member != null && freeOnly) {
            throw new WrongUsage("--free-only does not go with --member, whose shard is healthy");
        }
        try (Cluster connected = cluster.connect()) {
            RebuildRequest request = request(connected.control());
            Plan plan = plan(connected, request);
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
                    connected.control(),
                    rebuild,
                    (freeOnly ? "to free the others from " : "of ")
                            + Objects.requireNonNullElse(request.member(), request.shard()));
            return noWait
                    ? Outcomes.running(output, rebuild.id(), null)
                    : Outcomes.await(output, connected, rebuild.id(), null);
        }
    }

    private RebuildRequest request(Control control) {
        String host = member == null ? null : address(member);
        return new RebuildRequest(
                shard != null ? shard.strip() : EmptySeat.shardOf(control, Objects.requireNonNull(host)),
                freeOnly,
                host);
    }

    private Plan plan(Cluster connected, RebuildRequest request) {
        try (ObjectStore store =
                cluster.open(connected.control().requireSettings().store())) {
            Archive archive = new Archive(store);
            return FreshView.retrying(() -> {
                if (request.member() != null) {
                    Rebuilds.requireLeader(connected.control());
                    EmptySeat.survey(connected, archive, request.shard(), request.member());
                    return forMember(request.shard(), request.member());
                }
                LostShard lost = Rebuilds.check(connected, archive, request);
                RebuildPlan whole = new RebuildPlan(lost, freeOnly, Rebuilds.excludedOn(archive, lost), Instant.now());
                return new Plan(whole.json(), whole.text());
            });
        }
    }

    /** As a replica set's configuration would have it. */
    private static String address(String typed) {
        try {
            HostAndPort parsed = HostAndPort.fromString(typed.strip());
            if (parsed.hasPort() && !parsed.getHost().isEmpty()) {
                return Ascii.toLowerCase(parsed.toString());
            }
        } catch (IllegalArgumentException _) {
            // The same advice serves.
        }
        throw new WrongUsage(
                "--member takes HOST:PORT, as in the replica set's configuration, and not '" + typed + "'");
    }

    private static Plan forMember(String shard, String host) {
        return new Plan(
                Json.object("shard", shard, "member", host),
                host + " is filled from the store, and is then added to " + shard
                        + ". It gets its vote once it has caught up.");
    }

    private record Plan(BsonDocument json, String text) {}
}
