package cutline.restore.rewind;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import cutline.archive.Group;
import cutline.archive.RunSet;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.InFlight;
import cutline.past.ClusterAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares one shard at a horizon with what it must hold, from the store alone. A key that no log names is as it was, so
 * a survey that finds nothing wrong proves the shard exact. It may build on an earlier survey, and then reads only the
 * log between the two; the result is the same.
 */
final class Survey implements AutoCloseable {
    /** A lookup mostly waits for the store, so memory bounds these and not processors. */
    private static final int LOOKUPS_AT_ONCE = Math.clamp(Budget.ofProcess().memoryBytes() >> 26, 4, 16);

    private static final int LOOKUP_KEYS = 2500;
    private static final int LOOKUP_BYTES = 4 << 20;

    private final ClusterAt past;
    private final Present present;
    private final String shard;
    private final Shelf shelf;
    private final Map<UUID, Share> shares = new HashMap<>();
    private final Findings findings = new Findings();
    private final Multiset<UUID> wrong = ConcurrentHashMultiset.create();
    private final LongAdder wrongBytes = new LongAdder();
    private final Set<UUID> unfit = ConcurrentHashMap.newKeySet();
    private volatile boolean foundLargeDocuments;

    Survey(ClusterAt past, Present present, String shard, List<Kept> collections, Shelf shelf) {
        this.shelf = shelf;
        this.past = past;
        this.present = present;
        this.shard = shard;
        collections.stream()
                .filter(collection -> collection.shards().contains(shard))
                .forEach(collection -> shares.put(collection.uuid(), Share.of(collection, shard)));
    }

    /** Call it once. It uses up {@code earlier}, which must have had the same shelf. */
    void run(@Nullable Survey earlier) {
        Set<UUID> carried = earlier == null ? Set.of() : carriedFrom(earlier);
        Set<UUID> fresh = Set.copyOf(Sets.difference(shares.keySet(), carried));
        ClusterTime from = earlier != null && fresh.isEmpty() ? earlier.horizon() : past.time();
        boolean large = !shares.isEmpty()
                && LargeDocuments.areIn(present.logRuns(shard, from).all());
        inTurnIf(large, () -> compare(earlier, carried, fresh));
    }

    private void compare(@Nullable Survey earlier, Set<UUID> carried, Set<UUID> fresh) {
        try (Changes changes = new Changes();
                Cursor<Filed> known = earlier == null ? Cursor.of(List.of()) : earlier.findings.take()) {
            if (earlier != null) {
                readOwnLog(carried, earlier.horizon(), changes);
            }
            readOwnLog(fresh, past.time(), changes);
            fresh.stream()
                    .filter(uuid -> !share(uuid).donors().isEmpty())
                    .forEach(uuid -> readOtherLogs(uuid, changes));
            try (Cursor<Change> sorted = changes.take()) {
                judge(
                        sorted,
                        known.filter(finding -> carried.contains(finding.key().collection())));
            }
        }
    }

    ClusterTime horizon() {
        return present.horizon();
    }

    Damage damage() {
        List<UUID> damaged = shares.keySet().stream()
                .filter(uuid -> !unfit.contains(uuid))
                .filter(uuid -> wrong.contains(uuid)
                        || !share(uuid).collection().indexChanges(shard).isEmpty())
                .toList();
        return new Damage(damaged.stream().mapToLong(wrong::count).sum(), damaged, List.copyOf(unfit));
    }

    long wrongBytes() {
        return wrongBytes.sum();
    }

    boolean foundLargeDocuments() {
        return foundLargeDocuments;
    }

    Kept collection(UUID uuid) {
        return share(uuid).collection();
    }

    /** In key order. It can be called again, unless {@code visitor} has thrown. */
    void visitWrong(Consumer<Finding> visitor) {
        findings.visit(finding -> {
            if (finding.wrong()) {
                visitor.accept(finding.open(shelf));
            }
        });
    }

    @Override
    public void close() {
        findings.close();
    }

    /** What a shard must hold depends on the ranges that it owns. */
    private Set<UUID> carriedFrom(Survey earlier) {
        return shares.keySet().stream()
                .filter(uuid -> !earlier.horizon().isAfter(horizon())
                        && earlier.shares.containsKey(uuid)
                        && !earlier.unfit.contains(uuid)
                        && ownsTheSame(earlier.collection(uuid), collection(uuid)))
                .collect(Collectors.toSet());
    }

