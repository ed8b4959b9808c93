package cutline.standby;

import com.google.common.collect.Comparators;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Control;
import cutline.control.Lease;
import cutline.control.Leases;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.mongo.Cluster;
import cutline.mongo.Shard;
import cutline.standby.protocol.Pairing;
import cutline.standby.protocol.ShardReport;
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyRequest;
import cutline.standby.protocol.StandbyState;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the control tables say of a standby.
 *
 * @param shards those that mirror one of the source's
 * @param spareTroubles each after the name of a shard that mirrors none. A promotion waits for those too
 * @param at from the database's clock
 */
public record StandbyStatus(
        StoreAddress from,
        StandbyState state,
        List<Mirrored> shards,
        List<String> spareTroubles,
        @Nullable String leaderTrouble,
        Instant at) {
    /** At five times the source's rate, a promotion applies this much in under 30 s. */
    private static final Duration QUICK_BACKLOG = Duration.ofMinutes(2);
    /**
     * @param group the name of its replica set
     * @param trouble why it is not getting on, if that is known
     */
    public record Mirrored(
            String shard,
            String group,
            String source,
            ShardReport.Stand stand,
            String doing,
            @Nullable String trouble) {}

    /** Empty unless {@code running} is a standby. */
    public static Optional<StandbyStatus> read(Cluster cluster, Operation running) {
        if (running.kind() != Operation.Kind.STANDBY) {
            return Optional.empty();
        }
        Control control = cluster.control();
        Optional<Row<StandbyState>> row = StandbyState.rows(control)
                .get(Rows.ONLY)
                .filter(found -> found.value().operation().equals(running.id()));
        StandbyState state = row.map(Row::value).orElseGet(() -> StandbyState.starting(running.id()));
        List<Row<Lease>> leases = control.leases().all();
        List<Mirrored> shards = state.counted().stream()
                .map(pair -> mirrored(
                        pair,
                        leases.stream()
                                .filter(lease -> lease.value().job().equals(running.id())
                                        && lease.value().group().shard().equals(pair.target()))
                                .findAny()))
                .toList();
        Optional<Row<Lease>> leader = leases.stream()
                .filter(lease -> lease.value().job().equals(Lease.STANDBY))
                .findAny();
        return Optional.of(new StandbyStatus(
                Objects.requireNonNullElse(
                        state.movedTo(), running.requestAs(StandbyRequest.class).from()),
                state,
                shards,
                spareTroubles(cluster, state, leases),
                troubleOf(leader),
                row.map(Row::readAt).orElse(running.startedAt())));
    }

    private static List<String> spareTroubles(Cluster cluster, StandbyState state, List<Row<Lease>> leases) {
        Map<String, String> troubles = new TreeMap<>();
        for (Row<Lease> lease : leases) {
            String shard = lease.value().group().shard();
            if (lease.value().job().equals(state.operation())
                    && state.sourceOf(shard).isEmpty()) {
                Optional.ofNullable(troubleOf(Optional.of(lease))).ifPresent(trouble -> troubles.put(shard, trouble));
            }
        }
        if (!troubles.isEmpty()) {
            // The lease of a removed shard stays.
            troubles.keySet().retainAll(Lists.transform(cluster.shards(), Shard::name));
        }
        return troubles.entrySet().stream()
                .map(each -> each.getKey() + ": " + each.getValue())
                .toList();
    }

    private static Mirrored mirrored(Pairing pair, Optional<Row<Lease>> lease) {
        ShardReport report =
                lease.flatMap(row -> row.value().saved(ShardReport.class)).orElse(ShardReport.NONE);
        String reported = report.obstacle() != null ? report.obstacle() : report.failure();
        return new Mirrored(
                pair.target(),
                lease.map(row -> row.value().group().name()).orElse(pair.target()),
                pair.source().shard(),
                report.stand(),
                lease.map(row -> row.value().progress().note()).orElse(""),
                reported != null ? reported : troubleOf(lease));
    }

    private static @Nullable String troubleOf(Optional<Row<Lease>> lease) {
        if (lease.isPresent() && lease.get().value().keepsFailing()) {
            return lease.get().value().failedAttempts().cause();
        }
        return lease.filter(row -> row.age().compareTo(Leases.TERM.multipliedBy(2)) < 0)
                        .isEmpty()
                ? "no agent has taken the work"
                : null;
    }

    /** The source's time that every shard has reached. Empty until all are seeded. */
    public Optional<ClusterTime> time() {
        List<ClusterTime> times = shards.stream()
                .flatMap(shard -> Stream.ofNullable(shard.stand().time()))
                .toList();
        return times.size() < shards.size() ? Optional.empty() : times.stream().min(Comparator.naturalOrder());
    }

    /** The time that the mirror of {@code source} has reached. */
    Optional<ClusterTime> timeOf(Group source) {
        return state.counted().stream()
                .filter(pair -> pair.source().equals(source))
                .flatMap(pair -> shards.stream().filter(shard -> shard.shard().equals(pair.target())))
                .flatMap(shard -> Stream.ofNullable(shard.stand().time()))
                .findAny();
    }

    public Optional<Mirrored> mirrorOn(String group) {
        return shards.stream().filter(shard -> shard.group().equals(group)).findAny();
    }

    /** Whatever it says that may quote a server. */
    public Stream<String> causes() {
        return Stream.concat(
                        Stream.of(state.reason(), state.source().problem(), leaderTrouble),
                        Stream.concat(shards.stream().map(Mirrored::trouble), spareTroubles.stream()))
                .filter(Objects::nonNull)
                .map(String::valueOf);
    }

    public Optional<ClusterTime> horizon() {
        return Optional.of(state.source().horizon()).filter(ClusterTime.MIN::isBefore);
    }

    public Optional<Duration> lag() {
        return time().map(this::ageOf);
    }

    public Duration ageOf(ClusterTime time) {
        return Comparators.max(Duration.ZERO, Duration.between(time.instant(), at));
    }

    /** Whether a promotion could begin, and would have no load, index build, comparison or backlog to wait for. */
    public boolean isReady() {
        return whyNotReady().isEmpty();
    }

    /** How far it is behind what the source's store offers. Zero while it is seeded. */
    public Duration backlogOf(Mirrored shard) {
        ClusterTime time = shard.stand().time();
        return time == null
                ? Duration.ZERO
                : Duration.between(time.instant(), state.source().horizon().instant());
    }

    private @Nullable String dueOn(Mirrored shard) {
        return shard.stand().due() == null && backlogOf(shard).compareTo(QUICK_BACKLOG) > 0
                ? "catching up"
                : shard.stand().due();
    }

    /** Each reason once, after the shards that have it. */
    public List<String> byReason(Function<Mirrored, @Nullable String> reasonOf) {
        Multimap<String, String> names = LinkedListMultimap.create();
        shards.forEach(shard ->
                Optional.ofNullable(reasonOf.apply(shard)).ifPresent(reason -> names.put(reason, shard.shard())));
        return names.keySet().stream()
                .map(reason -> Units.some(names.get(reason)) + ": " + reason)
                .toList();
    }

    public List<String> whyNotReady() {
        if (!state.phase().standsBy()) {
            return List.of("it is " + state.phase().label());
        }
        List<String> reasons = new ArrayList<>();
        Stream.of(state.reason(), state.source().problem())
                .filter(Objects::nonNull)
                .forEach(reasons::add);
        // The horizon stands still in a pause, so the backlog is not known.
        if (state.phase() == StandbyPhase.PAUSED
                && state.source().horizon().instant().plus(QUICK_BACKLOG).isBefore(at)) {
            reasons.add("it is paused");
        }
        if (leaderTrouble != null) {
            reasons.add("its leader cannot work");
        }
        reasons.addAll(byReason(shard -> shard.trouble() != null ? shard.trouble() : dueOn(shard)));
        reasons.addAll(spareTroubles);
        return reasons.isEmpty() && time().isEmpty() ? List.of("it has yet to read the source's store") : reasons;
    }
}
