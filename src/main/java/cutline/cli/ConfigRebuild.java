package cutline.cli;

import com.mongodb.ConnectionString;
import cutline.archive.Archive;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Columns;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.local.MongodProgram;
import cutline.local.ScratchFolder;
import cutline.mongo.Connector;
import cutline.rebuild.config.ConfigPlan;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code rebuild --config}. It runs here and not in the agents, who take their orders from the group that is lost. */
final class ConfigRebuild {
    private static final int CHANGES_SHOWN = 20;

    @Option(names = "--config", description = "The config group is lost for good. Make a data folder for its members.")
    boolean asked;

    @Option(names = "--from", paramLabel = "URL", description = "With --config: the store, as the agents name it.")
    @Nullable
    String url;

    @Option(names = "--endpoint", paramLabel = "URL", description = StoreOption.ENDPOINT_HELP)
    @Nullable
    String endpoint;

    @Option(names = "--dir", paramLabel = "DIR", description = "With --config: an empty or new folder for the result.")
    @Nullable
    Path dir;

    @Option(names = "--mongod", paramLabel = "PATH", description = "With --config: the program that the shards run.")
    @Nullable
    String mongod;

    /** @throws WrongUsage if its other options came without {@code --config} */
    boolean isAsked() {
        if (!asked && Stream.of(url, endpoint, dir, mongod).anyMatch(Objects::nonNull)) {
            throw new WrongUsage("--from, --endpoint, --dir and --mongod go with --config");
        }
        return asked;
    }

    /** Of {@code cluster} it takes only the login and the TLS options, as no router works now. */
    int run(ConnectionString cluster, boolean dryRun, boolean yes, Output output) {
        if (url == null || dir == null || mongod == null) {
            throw new WrongUsage("--config needs --from, --dir and --mongod");
        }
        StoreAddress address = StoreOption.parse(url, endpoint);
        MongodProgram program = MongodProgram.at(mongod);
        ScratchFolder.claim(dir).close();

        try (ObjectStore store = Stores.open(address);
                Connector connector = new Connector(cluster)) {
            ConfigPlan plan = ConfigPlan.make(new Archive(store), connector, new SystemClock(), output::note);
            plan.requireFit(program);
            if (dryRun) {
                output.result(json(plan), describe(plan, address));
                return ExitStatus.DONE;
            }
            if (yes) {
                output.note(describe(plan, address));
            } else {
                Consent.require(output, describe(plan, address));
            }
            Path folder = plan.build(dir, program, address);
            output.result(json(plan).append("folder", new BsonString(folder.toString())), nextSteps(plan, folder));
            return ExitStatus.DONE;
        }
    }

    private static String describe(ConfigPlan plan, StoreAddress store) {
        List<String> lines = new ArrayList<>();
        lines.add("This declares the config group lost for good. Never start its old members again.");
        lines.add(plan.setName() + " comes back on " + String.join(", ", plan.hosts()) + ", as it was at "
                + plan.time().describe() + ", with the routing that the shards have now.");
        plan.changes().stream().limit(CHANGES_SHOWN).forEach(change -> lines.add("  " + Columns.printable(change)));
        if (plan.changes().size() > CHANGES_SHOWN) {
            lines.add("  --json lists " + (plan.changes().size() - CHANGES_SHOWN) + " more.");
        }
        lines.add(
                "The shards keep every write. Lost: any change to users, roles, zones or the balancer after that time."
                        + " The shards saw the group serve for about " + Units.span(plan.lostSeconds()) + " more.");
        if (plan.hasSettings()) {
            lines.add("The backups go on in " + store.describe() + ", with the settings that it has noted.");
        }
        if (!plan.hasSigningKeys()) {
            lines.add("The store lacks the keys that sign cluster times, so every router and shard must restart.");
        }
        return String.join("\n", lines);
    }

    private static String nextSteps(ConfigPlan plan, Path folder) {
        List<String> steps = new ArrayList<>();
        steps.add("Copy what it holds into the empty data folder of each of " + String.join(", ", plan.hosts()) + ".");
        steps.add("Start them with their usual options, and an agent beside each. Initiate nothing.");
        if (!plan.hasSigningKeys()) {
            steps.add("Restart every router, and then every shard's members, one at a time.");
        }
        if (!plan.hasSettings()) {
            steps.add("Run 'cutline init --store' with this store and your settings, of which it has no note.");
        }
        steps.add("Run 'cutline backup', and delete " + folder + ", which holds the users' credentials.");
        return "The config group's data is in " + folder + ". Next:\n  " + String.join("\n  ", steps);
    }

    private static BsonDocument json(ConfigPlan plan) {
        return Json.object(
                "hosts", plan.hosts(),
                "time", plan.time(),
                "lostSeconds", plan.lostSeconds().toSeconds(),
                "changes", plan.changes(),
                "needsRestarts", !plan.hasSigningKeys(),
                "needsInit", !plan.hasSettings());
    }
}
