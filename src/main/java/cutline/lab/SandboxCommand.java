package cutline.lab;

import com.mongodb.ConnectionString;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.DetachedSandbox;
import cutline.lab.sandbox.Sandbox;
import cutline.mongo.Cluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonString;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cutline sandbox}. */
@Command(
        name = "sandbox",
        description = "A local cluster, store and agents to try things on.",
        subcommands = {SandboxCommand.Up.class, SandboxCommand.Down.class})
public final class SandboxCommand {
    /** Where the sandbox lives. */
    static final class Place {
        @Option(names = "--dir", paramLabel = "DIR", description = "Its folder. Default: .sandbox in the checkout.")
        Path folder = Checkout.root().resolve(".sandbox");
    }

    @Command(name = "up", description = "Starts it, and prints the variables to export.")
    static final class Up implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Place place;

        @Option(names = "--shards", paramLabel = "N", converter = Count.class, description = "Default: 2.")
        int shards = 2;

        @Option(
                names = "--members",
                paramLabel = "N",
                converter = Count.class,
                description = "In each group. Default: 3.")
        int members = 3;

        @Option(
                names = "--mongodb",
                paramLabel = "VERSION",
                description = "One under .tools. Default: ${DEFAULT-VALUE}.")
        String version = ClusterSpec.DEFAULT_VERSION;

        @Override
        public void run() {
            output.note(
                    "Starting " + shards + " shards and a config group of " + members + ", a store and the agents.");
            Sandbox sandbox = new DetachedSandbox(place.folder)
                    .up(ClusterSpec.sharded(shards).members(members).version(version));
            awaitAgents(sandbox);
            Map<String, String> variables = new TreeMap<>(sandbox.environment());
            variables.put("SANDBOX_STORE", sandbox.store().url());
            variables.put("SANDBOX_ENDPOINT", sandbox.store().endpoint());
            StringBuilder exports = new StringBuilder();
            variables.forEach((name, value) -> exports.append("export " + name + "=" + value + "\n"));
            output.result(describe(sandbox, variables), exports.toString());
            output.note("Logs are in " + sandbox.logs() + ". With those variables exported, go on with:");
            output.note("  cutline init --store " + sandbox.store().url() + " --endpoint "
                    + sandbox.store().endpoint());
        }

        /** The next command may be a restore, which is refused while a group has no agent. */
        private static void awaitAgents(Sandbox sandbox) {
            try (Cluster cluster =
                    Cluster.connect(new ConnectionString(sandbox.cluster().uri()))) {
                Await.until(
                        "the agents to report",
                        () -> cluster.control().agents().list().size()
                                == sandbox.agents().size());
            }
        }

        private static BsonDocument describe(Sandbox sandbox, Map<String, String> variables) {
            BsonDocument environment = new BsonDocument();
            variables.forEach((name, value) -> environment.put(name, new BsonString(value)));
            List<BsonDocument> members = sandbox.cluster().members().stream()
                    .map(member -> Json.object(
                            "name", member.name(),
                            "address", member.address(),
                            "pid", member.process().handle().pid(),
                            "agentPid", sandbox.agent(member).handle().pid()))
                    .toList();
            return Json.object(
                    "cluster", sandbox.cluster().uri(),
                    "store", sandbox.store().url(),
                    "endpoint", sandbox.store().endpoint(),
                    "environment", environment,
                    "members", members);
        }
    }

    @Command(name = "down", description = "Ends its processes and deletes its data, backups and logs.")
    static final class Down implements Runnable {
        @Mixin
        Output output;

        @Mixin
        Place place;

        @Override
        public void run() {
            int ended = new DetachedSandbox(place.folder).down();
            output.result(
                    Json.object("ended", ended),
                    ended == 0 ? "No sandbox was running in " + place.folder + "." : "Ended " + ended + " processes.");
        }
    }
}
