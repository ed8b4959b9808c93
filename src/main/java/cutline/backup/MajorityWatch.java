package cutline.backup;

import com.mongodb.MongoException;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.Outcome;
import cutline.base.Clock;
import cutline.control.Control;
import cutline.control.Leases;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails a backup that can no longer finish. A group is lost once probes have found it unable to work for {@link
 * #LOST_AFTER}, while its log chain stood still or nobody held its part. A watcher that is itself cut off from a group
 * sees that group's chain move and its lease renewed, and does nothing. But a chain also stands still while it changes
 * hands or its majority lags, so the watcher first raises a {@linkplain Doubts doubt}, which one that reaches the group dispels.
 */
public final class MajorityWatch {
    public static final Duration LOST_AFTER = Duration.ofSeconds(35);

    /** Early enough that waiting for an answer does not put the failure off. */
    private static final Duration DOUBT_AFTER = Duration.ofSeconds(10);

    /** Several looks of every other watcher. */
    private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(15);

    /**
     * @param shard the group's name in {@code config.shards}, or empty for the leading group
     * @param trouble probes the group, and says what keeps it from working
     */
    public record Watched(String name, Optional<String> shard, Supplier<Optional<String>> trouble) {}

    private record Sighting(
            long appends, Duration lastWell, @Nullable Duration doubtedAt) {}

    private final String backup;
    private final Control control;
    private final Archive archive;
    private final Clock clock;
    private final Doubts doubts;
    private final Map<String, Sighting> sightings = new HashMap<>();

    public MajorityWatch(String backup, Control control, Archive archive, Clock clock) {
        this.backup = backup;
        this.control = control;
        this.archive = archive;
        this.clock = clock;
        this.doubts = new Doubts(archive.store());
    }

    /** Call it every few seconds. A group is probed only while it shows no sign of work. */
    public void look(List<Watched> groups) {
        try {
            probe(groups);
        } catch (StoreUnavailable e) {
            // No chain could move meanwhile, and no agent work.
            sightings.clear();
            throw e;
        }
    }

    /** Call it once the backup has ended. */
    public void close() {
        doubts.withdrawOwn();
    }

    private void probe(List<Watched> groups) {
        List<Group> known = archive.ledger().read().groups();
        // The time is taken before the chains are read, so that a pause here cannot count as stillness.
        Duration now = clock.uptime();
        List<Long> appends = archive.store().each(groups, watched -> appends(watched, known));
        Set<String> unattended = unattended(groups);
        for (int i = 0; i < groups.size(); i++) {
            Watched watched = groups.get(i);
            Sighting before = sightings.get(watched.name());
            boolean still = before != null && before.appends() == appends.get(i);
            boolean deserted =
                    !still && watched.shard().filter(unattended::contains).isPresent();
            Optional<String> trouble = still || deserted ? troubleOf(watched) : Optional.empty();
            if (before == null
                    || trouble.isEmpty()
                    || (before.doubtedAt() != null && !doubts.stands(watched.shard()))) {
                sightings.put(watched.name(), new Sighting(appends.get(i), clock.uptime(), null));
                continue;
            }
            Duration unwell = now.minus(before.lastWell());
            if (before.doubtedAt() == null) {
                if (unwell.compareTo(DOUBT_AFTER) >= 0) {
                    doubts.raise(watched.shard());
                    sightings.put(watched.name(), new Sighting(before.appends(), before.lastWell(), clock.uptime()));
                }
            } else if (unwell.compareTo(LOST_AFTER) >= 0
                    && now.minus(before.doubtedAt()).compareTo(TIME_TO_ANSWER) >= 0) {
                fail(watched.name() + " " + trouble.get()
                        + (still ? ", and its log has stood still for " : ", and nobody has worked on its part for ")
                        + unwell.toSeconds() + " s");
                return;
            }
        }
    }

    /** The doubts are listed first, as a probe answers only those that are older than it. */
    private Optional<String> troubleOf(Watched watched) {
        List<String> raised = doubts.about(watched.shard());
        Optional<String> trouble = watched.trouble().get();
        if (trouble.isEmpty()) {
            doubts.dispel(raised);
        }
        return trouble;
    }

    /** The shards among {@code groups} whose part is neither done nor held. A log goes on without the config group. */
    private Set<String> unattended(List<Watched> groups) {
        Set<String> shards = new HashSet<>();
        groups.forEach(watched -> watched.shard().ifPresent(shards::add));
        try {
            if (!shards.isEmpty()) {
                control.leases().of(backup).stream()
                        .filter(row -> !Leases.isFree(row))
                        .forEach(row -> shards.remove(row.value().group().shard()));
            }
            if (!shards.isEmpty()) {
                // A primary that cannot commit still answers reads, in which every lease grows old.
                control.awaitCommits();
            }
            return shards;
        } catch (MongoException noFaultOfTheShards) {
            return Set.of();
        }
    }

    private long appends(Watched watched, List<Group> known) {
        return known.stream()
                .filter(group -> watched.shard().map(group.shard()::equals).orElse(group.leads()))
                .mapToLong(group -> archive.log(group.id()).tail().appends())
                .sum();
    }

    private void fail(String reason) {
        new BackupFinisher(control, archive).fail(Outcome.failed(backup, reason, clock.now()));
    }
}
