package cutline.control;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import cutline.hardware.Hardware;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The members' hardware, as far as their agents have measured it. A member is taken to be like its peers in the rest. */
public final class Machines {
    private final Map<String, Hardware> byHost = new HashMap<>();
    private final ImmutableListMultimap<String, AgentInfo> byShard;

    public Machines(List<AgentInfo> agents, List<Measurement> measurements) {
        Map<String, Measurement> measured = Maps.uniqueIndex(measurements, Measurement::host);
        byShard = Multimaps.index(agents, agent -> agent.group().shard());
        for (AgentInfo agent : agents) {
            Hardware hardware = Hardware.unmeasured(agent.cores().orElse(Hardware.USUAL.cores()));
            Measurement own = measured.get(agent.host());
            // Other cores show that the agent has moved to another machine.
            if (own != null
                    && agent.cores().stream()
                            .allMatch(cores -> cores == own.hardware().cores())) {
                hardware = own.hardware();
            }
            for (AgentInfo peer : byShard.get(agent.group().shard())) {
                Measurement peers = measured.get(peer.host());
                if (peers != null && !peer.equals(agent)) {
                    hardware = hardware.orElse(peers.hardware());
                }
            }
            byHost.put(agent.host(), hardware);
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

    /** Never empty. */
    public List<Hardware> ofShard(String shard) {
        List<AgentInfo> agents = byShard.get(shard);
        return agents.isEmpty()
                ? List.of(Hardware.USUAL)
                : agents.stream().map(agent -> at(agent.host())).toList();
    }
}
