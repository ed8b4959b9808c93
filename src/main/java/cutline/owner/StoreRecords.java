package cutline.owner;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import cutline.archive.Archive;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.LedgerState;
import cutline.archive.Outcome;
import cutline.archive.Withdrawal;
import cutline.archive.Withdrawals;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Refused;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.control.BackupRules;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.oplog.ExcludedNames;
import cutline.store.ObjectStore.Listed;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's copy of the decisions that its store holds and no oplog repeats: withdrawals, exclusions and the keep policy. It
 * follows a store that still has the versions that it was taken from. Any other store is a copy or has been put back, and is
 * given what it lacks.
 */
public final class StoreRecords {
    private static final List<String> FOLDERS = List.of(Archive.WITHDRAWALS, Archive.EXCLUSIONS, Archive.KEPT);

    private final Control control;
    private final Rows<Seen> rows;
    private final Archive archive;
    private final ExpiredWithdrawals expired;

    /**
     * @param versions the newest of each folder that had one
     * @param setAside the withdrawals of an earlier store, while this one started afresh; a copy may still have their times
     */
    public record Seen(
            List<Version> versions,
            List<Withdrawal> withdrawn,
            List<Withdrawal> setAside,
            List<String> excluded,
            KeepPolicy keep) {}

    /** @param checksum null if it could not be read */
    public record Version(String key, @Nullable Integer checksum) {}

    public StoreRecords(Control control, Archive archive) {
        this.rows = new Rows<>(control.table(), "store-records", Seen.class);
        this.control = control;
        this.archive = archive;
        this.expired = new ExpiredWithdrawals(control);
    }

    /** What the cluster has withdrawn of the store's times, and the store does not know of. Nothing, if it is another cluster's. */
    public List<Withdrawal> withdrawalsThatStoreLacks() {
        return unknownToStore(decided());
    }

    /** All that the cluster holds against this store and its copies. Nothing, if it is another cluster's. */
    public List<Withdrawal> withdrawalsInCluster() {
        return isOwn(archive.ledger().read()) ? decided() : List.of();
    }

    /** Puts times back in the cluster's rows, which may be all that still has them withdrawn. */
    public void reverse(Withdrawal asked) {
        if (withdrawalsInCluster().isEmpty()) {
            return;
        }
        UnaryOperator<List<Withdrawal>> rest =
                all -> Withdrawals.reversed(all, asked.after(), asked.through(), asked.only());
        expired.change(rest);
        rows.update(
                Rows.ONLY,
                seen -> new Seen(
                        seen.versions(),
                        rest.apply(seen.withdrawn()),
                        rest.apply(seen.setAside()),
                        seen.excluded(),
                        seen.keep()));
    }

    private boolean isOwn(LedgerState ledger) {
        return ledger.leadingGroup().filter(new EarlierStores(control)::isOwn).isPresent();
    }

    private List<Withdrawal> decided() {
        List<Withdrawal> decided = new ArrayList<>(expired.all());
        rows.value(Rows.ONLY)
                .ifPresent(seen -> Iterables.addAll(decided, Iterables.concat(seen.setAside(), seen.withdrawn())));
        return decided;
    }

    private List<Withdrawal> unknownToStore(List<Withdrawal> decided) {
        if (decided.isEmpty() || archive.withdrawals().read().containsAll(decided)) {
            return List.of();
        }
        LedgerState ledger = archive.contents();
        if (!isOwn(ledger)) {
            return List.of();
        }
        List<ClusterTime> kept = archive.keptBackups().read().written().stream()
                .map(KeptBackup::time)
                .toList();
        return archive.withdrawals()
                .neverSeenOf(decided.stream()
                        .filter(each -> kept.stream().anyMatch(each::wasMadeAbout) || mayBeInWindow(each, ledger))
                        .toList());
    }

    /** A store that began after a withdrawal was made has none of its times. */
    private static boolean mayBeInWindow(Withdrawal withdrawal, LedgerState ledger) {

        return !withdrawal.through().isBefore(ledger.floor())
                && ledger.backups().stream()
                        .anyMatch(backup -> backup.endedAt().isBefore(withdrawal.madeAt())
                                || (backup.time() != null && !backup.time().isAfter(withdrawal.lastKnownBad())));
    }

    /** Whether the store lacks something that the cluster has seen in it, or in the one before. */
    boolean isStoreBehind() {
        return rows.value(Rows.ONLY).filter(seen -> !lost(seen).isEmpty()).isPresent();
    }

    /**
     * Whether the exclusions have changed in a future that the cluster has lost with its disks. The version's number alone would
     * not show that, as a store that was left has a count of its own.
     */
    boolean hasLaterExclusions() {
        String folder = Archive.EXCLUSIONS + "/";
        Optional<Seen> seen = rows.value(Rows.ONLY);
        List<Listed> newest = archive.store().list(folder, 1);
        if (seen.isEmpty()
                || newest.isEmpty()
                || seen.get().versions().stream()
                        .map(Version::key)
                        // Later versions sort first.
                        .anyMatch(key -> key.startsWith(folder)
                                && key.compareTo(newest.getFirst().key()) <= 0)) {
            return false;
        }
        return logGoesBeyond(
                control.ruleRows().get(Rows.ONLY).map(Row::writtenAt).orElse(Instant.EPOCH));
    }

    boolean logGoesBeyond(Instant time) {
        return archive.ledger()
                .read()
                .leadingGroup()
                .filter(group ->
                        archive.log(group.id()).tail().state().settled().seconds() > time.getEpochSecond())
                .isPresent();
    }

