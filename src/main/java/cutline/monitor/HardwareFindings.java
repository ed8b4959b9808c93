package cutline.monitor;

import com.google.common.collect.Multimaps;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.Machines;
import cutline.hardware.DiskRates;
import cutline.hardware.Hardware;
import cutline.hardware.Limit;
import cutline.hardware.StoreRates;
import cutline.monitor.MemberExam.Seen;
import cutline.restore.preview.FillRates;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names what would bound a whole restore by files. */
record HardwareFindings(Machines machines, List<AgentInfo> agents, List<Seen> members) {
    private static final long EXAMPLE_BYTES = 100_000_000_000L;
    /** A disk or a store is worth a warning once it doubles the time, and adds this much. */
    private static final Duration WORTH_A_WARNING = Duration.ofMinutes(5);

    private record OfShard(String name, FillRates rates, long dataBytes) {
        Limit filling() {
            return rates.ofUsualFiles(dataBytes);
        }

        Limit example() {
            return rates.ofUsualFiles(EXAMPLE_BYTES);
        }

        double secondsOfProcessors() {
            return rates.byProcessorsAlone().ofUsualFiles(dataBytes).seconds();
        }
    }

    /** None if no agent has measured anything. */
    List<Finding> findings() {
        List<OfShard> shards = measuredShards();
        return Stream.concat(
                        shards.stream()
                                .max(Comparator.comparingDouble(
                                        shard -> shard.example().seconds()))
                                .map(this::summary)
                                .stream(),
                        shards.stream()
                                .max(Comparator.comparingDouble(
                                        shard -> shard.filling().seconds()))
                                .flatMap(HardwareFindings::warning)
                                .stream())
                .toList();
    }

    /** How long the last shard would take to be filled, if anything has been measured. */
    Optional<Duration> longestFilling() {
        return measuredShards().stream()
                .map(shard -> Duration.ofSeconds(Math.round(shard.filling().seconds())))
                .max(Comparator.naturalOrder());
    }

    private List<OfShard> measuredShards() {
        Map<String, Long> dataBytes =
                members.stream().collect(Collectors.toMap(Seen::group, Seen::dataBytes, Math::max));
        return Multimaps.index(agents, AgentInfo::group).asMap().entrySet().stream()
                .map(group -> new OfShard(
                        group.getKey().shard(),
                        FillRates.of(machines, group.getValue()),
                        dataBytes.getOrDefault(group.getKey().name(), 0L)))
                .filter(shard -> shard.rates().members().stream().anyMatch(member -> member.coreSpeed() != null))
                .toList();
    }

    private Finding summary(OfShard slowest) {
        return Finding.good("Hardware: a restore by files is bound by "
                + slowest.example().bound() + " on " + slowest.name()
                + ", and takes about " + span(slowest.example().seconds()) + " for each " + Units.bytes(EXAMPLE_BYTES)
                + " on a member's disk. "
                + least(
                                "disk writes",
                                member -> Optional.ofNullable(member.disk()).map(DiskRates::bytesPerSecond))
                        .orElse("No disk was measured.")
                + " "
                + least(
                                "way to the store carries",
                                member -> Optional.ofNullable(member.store()).map(StoreRates::shareBytesPerSecond))
                        .orElse("The way to the store was not measured."));
    }

    private Optional<String> least(String what, Function<Hardware, Optional<Long>> rate) {
        return agents.stream()
                .map(AgentInfo::host)
                .flatMap(host -> rate.apply(machines.measuredAt(host)).map(found -> Map.entry(host, found)).stream())
                .min(Map.Entry.comparingByValue())
                .map(found ->
                        "The slowest " + what + " " + Units.bytes(found.getValue()) + "/s (" + found.getKey() + ").");
    }

    private static Optional<Finding> warning(OfShard last) {
        Limit filling = last.filling();
        double processors = last.secondsOfProcessors();
        if (filling.resource() == Limit.Resource.PROCESSOR
                || filling.seconds() - processors < Math.max(processors, (double) WORTH_A_WARNING.toSeconds())) {
            return Optional.empty();
        }
        return Optional.of(Finding.warning(
                "A whole restore by files would take about " + span(filling.seconds()) + " on " + last.name()
                        + " because of " + filling.bound() + ", where its processors need " + span(processors)
                        + ".",
                switch (filling.resource()) {
                    case DISK ->
                        "Give the volumes more throughput, and the machines a type that allows it. See docs/sizing.md.";
                    case LINK -> "Give the members faster links to each other. See docs/sharing.md.";
                    default ->
                        "Keep the store near the members, and look at their links, at any proxy, and at the store's quota. See docs/sizing.md.";
                }));
    }

    private static String span(double seconds) {
        return Units.span(Duration.ofSeconds(Math.round(seconds)));
    }
}
