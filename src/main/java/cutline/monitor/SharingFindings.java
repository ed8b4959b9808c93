package cutline.monitor;

import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.restore.preview.ClosedPorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Says whether the members of each group could divide a restore by files among them. */
record SharingFindings(Machines machines, List<AgentInfo> agents) {
    List<Finding> findings() {
        List<String> shards =
                agents.stream().map(agent -> agent.group().shard()).distinct().toList();
        Optional<Finding> ports = new ClosedPorts(machines, new LiveAgents(agents), shards)
                .describe()
                .map(what -> Finding.warning(
                        "A firewall may slow a restore by files: " + what + ".",
                        "Open those ports to the other members of each group, or name others with --share-at. See"
                                + " docs/sharing.md."))
                .or(this::slowestLink);
        return Stream.concat(ports.stream(), alone().stream()).toList();
    }

    private Optional<Finding> slowestLink() {
        return agents.stream()
                .filter(agent -> agent.peerAddress().isPresent())
                .map(AgentInfo::host)
                .flatMap(host -> Stream.ofNullable(machines.measuredAt(host).peers())
                        .map(rates -> Map.entry(host, rates.bytesPerSecond())))
                .min(Map.Entry.comparingByValue())
                .map(slowest -> Finding.good("Building together: no member's port was found closed. The slowest"
                        + " receives " + Units.bytes(slowest.getValue()) + "/s from its peers (" + slowest.getKey()
                        + ")."));
    }

    private Optional<Finding> alone() {
        List<String> hosts = agents.stream()
                .filter(agent ->
                        agent.whyNoFiles().isEmpty() && agent.peerAddress().isEmpty())
                .map(AgentInfo::host)
                .toList();
        return hosts.isEmpty()
                ? Optional.empty()
                : Optional.of(Finding.good("Building alone: " + Units.some(hosts)
                        + ", by --share-at off or an earlier release. That takes about twice the processor time."));
    }
}
