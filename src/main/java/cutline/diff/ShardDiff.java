package cutline.diff;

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
import cutline.fold.CatalogEdit;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares one shard at a horizon with what it must hold, from the store and any {@link StandIn} for it. A key that no log names is as it was, so
 * a survey that finds nothing wrong proves the shard exact. It may build on an earlier survey, and then reads only the
 * log between the two; the result is the same.
 */
public final class ShardDiff implements AutoCloseable {
    /** A lookup mostly waits for the store, so memory bounds these and not processors. */
    private static final int LOOKUPS_AT_ONCE = Math.clamp(Budget.ofProcess().memoryBytes() >> 26, 4, 16);

    private static final int LOOKUP_KEYS = 2500;
    private static final int LOOKUP_BYTES = 4 << 20;

    private final ClusterAt past;
    private final ClusterAtHorizon present;
    private final String shard;
    private final Predicate<CollectionPair> indexesDiffer;
    private final BodyFile bodyFile;
    private final Map<UUID, OwnedRanges> shares = new HashMap<>();
    private final Repairs repairs = new Repairs();
    private final Multiset<UUID> wrong = ConcurrentHashMultiset.create();
    private final LongAdder wrongBytes = new LongAdder();
    private final Set<UUID> unfit = ConcurrentHashMap.newKeySet();
    private StandIn standIn = StandIn.NONE;
    private volatile boolean foundLargeDocuments;

    public ShardDiff(
            ClusterAt past,
            ClusterAtHorizon present,
            String shard,
            List<CollectionPair> collections,
            Predicate<CollectionPair> indexesDiffer,
            BodyFile bodyFile) {
        this.indexesDiffer = indexesDiffer;
        this.bodyFile = bodyFile;
        this.past = past;
        this.present = present;
        this.shard = shard;
        collections.stream()
                .filter(collection -> collection.shards().contains(shard))
                .forEach(collection -> shares.put(collection.uuid(), OwnedRanges.of(collection, shard)));
    }

    /** As {@link #run(ShardDiff)}. It throws {@link StandIn.Refuted} if the store contradicts {@code cheaper}, and is then of no use. */
    public void run(@Nullable ShardDiff earlier, StandIn cheaper) {
        standIn = cheaper;
        run(earlier);
    }

    /** Call it once. It uses up {@code earlier}, which must have had the same body file. */
    public void run(@Nullable ShardDiff earlier) {
        Set<UUID> carried = earlier == null ? Set.of() : carriedFrom(earlier);
        Set<UUID> fresh = Set.copyOf(Sets.difference(shares.keySet(), carried));
        ClusterTime from = earlier != null && fresh.isEmpty() ? earlier.horizon() : past.time();
        boolean large = !shares.isEmpty()
                && LargeDocuments.areIn(present.logRuns(shard, from).all());
        inTurnIf(large, () -> compare(earlier, carried, fresh));
    }

    private void compare(@Nullable ShardDiff earlier, Set<UUID> carried, Set<UUID> fresh) {
        try (KeyChanges changes = new KeyChanges();
                Cursor<SpilledRepair> known = earlier == null ? Cursor.of(List.of()) : earlier.repairs.take()) {
            if (earlier != null) {
                readOwnLog(carried, earlier.horizon(), changes);
            }
            readAllLogs(fresh, changes);
            try (Cursor<KeyChange> sorted = changes.take()) {
                judge(
                        sorted,
                        known.filter(repair -> carried.contains(repair.key().collection())));
            }
        }
    }

    /**
     * In place of {@link #run}: what its own log after {@code after} says may be wrong, with nothing looked up. It misses the
     * documents that changed only on other shards, and ids that two shards had.
     */
    public Damage estimate(ClusterTime after) {
        try (KeyChanges changes = new KeyChanges()) {
            readOwnLog(shares.keySet(), after, changes);
            try (Cursor<KeyChange> sorted = changes.take()) {
                sorted.forEachRemaining(change -> wrong.add(change.key().collection()));
            }
        }
        return damage(uuid -> wrong.contains(uuid) || !share(uuid).donors().isEmpty());
    }

    /** Whether {@link #estimate} can be used, which does not wait for a turn at large documents. */
    public boolean hasOnlySmallDocuments() {
        return !LargeDocuments.areIn(present.logRuns(shard, past.time()).all());
    }

    public ClusterTime horizon() {
        return present.horizon();
    }

    public Damage damage() {
        return damage(wrong::contains);
    }

    private Damage damage(Predicate<UUID> documentsDiffer) {
        List<UUID> damaged = shares.keySet().stream()
                .filter(uuid -> !unfit.contains(uuid))
                .filter(uuid -> documentsDiffer.test(uuid) || indexesDiffer.test(collection(uuid)))
                .toList();
        return new Damage(damaged.stream().mapToLong(wrong::count).sum(), damaged, List.copyOf(unfit), wrongBytes());
    }

    public long wrongBytes() {
        return wrongBytes.sum();
    }

    public boolean foundLargeDocuments() {
        return foundLargeDocuments;
    }

    /** Whether the shard owns any of this collection. */
    public boolean covers(UUID collection) {
        return shares.containsKey(collection);
    }

    public CollectionPair collection(UUID uuid) {
        return share(uuid).collection();
    }

    /** In key order. It can be called again, unless {@code visitor} has thrown. */
    public void visitWrong(Consumer<Repair> visitor) {
        repairs.visit(repair -> {
            if (repair.wrong()) {
                visitor.accept(repair.open(bodyFile));
            }
        });
    }

    @Override
    public void close() {
        repairs.close();
    }

