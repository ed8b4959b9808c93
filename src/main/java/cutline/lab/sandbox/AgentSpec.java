package cutline.lab.sandbox;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** How one agent is started, beyond what every agent of a sandbox gets. */
public record AgentSpec(String nodeUri, Map<String, String> environment, List<String> arguments) {
    static final String NODE_VARIABLE = "CUTLINE_NODE";
    static final String START_VARIABLE = "CUTLINE_START_COMMAND";

    public static AgentSpec of(String nodeUri) {
        return new AgentSpec(nodeUri, Map.of(), List.of());
    }

    /** Keeps the URI, and any password in it, off the command line. */
    public static AgentSpec byVariable(String nodeUri) {
        return of(nodeUri).with(NODE_VARIABLE, nodeUri);
    }

    public static AgentSpec beside(Node member) {
        return of(member.uri());
    }

    /** Otherwise the agent may stop and start its member. */
    public AgentSpec withoutRestarts() {
        return with(START_VARIABLE, "");
    }

    /** Runs another build of Cutline. */
    public AgentSpec launchedBy(Path launcher) {
        return with(Checkout.LAUNCHER_VARIABLE, launcher.toString());
    }

    Path launcher() {
        String other = environment.get(Checkout.LAUNCHER_VARIABLE);
        return other == null ? Checkout.launcher() : Path.of(other);
    }

    public AgentSpec with(String variable, String value) {
        return new AgentSpec(
                nodeUri,
                ImmutableMap.<String, String>builder()
                        .putAll(environment)
                        .put(variable, value)
                        .buildKeepingLast(),
                arguments);
    }

    public AgentSpec withArguments(String... more) {
        return new AgentSpec(
                nodeUri,
                environment,
                ImmutableList.<String>builder().addAll(arguments).add(more).build());
    }
}