    /** For old disks that go on with no {@code init}, whose rules would name what the agents no longer follow. */
    void adoptLaterExclusions() {
        if (hasLaterExclusions()) {
            BackupRules rules = control.rules();
            control.ruleRows()
                    .put(
                            Rows.ONLY,
                            rules.storing(
                                    rules.keep(), archive.exclusions().read().names()));
        }
    }

    /** Gives the store what it has lost, and the cluster what is new. Anyone may call it at any time. */
    public void reconcile() {
        follow(this::restore);
        unknownToStore(expired.all()).forEach(archive.withdrawals()::withdraw);
    }

    /** The same after a change of the exclusions and the keep policy, which stand as the store has them. */
    void adoptSettings() {
        follow(seen -> withdrawAgain(seen, lost(seen)));
    }

    private void follow(Function<Seen, List<Withdrawal>> giveBack) {
        while (true) {
            Optional<Row<Seen>> row = rows.get(Rows.ONLY);
            Seen now = read(row.map(Row::value).map(giveBack).orElse(List.of()));
            row.ifPresent(before -> expired.note(before.value().withdrawn(), now.withdrawn(), archive));
            if (row.map(Row::value).equals(Optional.of(now))
                    || rows.writeOver(row, Rows.ONLY, now).isPresent()) {
                return;
            }
        }
    }

    /** Returns the withdrawals to set aside. */
    private List<Withdrawal> restore(Seen seen) {
        Set<String> lost = lost(seen);
        if (!lost.isEmpty()) {
            // Neither 'copy' nor an earlier release looks for the spare of a version that is gone.
            archive.withdrawals().mend();
            archive.keptBackups().mend();
        }
        List<Withdrawal> setAside = withdrawAgain(seen, lost);
        if (lost.contains(Archive.EXCLUSIONS)) {
            excludeAgain(seen);
        }
        if (lost.contains(Archive.KEPT)) {
            archive.keptBackups().update(list -> keepingAtLeast(seen.keep(), list));
        }
        return setAside;
    }

    /** It ends with a reading of the rules, as {@code init} may have changed both sides meanwhile. */
    private void excludeAgain(Seen seen) {
        while (true) {
            Sequence.Numbered<ExcludedNames> stored = archive.exclusions().last();
            List<String> names = control.ruleRows()
                    .value(Rows.ONLY)
                    .map(BackupRules::excluded)
                    .orElse(seen.excluded());
            if (names.equals(stored.value().names())) {
                return;
            }
            archive.exclusions().replace(stored, names);
        }
    }

    /** Returns those that the store was not given, because it started afresh and will never have their times. */
    private List<Withdrawal> withdrawAgain(Seen seen, Set<String> lost) {
        List<Withdrawal> dropped = lost.contains(Archive.WITHDRAWALS) ? seen.withdrawn() : List.of();
        if (dropped.isEmpty() && seen.setAside().isEmpty()) {
            return List.of();
        }
        List<Outcome> backups = archive.ledger().read().backups();
        List<Withdrawal> held = archive.withdrawals().read();
        List<Withdrawal> setAside = new ArrayList<>();
        for (Withdrawal each : Sets.newLinkedHashSet(Iterables.concat(seen.setAside(), dropped))) {
            boolean mayHaveItsTimes = backups.stream()
                    .anyMatch(
                            backup -> dropped.contains(each) || backup.endedAt().isBefore(each.madeAt()));
            if (!mayHaveItsTimes) {
                setAside.add(each);
            } else if (held.stream().noneMatch(known -> includes(known, each))) {
                archive.withdrawals().withdraw(each);
            }
        }
        return setAside;
    }

    private static boolean includes(Withdrawal known, Withdrawal other) {
        return Objects.equals(known.cause(), other.cause()) && known.covers(other);
    }

    /** Nobody has agreed to give up what this store keeps. */
    private static KeptList keepingAtLeast(KeepPolicy least, KeptList list) {
        KeptList.Shortening later = list.shortening();
        return list.withPolicy(
                list.policy().max(least),
                later == null ? null : new KeptList.Shortening(later.policy().max(least), later.from()));
    }

    private Set<String> lost(Seen seen) {
        return seen.versions().stream()
                .filter(version -> !isHeld(version))
                .map(version -> version.key().substring(0, version.key().indexOf('/')))
                .collect(Collectors.toSet());
    }

    /** No version is ever deleted, but its number is used again in a store that has gone back. */
    private boolean isHeld(Version version) {
        return !archive.store().list(version.key(), 1).isEmpty()
                && (version.checksum() == null
                        || checksumOf(version.key())
                                .map(version.checksum()::equals)
                                .orElse(true));
    }

    /** Damage is to one store's objects, so its withdrawals are no concern of another's. */
    private Seen read(List<Withdrawal> setAside) {
        while (true) {
            List<String> keys = newestKeys();
            Seen seen = new Seen(
                    keys.stream()
                            .map(key -> new Version(key, checksumOf(key).orElse(null)))
                            .toList(),
                    archive.withdrawals().read().stream()
                            .filter(each -> !each.isForDamage() && !each.isForKeptBackup())
                            .toList(),
                    setAside,
                    archive.exclusions().read().names(),
                    archive.keptBackups().read().agreedPolicy());
            if (newestKeys().equals(keys)) {
                return seen;
            }
        }
    }

    private List<String> newestKeys() {
        return archive.store().each(FOLDERS, folder -> archive.store().list(folder + "/", 1)).stream()
                .flatMap(List::stream)
                .map(Listed::key)
                .toList();
    }

    private Optional<Integer> checksumOf(String key) {
        try {
            return StoredForm.raw()
                    .get(archive.store(), key)
                    .map(document -> Hashing.crc32c()
                            .hashBytes(document.getByteBuffer().asNIO())
                            .asInt());
        } catch (Damaged | Refused unreadable) {
            return Optional.empty();
        }
    }
}