    /** What a shard must hold depends on the ranges that it owns. */
    private Set<UUID> carriedFrom(ShardDiff earlier) {
        return shares.keySet().stream()
                .filter(uuid -> !earlier.horizon().isAfter(horizon())
                        && earlier.shares.containsKey(uuid)
                        && !earlier.unfit.contains(uuid)
                        && ownsTheSame(earlier.collection(uuid), collection(uuid)))
                .collect(Collectors.toSet());
    }

    private boolean ownsTheSame(CollectionPair earlier, CollectionPair later) {
        SetMultimap<String, String> moves = earlier.now().movesTo(later.now());
        return !moves.containsKey(shard) && !moves.containsValue(shard);
    }

    private void readAllLogs(Set<UUID> collections, KeyChanges changes) {
        readOwnLog(collections, past.time(), changes);
        collections.stream()
                .filter(uuid -> !share(uuid).donors().isEmpty())
                .forEach(uuid -> readOtherLogs(uuid, changes));
    }

    private void readOwnLog(Set<UUID> collections, ClusterTime after, KeyChanges changes) {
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

    /** A collection can leave a shard and come back under the same UUID, and no delete is logged for its documents. Nor is anything while it is excluded. */
    private Set<UUID> droppedHere(RunSet runs, Set<UUID> collections, ClusterTime after) {
        Set<Key> drops = Set.copyOf(present.changes(runs, KeyRange.of(Key.CATALOG), after)
                .filter(version -> version.kind() == Version.Kind.DELETE || CatalogEdit.isExclusion(version))
                .map(Version::key)
                .toList());
        return Set.copyOf(Sets.filter(collections, uuid -> drops.contains(Key.ofCatalogEntry(uuid))));
    }

    /** A document that did not arrive with its range was removed on the donor, or on any shard that had it between. */
    private void readOtherLogs(UUID collection, KeyChanges changes) {
        for (Group group : present.cluster().groups()) {
            if (!group.shard().equals(shard) && share(collection).mayHaveComeFrom(group.shard())) {
                RunSet runs = present.logRuns(group.shard(), past.time());
                if (wasExcluded(runs, collection)) {
                    unfit.add(collection);
                }
                KeyRange range = KeyRange.of(collection);
                inTurnIf(LargeDocuments.areIn(runs.in(range)), () -> {
                    try (Cursor<Version> versions = present.changes(runs, range, past.time())) {
                        changes.addForeign(versions);
                    }
                });
            }
        }
    }

    private boolean wasExcluded(RunSet runs, UUID collection) {
        return present.changes(runs, KeyRange.of(Key.CATALOG), past.time())
                .filter(CatalogEdit::isExclusion)
                .map(Version::key)
                .toList()
                .contains(Key.ofCatalogEntry(collection));
    }

    private void judge(Cursor<KeyChange> changes, Cursor<SpilledRepair> earlier) {
        PeekingIterator<SpilledRepair> known = Iterators.peekingIterator(earlier);
        try (InFlight<Boolean> lookups = new InFlight<>(LOOKUPS_AT_ONCE, _ -> {})) {
            // Another thread would wait for ever for the turn that this one has.
            Consumer<List<KeyChange>> lookUp =
                    LargeDocuments.hasTurn() ? this::lookUp : batch -> lookups.add(() -> lookUp(batch), true);
            Batcher<KeyChange> unknown = new Batcher<>(LOOKUP_KEYS, LOOKUP_BYTES, lookUp);
            changes.forEachRemaining(change -> {
                while (known.hasNext() && known.peek().key().compareTo(change.key()) < 0) {
                    note(known.next());
                }
                if (known.hasNext() && known.peek().key().equals(change.key())) {
                    revise(known.next(), change);
                } else {
                    unknown.add(change.key(), change, change.body().length);
                }
            });
            unknown.flush();
            known.forEachRemaining(this::note);
            lookups.drain();
        }
    }

    /** A key that has been put right is forgotten, so that later surveys take only as long as what is left. */
    private void revise(SpilledRepair earlier, KeyChange change) {
        SpilledRepair now = revised(earlier, change);
        if (now.wrong() || !earlier.wrong()) {
            note(now);
        }
    }

    private SpilledRepair revised(SpilledRepair earlier, KeyChange change) {
        byte[] body = bodyFile.get(earlier.body());
        Repair now = earlier.wanted()
                ? change.wanting(body)
                : change.wantingNothing(body, share(change.key().collection()).ownsNow());
        return earlier.needing(now.action());
    }

    private void lookUp(List<KeyChange> batch) {
        UUID uuid = batch.getFirst().key().collection();
        EarlierLookup earlierLookup =
                new EarlierLookup(past, share(uuid), batch, repair -> note(SpilledRepair.of(repair, bodyFile)));
        inTurnIf(earlierLookup.meetsLargeDocuments(shard), () -> {
            if (!earlierLookup.run(shard, standIn)) {
                unfit.add(uuid);
            }
        });
    }

    /** The caller of {@link #run} counts all of it as waiting, so there is no progress to show. */
    private static void inTurnIf(boolean large, Runnable work) {
        LargeDocuments.runInTurnIf(large, () -> {}, work);
    }

    private void note(SpilledRepair repair) {
        repairs.add(repair);
        if (repair.wrong()) {
            wrong.add(repair.key().collection());
            wrongBytes.add(repair.body().length());
            if (repair.body().length() > LargeDocuments.BYTES) {
                foundLargeDocuments = true;
            }
        }
    }

    private OwnedRanges share(UUID collection) {
        return Objects.requireNonNull(shares.get(collection));
    }
}
