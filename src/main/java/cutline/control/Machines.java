package cutline.control;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import cutline.hardware.Hardware;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The members' hardware, as far as their agents have measured it. A member is taken to be like its peers in the rest. */
public final class Machines {
    private final Map<String, Hardware> measured = new HashMap<>();
    private final Map<String, Hardware> byHost = new HashMap<>();
    private final Map<String, Measurement> rows;
    private final ImmutableListMultimap<String, AgentInfo> byShard;

    public Machines(List<AgentInfo> agents, List<Measurement> measurements) {
        rows = Maps.uniqueIndex(measurements, Measurement::host);
        for (AgentInfo agent : agents) {
            measured.put(
                    agent.host(),
                    Optional.ofNullable(rows.get(agent.host()))
                            .filter(row -> row.isOfMachineOf(agent))
                            .map(Measurement::hardware)
                            .orElseGet(() ->
                                    agent.cores().map(Hardware::unmeasured).orElse(Hardware.USUAL)));
        }
        byShard = Multimaps.index(agents, agent -> agent.group().shard());
        for (AgentInfo agent : agents) {
            byHost.put(
                    agent.host(),
                    byShard.get(agent.group().shard()).stream()
                            .map(peer -> measuredAt(peer.host()))
                            .reduce(measuredAt(agent.host()), Hardware::orElse));
        }
    }

    /** An agent that is down for now counts too. */
    public static Machines of(Control control) {
        return new Machines(
                Lists.transform(control.agents().list(), Row::value),
                Lists.transform(Measurement.rows(control).list(), Row::value));
    }

    public Hardware at(String host) {
        return byHost.getOrDefault(host, Hardware.USUAL);
    }

    /** With nothing taken from its peers. */
    public Hardware measuredAt(String host) {
        return measured.getOrDefault(host, Hardware.USUAL);
    }

    /** When it last tried. */
    public List<Measurement.Unreached> unreachedFrom(String host) {
        return Optional.ofNullable(rows.get(host)).map(Measurement::unreached).orElse(List.of());
    }

    /** Never empty. */
    public List<Hardware> ofShard(String shard) {
        List<AgentInfo> agents = byShard.get(shard);
        return agents.isEmpty()
                ? List.of(Hardware.USUAL)
                : agents.stream().map(agent -> at(agent.host())).toList();
    }
}
