package cutline.restore.route;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.past.Name;
import cutline.restore.audit.PrimaryMoves;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Terms;
import cutline.restore.schema.Donor;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.MoveBars;
import cutline.restore.schema.RoutingEntries;
import cutline.restore.schema.RoutingEntries.Decided;
import cutline.restore.schema.RoutingEntries.Rename;
import cutline.restore.schema.ShardCatalogs;
import cutline.restore.schema.ShardRouting;
import cutline.restore.schema.Zones;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renames many sharded collections together, under the write block. The server's own rename takes the whole cluster through
 * a dozen rounds for each. Here all share one round of each step. See journal/renames-together.md.
 *
 * <ol>
 *   <li>The collections that will be replaced are frozen, and their migrations are ended.
 *   <li>{@link MoveBars} keep {@code movePrimary} out, and one that is running is waited for.
 *   <li>The {@link RoutingEntries} take the new names. From here on the renames can only be finished.
 *   <li>Each shard that knows something else under those names is taught, which turns stale routers away.
 *   <li>Each shard renames its own copies.
 *   <li>The entries allow migrations again.
 * </ol>
 *
 * Every step names its collections by their UUIDs, so any number of agents may be at it at once, or late.
 */
record ShardedRenames(Hosts hosts) {
    private static final Logger LOG = LoggerFactory.getLogger(ShardedRenames.class);
    private static final RetryPolicy<Boolean> UNTIL_ENDED = RetryPolicy.<Boolean>builder()
            .handleResult(false)
            .abortOn(RuntimeException.class)
            .withDelay(Duration.ofMillis(100))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofMinutes(1))
            .build();

    /** Fails unless the config group and every shard then have each collection under its new name. */
    void perform(List<Rename> renames) {
        if (renames.isEmpty()) {
            return;
        }
        Set<String> databases = databasesOf(renames);
        List<Consumer<List<Rename>>> first = List.of(this::clearZones, this::endMigrations, this::barMoves);
        Parallel.forEach(first.size(), first, step -> step.accept(renames));
        new RoutingEntries(hosts).decide(renames);
        Set<Name> own = renames.stream().map(Rename::from).collect(Collectors.toSet());
        finish(own::contains, refused -> {
            throw refused;
        });
        requireDone(renames, databases);
    }

    /**
     * After a restore has failed: finishes those that were decided, for the staging names that pass {@code staging}. Returns the
     * staging that those need which a shard has not followed. They are no failure, as that would stop every later restore too.
     */
    Set<Name> finishLeftovers(Predicate<Name> staging) {
        RoutingEntries entries = new RoutingEntries(hosts);
        entries.closeUndecided(staging);
        entries.thawOutgoing(staging);
        return finish(staging, refused -> LOG.warn("a shard has not followed a rename: {}", refused.getMessage()))
                .stream()
                .flatMap(left -> Stream.of(left, MoveBars.beside(left)))
                .collect(Collectors.toSet());
    }

    /**
     * A migration goes by name, so it would put the old collection's documents into the new one. And a donor that finds another
     * collection under the name forgets its migration, and leaves the recipient refusing that name's reads and writes for ever.
     */
    private void endMigrations(List<Rename> renames) {
        List<UUID> outgoing = renames.stream()
                .flatMap(each -> Stream.ofNullable(each.outgoing()))
                .toList();
        if (outgoing.isEmpty()) {
            return;
        }
        new RoutingEntries(hosts).freezeOutgoing(renames);
        List<Endpoint> groups = hosts.dataGroups();
        durably(
                groups,
                () -> Parallel.forEach(Hosts.GROUPS_AT_ONCE, Lists.transform(groups, Donor::new), donor -> {
                    List<BsonValue> begun = donor.operations();
                    begun.forEach(donor::abort);
                    if (!Failsafe.with(UNTIL_ENDED)
                            .get(() -> Collections.disjoint(begun, donor.operations())
                                    && donor.recordsOf(outgoing).isEmpty())) {
                        throw new MongoException("a migration of a collection that is to be replaced has not ended");
                    }
                }));
    }

    /** A move would take a copy that the config group no longer lists under its name for an unsharded collection. */
    private void barMoves(List<Rename> renames) {
        MoveBars bars = new MoveBars(
                hosts,
                renames.stream().map(each -> MoveBars.beside(each.from())).collect(Collectors.toSet()));
        durably(
                hosts.dataGroups(),
                () -> Endpoint.retrying(() -> {
                    if (!bars.placeWhile(() -> !new PrimaryMoves(hosts).isRunning(databasesOf(renames)::contains))) {
                        throw new MongoException(ErrorCodes.MOVE_PRIMARY_IN_PROGRESS, "a movePrimary is running");
                    }
                    return true;
                }));
    }

    /** Those of the collections that go. They are by the old shard key. */
    private void clearZones(List<Rename> renames) {
        Zones zones = new Zones(hosts);
        Set<Name> zoned = zones.namesWithRanges();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                renames.stream().filter(each -> zoned.contains(each.to())).toList(),
                each -> zones.clear(each.to(), () -> LiveCatalog.holds(hosts.router(), each.from(), each.incoming())));
    }

    /** Returns the staging names of those that some shard has not followed. They keep their mark and the old ranges. */
    private Set<Name> finish(Predicate<Name> staging, Consumer<Rejected> onRefusal) {
        RoutingEntries entries = new RoutingEntries(hosts);
        List<Decided> due = entries.unfinished().stream()
                .filter(each -> staging.test(each.rename().from()))
                .toList();
        if (due.isEmpty()) {
            return Set.of();
        }
        List<Rename> renames = Lists.transform(due, Decided::rename);
        List<String> shards = hosts.dataShards();
        List<Endpoint> groups = Lists.transform(shards, hosts::shard);
        // An entry that no majority held could vanish after the shards had followed it.
        durably(List.of(hosts.leadingPrimary()), () -> {
            if (!entries.unfinished().containsAll(due)) {
                throw new MongoException("another agent is finishing the same renames");
            }
        });
        Map<UUID, Map<String, BsonTimestamp>> versions =
                entries.shardVersions(Lists.transform(renames, Rename::incoming));
        Map<String, String> homes = ShardCatalogs.homes(hosts);
        Set<Name> left = ConcurrentHashMap.newKeySet();
        BiConsumer<List<Rename>, Runnable> attempt = (concerned, step) -> {
            try {
                step.run();
            } catch (Rejected refused) {
                onRefusal.accept(refused);
                concerned.forEach(rename -> left.add(rename.from()));
            }
        };
        durably(
                groups,
                () -> Parallel.forEach(
                        Hosts.GROUPS_AT_ONCE, shards, shard -> teach(shard, due, versions, homes, attempt)));
        durably(groups, () -> {
            Parallel.forEach(Hosts.GROUPS_AT_ONCE, groups, group -> renameCopies(group, renames, attempt));
            Map<String, Map<Name, UUID>> held = new ConcurrentHashMap<>();
            Parallel.forEach(
                    Hosts.GROUPS_AT_ONCE, shards, shard -> held.put(shard, heldBy(hosts.shard(shard), renames)));
            for (Rename rename : renames) {
                if (!versions.getOrDefault(rename.incoming(), Map.of()).keySet().stream()
                        .map(owner -> held.getOrDefault(owner, Map.of()).get(rename.to()))
                        .allMatch(rename.incoming()::equals)) {
                    left.add(rename.from());
                }
            }
            // Only where the new collection is whole: otherwise the old one may have the last copy of some documents.
            List<Rename> whole =
                    renames.stream().filter(each -> !left.contains(each.from())).toList();
            Parallel.forEach(
                    Hosts.GROUPS_AT_ONCE,
                    shards,
                    shard -> dropReplaced(hosts.shard(shard), whole, held.getOrDefault(shard, Map.of()), attempt));
        });
        entries.finish(due.stream()
                .filter(each -> !left.contains(each.rename().from()))
                .toList());
        return left;
    }

    private void teach(
            String shard,
            List<Decided> due,
            Map<UUID, Map<String, BsonTimestamp>> versions,
            Map<String, String> homes,
            BiConsumer<List<Rename>, Runnable> attempt) {
        ShardRouting routing = new ShardRouting(hosts.shard(shard));
        Map<Name, UUID> held = heldBy(hosts.shard(shard), Lists.transform(due, Decided::rename));
        // It only saves time, so no rename depends on it.
        attempt.accept(List.of(), () -> routing.forgetEarlierCollections(Lists.transform(due, Decided::entry)));
        Queue<BsonDocument> taught = new ConcurrentLinkedQueue<>();
        Parallel.forEach(
                Hosts.SIDE_BY_SIDE,
                due,
                each -> attempt.accept(List.of(each.rename()), () -> {
                    Rename rename = each.rename();
                    // A stale router asks the shards of the old collection, or the home if it takes the name for
                    // unsharded.
                    if (held.containsKey(rename.to())
                            || shard.equals(homes.get(rename.to().db()))
                            || (held.containsKey(rename.from()) && routing.holdsVersionOf(rename.to()))) {
                        routing.teach(
                                each.entry(),
                                versions.getOrDefault(rename.incoming(), Map.of())
                                        .getOrDefault(shard, new BsonTimestamp()));
                        taught.add(each.entry());
                    }
                }));
        routing.awaitStored(List.copyOf(taught));
    }

    /** The config group lists nothing else under the name any more, so whatever a shard has there gives way. */
    private void renameCopies(Endpoint shard, List<Rename> renames, BiConsumer<List<Rename>, Runnable> attempt) {
        LocalRenames local = new LocalRenames(hosts, shard);
        Map<Name, UUID> held = heldBy(shard, renames);
        Parallel.forEach(Hosts.SIDE_BY_SIDE, renames, rename -> {
            if (rename.incoming().equals(held.get(rename.from()))) {
                Rename here = new Rename(rename.from(), rename.incoming(), rename.to(), held.get(rename.to()));
                attempt.accept(List.of(rename), () -> local.rename(here));
            }
        });
    }

    private void dropReplaced(
            Endpoint shard, List<Rename> renames, Map<Name, UUID> held, BiConsumer<List<Rename>, Runnable> attempt) {
        LocalRenames local = new LocalRenames(hosts, shard);
        Parallel.forEach(Hosts.SIDE_BY_SIDE, renames, rename -> {
            UUID old = held.get(rename.to());
            if (old != null && old.equals(rename.outgoing())) {
                attempt.accept(List.of(rename), () -> local.drop(rename.to(), old));
            }
        });
    }

    private static Map<Name, UUID> heldBy(Endpoint shard, List<Rename> renames) {
        return LiveCatalog.read(shard, databasesOf(renames)::contains).collections();
    }

    private void requireDone(List<Rename> renames, Set<String> databases) {
        RoutingEntries entries = new RoutingEntries(hosts);
        Map<Name, BsonDocument> listed = entries.all();
        // Before the shards' catalogs: one that has owned a range keeps the collection.
        Map<UUID, Map<String, BsonTimestamp>> owners =
                entries.shardVersions(Lists.transform(renames, Rename::incoming));
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataShards(), shard -> {
            Map<Name, UUID> held =
                    LiveCatalog.read(hosts.shard(shard), databases::contains).collections();
            for (Rename rename : renames) {
                boolean mustHold = held.containsKey(rename.to())
                        || owners.getOrDefault(rename.incoming(), Map.of()).containsKey(shard);
                if (!RoutingEntries.isOf(listed.get(rename.to()), rename.incoming())
                        || (mustHold && !Objects.equals(rename.incoming(), held.get(rename.to())))) {
                    throw new Failure("something else created, dropped or moved " + rename.to() + " during the switch");
                }
            }
        });
    }

    /** The next step builds on it, so an election must not be able to take it back. */
    private static void durably(List<Endpoint> groups, Runnable step) {
        Terms before = Terms.of(groups);
        step.run();
        if (!before.hold()) {
            throw new MongoException("an election may have undone a step of the switch");
        }
    }

    private static Set<String> databasesOf(List<Rename> renames) {
        return renames.stream().map(each -> each.to().db()).collect(Collectors.toSet());
    }
}
