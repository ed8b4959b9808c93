package cutline.archive;

import cutline.base.ClusterTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Which copy from the database each base of a group descends from. A copy can hold what the log lacks, so it overrules every
 * later base of an older line. Compaction writes such bases while the copy's backup is still running.
 */
final class Lines {
    private final Map<Base, ClusterTime> lines = new LinkedHashMap<>();
    private final List<Outcome> backups;
    private final Layers layers;
    private final Supplier<List<Withdrawal>> withdrawn;

    /** {@code stored} is in order of time. {@code withdrawn} is asked only about a base that an older release wrote. */
    Lines(List<Base> stored, List<Outcome> backups, Layers layers, Supplier<List<Withdrawal>> withdrawn) {
        this.withdrawn = withdrawn;
        this.backups = backups;
        this.layers = layers;
        ClusterTime newest = ClusterTime.MIN;
        Base copy = null;
        Base overtaker = null;
        for (Base base : stored) {
            ClusterTime line = base.line();
            if (!layers.bases().contains(base)) {
                if (base.from().isBefore(layers.expired())) {
                    // An earlier release's compactor lets the log of a copy go for the very bases that this would
                    // overrule.
                    lines.put(base, base.from());
                    continue;
                }
                copy = base;
                overtaker = null;
                line = base.from();
            } else if (line == null
                    && copy != null
                    && copy.epoch() == base.epoch()
                    && (mayHaveOvertaken(base, copy) || (overtaker != null && follows(base, overtaker, copy)))
                    && !standsInFor(base, copy)) {
                overtaker = base;
                continue;
            }
            if (line == null || !line.isBefore(newest)) {
                newest = Objects.requireNonNullElse(line, newest);
                lines.put(base, newest);
            }
        }
    }

    /** The bases that no copy overrules, in order of time. */
    List<Base> standing() {
        return List.copyOf(lines.keySet());
    }

    /** Where an older release wrote no line, this is the newest that is known to come before the base. */
    ClusterTime of(Base standing) {
        return Objects.requireNonNull(lines.get(standing));
    }

    /** Whether damage keeps the copy from reaching that base's time. Nothing stands in for one that may have mended wrong history. */
    private boolean standsInFor(Base unmarked, Base copy) {
        List<BadHistory> causes = withdrawn.get().stream()
                .map(Withdrawal::cause)
                .filter(Objects::nonNull)
                .filter(bad -> bad.group().equals(copy.group()))
                .toList();
        return causes.stream()
                        .noneMatch(bad -> bad.kind() == BadHistory.Kind.WRONG
                                && bad.latest().isBefore(copy.from()))
                && causes.stream()
                        .anyMatch(bad -> bad.kind() == BadHistory.Kind.DAMAGED
                                && !bad.latest().isBefore(copy.from())
                                && bad.latest().isBefore(unmarked.from()));
    }

    private boolean mayHaveOvertaken(Base unmarked, Base copy) {
        return unmarked.time().isAfter(copy.time())
                && backups.stream()
                        .filter(backup -> backup.bases().contains(copy))
                        .map(backup -> cutOf(backup).max(ClusterTime.endOfSecond(backup.endedAt())))
                        .anyMatch(end -> !unmarked.time().isAfter(end));
    }

    /**
     * Whether it was folded from {@code overtaker} and the log alone. It must stand if it may be all that is left of a later
     * copy, or of the source of a restore by files.
     */
    private boolean follows(Base unmarked, Base overtaker, Base copy) {
        boolean mayHoldAFill = layers.layers().stream()
                .filter(Layer::changesCatalog)
                .anyMatch(layer -> layer.newest().isAfter(overtaker.time())
                        && !layer.oldest().isAfter(unmarked.time()));
        ClusterTime lastCut = copy.time();
        for (Outcome backup : backups) {
            if (cutOf(backup).isAfter(lastCut)) {
                boolean mayHaveLostItsCopy = backup.bytesRead() > 0
                        && backup.bases().stream().map(Base::group).noneMatch(copy.group()::equals);
                if (mayHaveLostItsCopy && unmarked.time().isAfter(lastCut)) {
                    return false;
                }
                lastCut = cutOf(backup);
            }
        }
        return !mayHoldAFill;
    }

    private static ClusterTime cutOf(Outcome backup) {
        return Objects.requireNonNullElse(backup.time(), ClusterTime.MIN);
    }
}
