package cutline.retention;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Erasures;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Manifest;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.chain.Sequence;
import cutline.control.Control;
import cutline.control.Goals;
import cutline.control.KeptLocks;
import cutline.control.KeptLocks.Lock;
import cutline.control.RowCopies;
import cutline.owner.StoreIds;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectLocks;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Locks what the kept backups need until each expires: its bases, and the records through which a reader finds them. Every step can
 * be repeated, also by a stale holder, as a lock only ever grows.
 */
public record KeptLocking(
        Control control,
        StoreAddress address,
        Archive archive,
        Clock clock,
        Runnable progressed,
        Consumer<String> events) {
    private static final List<String> SMALL_FOLDERS =
            List.of(StoreIds.FOLDER, RowCopies.TTL_FOLDER, RowCopies.DEFERRALS_FOLDER);

    /** Leaves nothing to do, unless it throws. */
    public void lockAll() {
        boolean isOn = Goals.of(control).locksKept();
        KeptLocks noted = KeptLocks.of(control, address);
        if (!isOn && noted.runningAt(clock.now()).isEmpty()) {
            return;
        }
        KeptList kept = archive.keptBackups().read();
        List<KeptBackup> wanted = kept.written().stream()
                .filter(backup -> isOn && kept.expiryOf(backup).isAfter(clock.now()))
                .toList();
        // A lock outlasts '--lock off', a shorter policy and a delete.
        KeptLocks planned = noted;
        for (KeptBackup backup : wanted) {
            planned = planned.with(new Lock(backup.id(), backup.time(), kept.expiryOf(backup), false), clock.now());
        }
        List<Lock> held = planned.runningAt(clock.now());
        if (held.isEmpty()) {
            return;
        }
        try (ObjectLocks locks = Stores.locks(address)) {
            checkNote(locks, noted, wanted);
            lockRecords(locks, held);
            KeptLocks done = KeptLocks.of(control, address);
            List<RuntimeException> damage = new ArrayList<>();
            for (KeptBackup backup : wanted) {
                try {
                    if (!done.covers(backup.id(), kept.expiryOf(backup))) {
                        lockBases(locks, backup, kept.expiryOf(backup));
                    }
                } catch (Damaged | MissingObject unreadable) {
                    damage.add(unreadable); // It must not keep the others unlocked.
                }
            }
            if (!damage.isEmpty()) {
                throw damage.getFirst();
            }
        }
    }

    /** The bucket may have been filled anew from a copy, which has no locks. One object speaks for each backup. */
    private void checkNote(ObjectLocks locks, KeptLocks noted, List<KeptBackup> backups) {
        for (KeptBackup backup : backups) {
            String manifest = backup.outcome().bases().getLast().manifest();
            noted.on(backup.id())
                    .filter(lock -> lock.whole() && !locks.isLocked(manifest, lock.until()))
                    .ifPresent(lost -> KeptLocks.change(control, address, saved -> saved.doubting(lost::equals)));
            progressed.run();
        }
    }

    private void lockBases(ObjectLocks locks, KeptBackup backup, Instant until) {
        // First, so that 'forget' never promises an earlier date.
        note(new Lock(backup.id(), backup.time(), until, false));
        for (Base base : backup.outcome().bases()) {
            Stream<String> runs = new Manifest(archive.store(), base.manifest())
                    .runs().stream().map(RunRef::object);
            lock(
                    locks,
                    Stream.concat(Stream.of(base.manifest()), runs).distinct().toList(),
                    until);
        }
        note(new Lock(backup.id(), backup.time(), until, true));
        events.accept("kept backup " + backup.id() + " is locked until " + until);
    }

    /**
     * The ledger changes all the time, so it is locked again only when the floor passes a kept backup: a reader looks among those
     * only below it. Later withdrawals and erasures must outlive the backups too, or a wipe would undo them.
     */
    private void lockRecords(ObjectLocks locks, List<Lock> held) {
        ClusterTime floor = archive.ledger().read().floor();
        SortedMap<String, String> newest = Sequence.newestInEachFolder(archive.store());
        List<String> erasures = keysIn(Erasures.FOLDER).toList();
        Stream<String> backups = held.stream()
                .map(lock -> lock.backup() + lock.until() + lock.time().isBefore(floor))
                .sorted();
        Stream<String> others = newest.values().stream().filter(key -> !key.startsWith(Archive.LEDGER + "/"));
        String records = Hashing.sha256()
                .hashString(
                        Streams.concat(backups, others, erasures.stream())
                                .toList()
                                .toString(),
                        StandardCharsets.UTF_8)
                .toString();
        if (KeptLocks.of(control, address).records().equals(records)) {
            return;
        }
        Instant last =
                held.stream().map(Lock::until).max(Comparator.naturalOrder()).orElseThrow();
        lock(
                locks,
                Streams.concat(
                                Stream.of(ObjectLocks.MARK, Stores.FIRST_LEDGER),
                                newest.values().stream(),
                                SMALL_FOLDERS.stream().flatMap(this::keysIn))
                        .distinct()
                        .toList(),
                last);
        // An id may name a person, so it stays no longer than the backups that have the document.
        for (String erasure : erasures) {
            held.stream()
                    .filter(lock -> !lock.time().isAfter(Erasures.lastTimeOf(erasure)))
                    .map(Lock::until)
                    .max(Comparator.naturalOrder())
                    .ifPresent(until -> lock(locks, List.of(erasure), until));
        }
        KeptLocks.change(control, address, saved -> saved.withRecords(records));
    }

    private void lock(ObjectLocks locks, Collection<String> keys, Instant until) {
        archive.store().each(keys, key -> {
            locks.lock(key, until);
            progressed.run();
            return key;
        });
    }

    private void note(Lock lock) {
        KeptLocks.change(control, address, saved -> saved.with(lock, clock.now()));
    }

    private Stream<String> keysIn(String folder) {
        return archive.store().list(folder).stream().map(Listed::key);
    }
}
