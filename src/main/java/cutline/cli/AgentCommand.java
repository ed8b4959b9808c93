package cutline.cli;

import com.google.common.base.Suppliers;
import com.mongodb.ConnectionString;
import cutline.agent.Agent;
import cutline.agent.HeapTrimmer;
import cutline.agent.SeedLoopThread;
import cutline.base.DocumentValues;
import cutline.cli.input.MongoUris;
import cutline.cli.input.WrongUsage;
import cutline.mongo.Connector;
import cutline.restore.files.member.Supervision;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "agent",
        description = {
            "Run one agent, beside one mongod, in the foreground.",
            "It may start before init. On SIGTERM it hands its work to a peer at once."
        },
        footer = {"%nExample:", "  cutline agent --node mongodb://localhost:27018"})
final class AgentCommand implements Runnable {
    @Option(
            names = "--node",
            paramLabel = "URI",
            defaultValue = "${env:CUTLINE_NODE}",
            description = "The mongod that it stands beside. Default: $CUTLINE_NODE.")
    @Nullable
    String node;

    @Option(
            names = NodeFile.OPTION,
            paramLabel = "FILE",
            defaultValue = "${env:CUTLINE_NODE_FILE}",
            description = "A file with that URI. The agent follows changes to its login, with no restart."
                    + " Default: $CUTLINE_NODE_FILE.")
    @Nullable
    String nodeFile;

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            defaultValue = "${env:STATE_DIRECTORY:-${sys:user.home}/.local/state/cutline}",
            description =
                    "Where it keeps the store's address, and where its member's data folder is. Default: ${DEFAULT-VALUE}.")
    Path stateDir;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT|off",
            defaultValue = "${env:CUTLINE_LISTEN:-" + Listener.USUAL_ADDRESS + "}",
            description = "Where it serves the status page, /metrics and /health. Default: $CUTLINE_LISTEN, or "
                    + Listener.USUAL_ADDRESS + ". If the port is taken it uses a free one, and logs it.")
    String listen;

    @Option(
            names = "--supervised",
            defaultValue = "${env:CUTLINE_SUPERVISED:-false}",
            description = "Let a restore by files stop the mongod: something restarts it whenever it exits."
                    + " Default: $CUTLINE_SUPERVISED.")
    boolean supervised;

    @Option(
            names = "--start-command",
            paramLabel = "CMD",
            defaultValue = "${env:CUTLINE_START_COMMAND}",
            description = "Let a restore by files stop the mongod, and start it again with this shell command."
                    + " Default: $CUTLINE_START_COMMAND. With neither option, Cutline never stops a server.")
    @Nullable
    String startCommand;

    @Mixin
    ShareAtOption shareAt;

    @Option(
            names = "--cluster",
            paramLabel = "URI",
            defaultValue = "${env:CUTLINE_CLUSTER}",
            description =
                    "A mongos, by which the agent of an empty member finds a rebuild. Any other learns its cluster"
                            + " from its member. Default: $CUTLINE_CLUSTER.")
    @Nullable
    String cluster;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The cluster's key file, to log in to an empty member for a rebuild.")
    @Nullable
    Path keyFile;

    @Override
    public void run() {
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.cutline", "info");
        DocumentValues.guardStandardError();
        Agent agent = new Agent(member(), stateDir, Main.release(), supervision(), shareAt.sharing());
        // A stop that was asked for is a success, which the JVM's own status after a signal would deny.
        Thread handOver = new Thread(() -> {
            agent.close();
            Runtime.getRuntime().halt(ExitStatus.DONE);
        });
        try (Listener _ = new Listener(listen, agent);
                SeedLoopThread _ = seeding(agent)) {
            Runtime.getRuntime().addShutdownHook(handOver);
            HeapTrimmer.start();
            agent.run();
        } catch (RuntimeException | Error e) {
            Runtime.getRuntime().removeShutdownHook(handOver);
            throw e;
        }
    }

    private @Nullable SeedLoopThread seeding(Agent agent) {
        if (cluster == null || cluster.isBlank()) {
            return null;
        }
        ConnectionString routers = MongoUris.parse("--cluster", cluster);
        Connector toMember = AdministratorOption.connect(member().get(), keyFile);
        return new SeedLoopThread(agent, routers, toMember);
    }

    private Supervision supervision() {
        if (startCommand == null || startCommand.isBlank()) {
            return supervised ? new Supervision.Supervisor() : new Supervision.None();
        }
        if (supervised) {
            throw new WrongUsage("give --supervised or --start-command, not both: only one thing may start the mongod");
        }
        return new Supervision.StartCommand(startCommand);
    }

    private Supplier<ConnectionString> member() {
        boolean typed = node != null && !node.isBlank();
        if (nodeFile != null && !nodeFile.isBlank()) {
            if (typed) {
                throw new WrongUsage("give --node (CUTLINE_NODE) or --node-file (CUTLINE_NODE_FILE), not both");
            }
            NodeFile file = new NodeFile(Path.of(nodeFile.strip()));
            return () -> requireOneHost(file.read());
        }
        if (node == null) {
            throw new WrongUsage("which mongod? Give --node mongodb://HOST:PORT, or set CUTLINE_NODE");
        }
        return Suppliers.ofInstance(requireOneHost(MongoUris.parse("--node", node)));
    }

    private static ConnectionString requireOneHost(ConnectionString uri) {
        if (uri.isSrvProtocol() || uri.getHosts().size() != 1) {
            throw new WrongUsage(
                    "--node names the one mongod that this agent stands beside, not its whole replica set");
        }
        return uri;
    }
}
