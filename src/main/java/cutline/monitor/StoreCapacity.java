package cutline.monitor;

import com.google.common.collect.Multimaps;
import cutline.control.AgentInfo;
import cutline.control.Builders;
import cutline.control.Machines;
import cutline.monitor.MemberExam.Seen;
import cutline.restore.files.StoreDemand;
import cutline.restore.files.StoreDemand.Download;
import cutline.restore.preview.FillRates;
import cutline.run.RunReader;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Warns of a cluster that has grown so large that its store would hold up a whole restore by files. */
final class StoreCapacity {
    // From docs/sizing.md: a member should write 480 GB of files in ten minutes.
    private static final long WRITTEN_BYTES_PER_SECOND = 800_000_000;

    private StoreCapacity() {}

    /** @param measuredWork how long the members would take on the hardware that they were found to have */
    static Optional<Finding> examine(
            List<Seen> members, List<AgentInfo> agents, Machines machines, Optional<Duration> measuredWork) {
        StoreDemand demand = new StoreDemand(Multimaps.index(members, Seen::group).asMap().values().stream()
                .map(group -> download(group, agents, machines))
                .toList());
        return demand.whyBound(measuredWork.orElse(Duration.ofSeconds(largest(members) / WRITTEN_BYTES_PER_SECOND)))
                .map(why -> Finding.warning(
                        "The store may be the bound of a whole restore by files: " + why + ".", demand.advice() + "."));
    }

    private static Download download(Collection<Seen> group, List<AgentInfo> agents, Machines machines) {
        List<String> hosts = group.stream().map(Seen::host).toList();
        long stored = Math.round((double) largest(group) / FillRates.FILES_FOR_A_STORED_BYTE);
        return Download.by(
                Builders.of(
                        machines,
                        agents.stream()
                                .filter(agent -> hosts.contains(agent.host()))
                                .toList()),
                stored,
                stored / RunReader.USUAL_REQUEST_BYTES);
    }

    private static long largest(Collection<Seen> members) {
        return members.stream().mapToLong(Seen::dataBytes).max().orElse(0);
    }
}
