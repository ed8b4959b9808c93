package cutline.archive;

import com.google.common.collect.Comparators;
import cutline.base.ClusterTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups that a store keeps beyond its log, and the policy that chooses them.
 *
 * @param shortening a policy that takes over later
 * @param lastChosen only a later backup can be chosen, so none is chosen twice
 * @param owed the periods whose backup was lost before it was written, and for which the next one stands in
 * @param backups oldest first
 */
public record KeptList(
        KeepPolicy policy,
        @Nullable Shortening shortening,
        ClusterTime lastChosen,
        List<KeepPolicy.Period> owed,
        List<KeptBackup> backups) {
    public static final KeptList EMPTY = new KeptList(KeepPolicy.NONE, null, ClusterTime.MIN, List.of(), List.of());

    public record Shortening(KeepPolicy policy, Instant from) {}

    public Optional<KeptBackup> backup(String id) {
        return backups.stream().filter(backup -> backup.id().equals(id)).findAny();
    }

    public Optional<KeptBackup> writtenAt(ClusterTime time) {
        return written().stream().filter(backup -> backup.time().equals(time)).findAny();
    }

    public List<KeptBackup> written() {
        return backups.stream().filter(KeptBackup::isWritten).toList();
    }

    public List<KeptBackup> unwritten() {
        return LedgerState.without(backups, KeptBackup::isWritten);
    }

    /** What holds once any shortening has begun. */
    public KeepPolicy agreedPolicy() {
        return shortening == null ? policy : shortening.policy();
    }

    public Instant expiryOf(KeptBackup backup) {
        Instant byPolicy = expiry(backup.time(), backup.firstOf());
        return Comparators.max(byPolicy, backup.outcome().heldUntil().orElse(byPolicy));
    }

    /** By when every backup up to {@code time} has expired, also one that is yet to be chosen. Empty if none is kept. */
    public Optional<Instant> lastExpiry(ClusterTime time) {
        Stream<Instant> ofChosen =
                backups.stream().filter(backup -> !backup.time().isAfter(time)).map(this::expiryOf);
        Stream<Instant> ofLater = Stream.of(expiry(time, periodsOf(time))).filter(end -> end.isAfter(time.instant()));
        return Stream.concat(ofChosen, ofLater).max(Comparator.naturalOrder());
    }

    /** Those of which a backup of {@code time} would be the first to be chosen. */
    public List<KeepPolicy.Period> periodsOf(ClusterTime time) {
        return !time.isAfter(lastChosen)
                ? List.of()
                : Stream.concat(owed.stream(), KeepPolicy.Period.begunBetween(lastChosen, time).stream())
                        .distinct()
                        .sorted()
                        .toList();
    }

    public KeptList withPolicy(KeepPolicy inForce, @Nullable Shortening later) {
        return new KeptList(inForce, later, lastChosen, owed, backups);
    }

    /** With the shortening in force, if its time has come. */
    public KeptList asOf(Instant now) {
        return shortening == null || now.isBefore(shortening.from()) ? this : withPolicy(shortening.policy(), null);
    }

    /** The next backup stands in for any period that this one was not chosen for. */
    public KeptList choosing(KeptBackup backup) {
        List<KeepPolicy.Period> unmet = backup.time().isAfter(lastChosen)
                ? LedgerState.without(periodsOf(backup.time()), backup.firstOf()::contains)
                : owed;
        List<KeptBackup> all = LedgerState.plus(backups, backup).stream()
                .sorted(Comparator.comparing(KeptBackup::time))
                .toList();
        return new KeptList(policy, shortening, lastChosen.max(backup.time()), unmet, all);
    }

    /** Changes nothing if that backup has gone meanwhile. */
    public KeptList withBases(String id, List<Base> bases) {
        return new KeptList(
                policy,
                shortening,
                lastChosen,
                owed,
                backups.stream()
                        .map(backup -> backup.id().equals(id) ? backup.withBases(bases) : backup)
                        .toList());
    }

    public KeptList expiring(Predicate<KeptBackup> over) {
        return new KeptList(policy, shortening, lastChosen, owed, LedgerState.without(backups, over));
    }

    /** The next backup stands in for any of those that was not written yet. */
    public KeptList without(Predicate<KeptBackup> gone) {
        Stream<KeepPolicy.Period> unmet =
                unwritten().stream().filter(gone).flatMap(backup -> backup.firstOf().stream());
        return new KeptList(
                policy,
                shortening,
                lastChosen,
                Stream.concat(owed.stream(), unmet).distinct().toList(),
                LedgerState.without(backups, gone));
    }

    private Instant expiry(ClusterTime time, List<KeepPolicy.Period> firstOf) {
        Instant end = policy.expiry(time, firstOf);
        return shortening == null
                ? end
                : Comparators.min(
                        end,
                        Comparators.max(shortening.from(), shortening.policy().expiry(time, firstOf)));
    }
}
