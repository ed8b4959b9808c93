package cutline.restore.files;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.restore.audit.StagingWrites;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Tripwire;
import cutline.restore.plan.Planned;
import cutline.restore.staging.StagingCopy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bson.BsonDocument;

/**
 * Follows one group's oplog from the moment that its tripwire was inserted. A write to staging after that is kept by the
 * members that have taken their files and lost on the rest, and no reading of one member shows it. So nothing can stand in
 * for a stretch that the oplog has lost, and the restore then fails.
 */
final class StagingWatch implements StagingSearch {

    private static final BsonDocument NO_ENTRY = Fields.of("op", "");
    /** A shard that loads a time series may send this to all shards. It changes no table, and is logged with or without its flag. */
    private static final BsonDocument ALLOWING_MIXED_BUCKETS = BsonDocument.parse("""
            {'o.collMod': {$exists: true}, $expr: {$setIsSubset: [
              {$map: {input: {$objectToArray: '$o'}, in: '$$this.k'}},
              ['collMod', 'timeseriesBucketsMayHaveMixedSchemaData']]}}""");

    private final Hosts hosts;
    private final Endpoint group;
    private final Map<UUID, StagingCopy> copies = new HashMap<>();
    private ClusterTime searchedTo;
    private Supplier<Predicate<Planned>> moved = () -> _ -> false;

    StagingWatch(Hosts hosts, Endpoint group, List<StagingCopy> copies, ClusterTime searchedTo) {
        this.hosts = hosts;
        this.group = group;
        this.searchedTo = searchedTo;
        copies.forEach(copy -> this.copies.put(copy.uuid(), copy));
    }

    /** After the arm, a copy that has been moved no longer matters; see {@link MovedStaging}. */
    StagingWatch leavingOut(Supplier<Predicate<Planned>> movedByNow) {
        moved = movedByNow;
        return this;
    }

    @Override
    public ClusterTime searchedTo() {
        return searchedTo;
    }

    /** Until the arm, members differ. So a command fails the restore too, as does any other change to the tripwire. */
    void searchBeforeArm(FileSwapPlan plan) {
        Set<UUID> adopted = new HashSet<>();
        plan.collections().forEach(collection -> adopted.add(collection.uuid()));
        StagingWrites oplog = new StagingWrites(hosts, group, adopted);
        ClusterTime now =
                requireNoWrite(oplog, Tripwire.armInOplog(plan.tripwire().uuid()));
        oplog.commanded(searchedTo, ALLOWING_MIXED_BUCKETS).stream().findAny().ifPresent(uuid -> {
            throw changed(uuid, "a command, while the members took their files");
        });
        searchedTo = now;
    }

    @Override
    public void searchDocuments() {
        amongUnmoved(() -> searchedTo = requireNoWrite(oplog(), NO_ENTRY));
    }

    /** A stale holder's commands are logged even if they change nothing, so after one the definition is compared again. */
    @Override
    public void search() {
        amongUnmoved(() -> {
            ClusterTime now = requireNoWrite(oplog(), NO_ENTRY);
            Set<UUID> commanded = oplog().commanded(searchedTo, NO_ENTRY);
            requireDefinitions(commanded);
            searchedTo = now;
        });
    }

    @Override
    public void searchDocumentsDuring(Runnable work, Consumer<ClusterTime> onSearched) {
        repeatDuring(work, () -> {
            searchDocuments();
            onSearched.accept(searchedTo);
        });
    }

    @Override
    public void searchDuring(Runnable work, Consumer<ClusterTime> onSearched) {
        repeatDuring(work, () -> {
            search();
            onSearched.accept(searchedTo);
        });
    }

    @Override
    public void requireDefinitions() {
        amongUnmoved(() -> requireDefinitions(copies.keySet()));
    }

    @Override
    public ClusterTime awaitMajority() {
        return group.awaitMajority();
    }

    private void amongUnmoved(Runnable check) {
        while (!copies.isEmpty()) {
            try {
                check.run();
                return;
            } catch (Failure changed) {
                Predicate<Planned> hasMoved = moved.get();
                if (!copies.values().removeIf(copy -> hasMoved.test(copy.planned()))) {
                    throw changed;
                }
            }
        }
    }

    /** For a transaction that was prepared before the tripwire and commits after it. */
    void requireNoneUncommitted() {
        oplog().firstUncommitted(searchedTo).ifPresent(write -> {
            throw changed(write.collection(), "a transaction at " + write.time());
        });
    }

    private void repeatDuring(Runnable work, Runnable search) {
        CountDownLatch ended = new CountDownLatch(1);
        Runnable working = () -> {
            work.run();
            ended.countDown();
        };
        Runnable searching = () -> {
            while (!copies.isEmpty() && !hasEnded(ended)) {
                search.run();
            }
        };
        Parallel.forEach(2, List.of(working, searching), Runnable::run);
    }

    private static boolean hasEnded(CountDownLatch work) {
        try {
            return work.await(SEARCH_EVERY.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    private void requireDefinitions(Set<UUID> collections) {
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                copies.values().stream()
                        .filter(copy -> collections.contains(copy.uuid()))
                        .toList(),
                StagingCopy::requireDefinition);
    }

    /** Returns how far it has surely looked: no election can put an entry before a time that a majority holds. */
    private ClusterTime requireNoWrite(StagingWrites oplog, BsonDocument expected) {
        ClusterTime now = group.awaitMajority();
        oplog.firstWrite(searchedTo, expected).ifPresent(write -> {
            throw changed(write.collection(), "a write at " + write.time());
        });
        return now;
    }

    private StagingWrites oplog() {
        return new StagingWrites(hosts, group, copies.keySet());
    }

    private Failure changed(UUID collection, String how) {
        StagingCopy copy = copies.get(collection);
        return copy == null
                ? new Failure("a client changed one of the restore's own collections (" + how + ")")
                : copy.changed(how);
    }
}
