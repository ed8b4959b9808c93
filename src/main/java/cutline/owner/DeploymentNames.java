package cutline.owner;

import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.control.Rows;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The deployment name that each agent was given. The store takes a name only once all have it, so that it can be rolled
 * out one agent at a time.
 */
public record DeploymentNames(Control control) {
    public record Named(String host, String name) {}

    public void announce(String host, @Nullable String name) {
        if (name == null) {
            rows().deleteIf(host, _ -> true);
        } else {
            rows().put(host, new Named(host, name));
        }
    }

    boolean isShared(String name) {
        Set<String> named = rows().list().stream()
                .map(Row::value)
                .filter(agent -> agent.name().equals(name))
                .map(Named::host)
                .collect(Collectors.toSet());
        List<String> alive =
                LiveAgents.of(control).all().stream().map(AgentInfo::host).toList();
        return !alive.isEmpty() && named.containsAll(alive);
    }

    private Rows<Named> rows() {
        return new Rows<>(control.table(), "deployment/", Named.class);
    }
}