    private boolean ownsTheSame(Kept earlier, Kept later) {
        SetMultimap<String, String> moves = earlier.now().movesTo(later.now());
        return !moves.containsKey(shard) && !moves.containsValue(shard);
    }

    private void readOwnLog(Set<UUID> collections, ClusterTime after, Changes changes) {
        if (collections.isEmpty()) {
            return;
        }
        RunSet runs = present.logRuns(shard, after);
        unfit.addAll(droppedHere(runs, collections, after));
        Set<UUID> inPlace = Set.copyOf(Sets.difference(collections, unfit));
        Set<UUID> fragile =
                Set.copyOf(Sets.filter(inPlace, uuid -> !collection(uuid).takesDocumentsBack()));
        changes.addOwn(
                present.changes(runs, KeyRange.spanning(collections), after).filter(version -> {
                    UUID uuid = version.key().collection();
                    if (fragile.contains(uuid)) {
                        unfit.add(uuid);
                        return false;
                    }
                    return inPlace.contains(uuid);
                }));
    }

    /** A collection can leave a shard and come back under the same UUID, and no delete is logged for its documents. */
    private Set<UUID> droppedHere(RunSet runs, Set<UUID> collections, ClusterTime after) {
        Set<Key> drops = Set.copyOf(present.changes(runs, KeyRange.of(Key.CATALOG), after)
                .filter(version -> version.kind() == Version.Kind.DELETE)
                .map(Version::key)
                .toList());
        return Set.copyOf(Sets.filter(collections, uuid -> drops.contains(Key.ofCatalogEntry(uuid))));
    }

    /** A document that did not arrive with its range was removed on the donor, or on any shard that had it between. */
    private void readOtherLogs(UUID collection, Changes changes) {
        for (Group group : present.cluster().groups()) {
            if (!group.shard().equals(shard)) {
                RunSet runs = present.logRuns(group.shard(), past.time());
                KeyRange range = KeyRange.of(collection);
                inTurnIf(LargeDocuments.areIn(runs.in(range)), () -> {
                    try (Cursor<Version> versions = present.changes(runs, range, past.time())) {
                        changes.addForeign(versions);
                    }
                });
            }
        }
    }

    private void judge(Cursor<Change> changes, Cursor<Filed> earlier) {
        PeekingIterator<Filed> known = Iterators.peekingIterator(earlier);
        try (InFlight<Boolean> lookups = new InFlight<>(LOOKUPS_AT_ONCE, _ -> {})) {
            // Another thread would wait for ever for the turn that this one has.
            Consumer<List<Change>> lookUp =
                    LargeDocuments.hasTurn() ? this::recall : batch -> lookups.add(() -> recall(batch), true);
            Batcher<Change> unknown = new Batcher<>(LOOKUP_KEYS, LOOKUP_BYTES, lookUp);
            changes.forEachRemaining(change -> {
                while (known.hasNext() && known.peek().key().compareTo(change.key()) < 0) {
                    note(known.next());
                }
                if (known.hasNext() && known.peek().key().equals(change.key())) {
                    note(revised(known.next(), change));
                } else {
                    unknown.add(change.key(), change, change.body().length);
                }
            });
            unknown.flush();
            known.forEachRemaining(this::note);
            lookups.drain();
        }
    }

    private Filed revised(Filed earlier, Change change) {
        byte[] body = shelf.get(earlier.body());
        Finding now = earlier.wanted()
                ? change.wanting(body)
                : change.wantingNothing(body, share(change.key().collection()).ownsNow());
        return earlier.needing(now.remedy());
    }

    private void recall(List<Change> batch) {
        UUID uuid = batch.getFirst().key().collection();
        Recall recall = new Recall(past, share(uuid), batch, finding -> note(Filed.of(finding, shelf)));
        inTurnIf(recall.meetsLargeDocuments(shard), () -> {
            if (!recall.run(shard)) {
                unfit.add(uuid);
            }
        });
    }

    /** The caller of {@link #run} counts all of it as waiting, so there is no progress to show. */
    private static void inTurnIf(boolean large, Runnable work) {
        LargeDocuments.runInTurnIf(large, () -> {}, work);
    }

    private void note(Filed finding) {
        findings.add(finding);
        if (finding.wrong()) {
            wrong.add(finding.key().collection());
            wrongBytes.add(finding.body().length());
            if (finding.body().length() > LargeDocuments.BYTES) {
                foundLargeDocuments = true;
            }
        }
    }

    private Share share(UUID collection) {
        return Objects.requireNonNull(shares.get(collection));
    }
}
