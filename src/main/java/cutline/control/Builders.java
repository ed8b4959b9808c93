package cutline.control;

import cutline.control.Measurement.Unreached;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How one group's members would divide a restore by files, going by their agents' options and the last trial of their ports.
 *
 * @param willing how many have not been told to build alone
 * @param unreached those of them that some other could not call, each once
 */
public record Builders(int members, int willing, List<Unreached> unreached) {
    public static Builders of(Machines machines, Collection<AgentInfo> group) {
        Set<String> willing = group.stream()
                .filter(agent -> agent.peerAddress().isPresent())
                .map(AgentInfo::host)
                .collect(Collectors.toSet());
        return new Builders(
                group.size(),
                willing.size(),
                willing.stream()
                        .sorted()
                        .flatMap(host -> willing.stream()
                                .sorted()
                                .flatMap(caller -> machines.unreachedFrom(caller).stream())
                                .filter(peer -> peer.host().equals(host))
                                .limit(1))
                        .toList());
    }

    /** Into how many parts the work falls for a majority. One that cannot be called still takes from those that can. */
    public int parts() {
        return 2 * willing > members ? Math.max(1, willing - unreached.size()) : 1;
    }

    /** How often the group asks the store for each byte, at the most. */
    public int fetches() {
        int reached = willing - unreached.size();
        return Math.min(members, members - reached + 1);
    }

    public Builders withOpenPorts() {
        return new Builders(members, willing, List.of());
    }
}
