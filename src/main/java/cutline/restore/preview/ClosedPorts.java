package cutline.restore.preview;

import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.Builders;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.control.Measurement.Unreached;
import cutline.restore.files.FilesReadiness;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What it costs a restore by files that members of some {@code shards} could not reach each other's builds. */
public record ClosedPorts(Machines machines, LiveAgents agents, List<String> shards) {
    /** The cost is a ratio, so any large amount will do. */
    private static final long ANY_BYTES = 100_000_000_000L;

    /** Empty if every port was reached, or none has been tried. */
    public Optional<String> describe() {
        List<Unreached> unreached = shards.stream()
                .flatMap(shard -> builders(shard).unreached().stream())
                .toList();
        if (unreached.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "other members could not reach %s. Their shards would take up to %.1f times as long to fill, and fetch up"
                        + " to %d times as much from the store",
                Units.some(unreached.stream()
                        .map(peer -> peer.address() + " (" + peer.why() + ")")
                        .toList()),
                shards.stream().mapToDouble(this::slowing).max().orElseThrow(),
                shards.stream()
                        .map(this::builders)
                        .mapToInt(group -> Math.ceilDiv(
                                group.fetches(),
                                Math.max(1, group.withOpenPorts().fetches())))
                        .max()
                        .orElseThrow()));
    }

    private double slowing(String shard) {
        FillRates rates = FillRates.of(machines, agentsOf(shard));
        FillRates ifOpen = rates.dividedInto(builders(shard).withOpenPorts().parts());
        return rates.ofUsualFiles(ANY_BYTES).seconds()
                / ifOpen.ofUsualFiles(ANY_BYTES).seconds();
    }

    private Builders builders(String shard) {
        return Builders.of(machines, agentsOf(shard));
    }

    private List<AgentInfo> agentsOf(String shard) {
        return FilesReadiness.onShard(agents, shard).all();
    }
}
