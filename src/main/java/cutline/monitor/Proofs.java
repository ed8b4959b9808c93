package cutline.monitor;

import com.google.common.collect.Lists;
import cutline.base.Units;
import cutline.control.Drills;
import cutline.mongo.Cluster;
import cutline.mongo.Shard;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * When a drill last proved each shard.
 *
 * @param shards today's, or none if no drill has ever been recorded
 * @param drills the last of each of those that has had one
 */
public record Proofs(List<String> shards, List<Drills.Latest> drills) {
    public static final Proofs NONE = new Proofs(List.of(), List.of());

    static Proofs of(Cluster cluster) {
        List<Drills.Latest> all = new Drills(cluster.control()).list();
        if (all.isEmpty()) {
            return NONE;
        }
        List<String> shards = cluster.isSharded()
                ? Lists.transform(cluster.shards(), Shard::name)
                : List.of(cluster.leadingSeeds().name());
        return new Proofs(
                shards,
                all.stream()
                        .filter(drill -> shards.contains(drill.trial().shard()))
                        .toList());
    }

    /** Such as {@code 41 of 48 shards; the oldest proof, of s17, is 40d old}. Empty until a drill has been recorded. */
    public Optional<String> summary(Instant now) {
        if (drills.isEmpty()) {
            return Optional.empty();
        }
        List<String> proved = shards.stream()
                .filter(shard -> provedAt(shard).isPresent())
                .sorted(Comparator.comparing(shard -> provedAt(shard).orElseThrow()))
                .toList();
        return Optional.of(proved.size() + " of " + Units.count(shards.size(), "shard")
                + proved.stream()
                        .findFirst()
                        .map(oldest -> "; the oldest proof, of " + oldest + ", is "
                                + Units.span(Duration.between(provedAt(oldest).orElseThrow(), now)) + " old")
                        .orElse(""));
    }

    Optional<Instant> provedAt(String shard) {
        return lastOf(shard).map(Drills.Latest::provedAt);
    }

    boolean hasFailed(String shard) {
        return lastOf(shard).filter(drill -> !drill.trial().equal()).isPresent();
    }

    Optional<Finding> finding() {
        List<Drills.Trial> failed = drills.stream()
                .map(Drills.Latest::trial)
                .filter(trial -> !trial.equal())
                .toList();
        return failed.stream()
                .findFirst()
                .map(first -> Finding.problem(
                        "The last drill of " + Units.some(Lists.transform(failed, Drills.Trial::shard)) + " failed.",
                        "Its output says why; " + first.by() + " ran it. To repeat it, give 'cutline drill' --shard "
                                + first.shard() + " --time " + first.time() + "."));
    }

    private Optional<Drills.Latest> lastOf(String shard) {
        return drills.stream()
                .filter(drill -> drill.trial().shard().equals(shard))
                .findAny();
    }
}
