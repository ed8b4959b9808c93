package cutline.compaction;

import com.google.common.collect.Comparators;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.control.Schedule;
import cutline.control.Settings;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Bounds how long the store holds a document after it was deleted or changed. The floor passes that moment after {@code --retain},
 * but the base at the floor may be far older, and it and the layers since still hold the document. So after {@code --retain} once
 * more, they are folded into a base at the floor. That costs at most one base in each such period, and none where there is one anyway.
 */
public final class ErasureDeadline {
    /** For writing that base and sweeping, in large layers. A day, at the default. */
    private static final int ALLOWANCE = 24;

    private ErasureDeadline() {}

    /** When Cutline has deleted every object that holds what was overwritten at {@code time}, if backups go on. */
    public static Instant after(ClusterTime time, Settings settings, KeptList kept, List<Outcome> backups) {
        Duration retain = settings.retain();
        Instant byRetention = after(time, retain, kept, backups);
        // The floor never passes the last backup.
        return Optional.ofNullable(settings.schedule())
                .flatMap(schedule ->
                        new Schedule(schedule).firstAfter(time.instant().plus(retain)))
                .map(tick -> tick.plus(retain).plus(allowanceFor(retain)))
                .filter(byRetention::isBefore)
                .orElse(byRetention);
    }

    /** The same for backups that follow each other closely. */
    public static Instant after(ClusterTime time, Duration retain, KeptList kept, List<Outcome> backups) {
        Stream<Instant> held = backups.stream()
                .filter(backup -> backup.time() != null && !backup.time().isAfter(time))
                .flatMap(backup -> backup.heldUntil().stream());
        return Stream.concat(held, kept.lastExpiry(time).stream())
                .reduce(time.instant().plus(retain.multipliedBy(2)), Comparators::max)
                .plus(allowanceFor(retain));
    }

    private static Duration allowanceFor(Duration retain) {
        return Tiers.of(retain).large().multipliedBy(ALLOWANCE);
    }

    /** Whether a layer after {@code base} has been below the floor for as long as the window is wide. */
    static boolean callsForBaseAt(ClusterTime floor, ClusterTime present, Base base, GroupView view) {
        long window = present.seconds() - floor.seconds();
        return floor.isAfter(base.time())
                && view.layers().layers().stream()
                        .filter(layer -> !layer.newest().isAfter(floor))
                        .anyMatch(layer -> layer.newest().isAfter(base.from())
                                && floor.seconds() - layer.oldest().seconds() >= window);
    }
}
