package cutline.restore.route;

import com.google.common.collect.Lists;
import com.mongodb.MongoException;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.OplogSince;
import cutline.mongo.Rejected;
import cutline.mongo.Server;
import cutline.mongo.Sessions;
import cutline.past.Name;
import cutline.restore.audit.Copies;
import cutline.restore.audit.DefinitionChange;
import cutline.restore.audit.OplogWrites;
import cutline.restore.audit.PrimaryMoves;
import cutline.restore.audit.PrivilegedClients;
import cutline.restore.audit.UnchangedScope;
import cutline.restore.fence.BlockRequests;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.Hosts;
import cutline.restore.fence.Terms;
import cutline.restore.fence.TransactionDrainer;
import cutline.restore.fence.TransactionFence;
import cutline.restore.fence.Tripwire;
import cutline.restore.plan.Scope;
import cutline.restore.protocol.Swap;
import cutline.restore.protocol.Target;
import cutline.restore.protocol.Target.Delivery;
import cutline.restore.schema.BuildAborter;
import cutline.restore.schema.LiveCatalog;
import cutline.restore.schema.RenameWait;
import cutline.restore.schema.RoutingEntries.Rename;
import cutline.restore.schema.Views;
import cutline.restore.schema.Zones;
import cutline.restore.ttl.TtlResumption;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The real {@link Target}. */
public record MongoTarget(Hosts hosts) implements Target {
    /** The server waits for every shard with no limit of its own. The request goes on there after this. */
    private static final int BLOCK_LIMIT_MILLIS = 30_000;

    private static final RetryPolicy<Object> AFTER_AN_EARLIER_REQUEST = RetryPolicy.builder()
            .handleIf(thrown ->
                    thrown instanceof MongoException e && e.getCode() == ErrorCodes.CONFLICTING_OPERATION_IN_PROGRESS)
            .withDelay(Duration.ofMillis(200))
            .withMaxAttempts(-1)
            .withMaxDuration(Duration.ofSeconds(30))
            .build();

    @Override
    public int parallelism() {
        return Hosts.SIDE_BY_SIDE;
    }

    @Override
    public boolean writesBlocked() {
        return BlockRequests.isBlocked(hosts.leading());
    }

    @Override
    public void blockWrites(boolean blocked, UUID request) {
        // Also for lifting it: that has to wait for an earlier leader's request to set it.
        try (TransactionDrainer _ = TransactionDrainer.start(hosts, blocked)) {
            Failsafe.with(AFTER_AN_EARLIER_REQUEST)
                    .get(() -> hosts.router()
                            .sendInSession(
                                    request,
                                    Server.ADMIN,
                                    Fields.of(
                                            "setUserWriteBlockMode",
                                            1,
                                            "global",
                                            blocked,
                                            "maxTimeMS",
                                            BLOCK_LIMIT_MILLIS)));
        }
    }

    @Override
    public Optional<Delivery> delivery(UUID request) {
        return new BlockRequests(hosts).delivery(request);
    }

    @Override
    public ClusterTime leadingTime() {
        return hosts.leading().awaitMajority();
    }

    @Override
    public String withIdsHidden(String reason) {
        return hosts.sealing().sealIdsIn(reason);
    }

    @Override
    public void revokeCommands() {
        CommandFence.revokeEverywhere(hosts);
    }

    @Override
    public void resumeExpiry() {
        try {
            new TtlResumption(hosts).resumeDue();
        } catch (MongoException e) {
            throw new Failure("TTL expiry has not resumed yet: " + e.getMessage());
        }
    }

    @Override
    public void beginDeferredIndexes(Clock clock) {
        new DeferredBuilds(hosts.control()).begin(hosts, clock);
    }

    @Override
    public ClusterTime now() {
        return hosts.now();
    }

    @Override
    public Set<String> removedOf(List<String> shards) {
        return hosts.removedOf(shards);
    }

    @Override
    public List<String> terms() {
        return Terms.of(hosts.allGroups()).elections();
    }

    @Override
    public void awaitMajority() {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.allGroups(), Endpoint::awaitMajority);
    }

    @Override
    public Map<Name, UUID> collections(Predicate<String> databases) {
        return LiveCatalog.read(hosts, databases).collections();
    }

    @Override
    public List<Name> encrypted(Predicate<String> databases) {
        return LiveCatalog.encrypted(hosts, databases);
    }

    @Override
    public Optional<Name> anyIn(Scope scope) {
        LiveCatalog live = LiveCatalog.read(hosts, scope::touches);
        // The restore's own trials leave a table of views behind.
        return Stream.concat(live.collections().keySet().stream(), live.views().keySet().stream())
                .filter(name -> scope.covers(name) && !name.collection().equals(Views.TABLE))
                .findFirst();
    }

    @Override
    public void rename(Name from, UUID incoming, Name to, @Nullable UUID outgoing) {
        // The server will not rename over a name that has zone ranges.
        new Zones(hosts).clear(to, () -> LiveCatalog.holds(hosts.router(), from, incoming));
        new Zones(hosts).noteLeaving(from);
        Rename rename = new Rename(from, incoming, to, outgoing);
        try (BuildAborter _ = LocalRenames.abortingBuilds(hosts, rename)) {
            new RenameWait(hosts, to, incoming)
                    .during(() -> LocalRenames.send(ddlEndpoint(from, to), LocalRenames.command(rename)));
        }
    }

    @Override
    public List<Swap> renameTogether(List<Swap> swaps) {
        Map<Boolean, List<Swap>> together = swaps.stream().collect(Collectors.partitioningBy(Swap::goesTogether));
        new ShardedRenames(hosts)
                .perform(Lists.transform(together.getOrDefault(true, List.of()), MongoTarget::renameOf));
        List<Swap> others = together.getOrDefault(false, List.of());
        if (others.size() < Swap.MANY || !writesBlocked()) {
            return others;
        }
        UnshardedRenames unsharded = new UnshardedRenames(hosts);
        Predicate<Rename> isLocal = unsharded.isLocal();
        Map<Boolean, List<Swap>> local = others.stream()
                .collect(Collectors.partitioningBy(swap -> swap.leavesStaging() && isLocal.test(renameOf(swap))));
        unsharded.perform(Lists.transform(local.getOrDefault(true, List.of()), MongoTarget::renameOf));
        return local.getOrDefault(false, List.of());
    }

    @Override
    public Set<Name> finishRenames(Predicate<Name> staging) {
        return new ShardedRenames(hosts).finishLeftovers(staging);
    }

    private static Rename renameOf(Swap swap) {
        return new Rename(
                Objects.requireNonNull(swap.staging()),
                Objects.requireNonNull(swap.incoming()),
                swap.name(),
                swap.outgoing());
    }

    @Override
    public void drop(Name name, UUID uuid) {
        new Zones(hosts).noteLeaving(name);
        // Sharded buckets can be dropped only by their view's name, and others take a UUID only under their own.
        boolean byView = name.holdsBuckets()
                && !hosts.config("collections", Fields.of("_id", name)).isEmpty();
        BsonDocument drop = Fields.of("drop", (byView ? name.visible() : name).collection(), "collectionUUID", uuid);
        if (!name.holdsBuckets()) {
            dropIfPresent(name, drop);
            return;
        }
        // If a collection has the name of the buckets' view, 7.0 and 8.0 drop that instead, whatever UUID they are
        // given.
        boolean answered =
                (byView || LiveCatalog.uuid(hosts.router(), name.visible()).isEmpty())
                        && Rejected.unless(() -> dropIfPresent(name, drop), ErrorCodes.INVALID_OPTIONS);
        if (!answered && uuid.equals(collections(name.db()::equals).get(name))) {
            // A 7.0 member takes a time series' UUID only in this form. Its view is removed with the others.
            // The UUID is fence enough, and tidying up has no lease.
            new CommandFence(() -> {})
                    .command(
                            hosts.homeOf(name.db()),
                            List.of(FencedEdit.command("drop", name, uuid, new BsonDocument())));
        }
    }

    private void dropIfPresent(Name name, BsonDocument drop) {
        ddlEndpoint(name).changeUnlessDone(name.db(), drop, ErrorCodes.UUID_MISMATCH, ErrorCodes.NAMESPACE_NOT_FOUND);
    }

    @Override
    public Map<UUID, UUID> movedSince(ClusterTime time, Set<UUID> collections) {
        Map<UUID, UUID> copies = new PrimaryMoves(hosts).copiesSince(time).of(collections);
        if (!copies.isEmpty()) {
            // A move amid ShardedRenames can take one shard's part of a sharded collection for a whole one.
            hosts.config("collections", Fields.of("uuid", Fields.of("$in", copies.keySet())))
                    .forEach(entry -> copies.remove(entry.getBinary("uuid").asUuid()));
        }
        return copies;
    }

    @Override
    public Optional<String> writeSince(ClusterTime time, Set<UUID> collections) {
        return searchOplogs(time, oplog -> OplogWrites.first(oplog, collections));
    }

    @Override
    public Optional<String> indexChangeSince(ClusterTime time, Set<UUID> collections) {
        return searchOplogs(time, oplog -> OplogWrites.firstOfIndexes(oplog, collections));
    }

    @Override
    public Optional<String> clientWriteSince(ClusterTime time) {
        return searchOplogs(time, oplog -> OplogWrites.firstOfApplications(oplog));
    }

    @Override
    public Optional<String> clientWriteSince(ClusterTime time, Set<UUID> collections) {
        if (collections.isEmpty()) {
            return Optional.empty();
        }
        Copies copies = new PrimaryMoves(hosts).copiesSince(time);
        Map<ClusterTime, Set<UUID>> bySince = copies.withOriginals(collections).stream()
                .collect(Collectors.groupingBy(uuid -> copies.completeAt(uuid).orElse(time), Collectors.toSet()));
        return searchOplogs(
                time,
                oplog -> bySince.entrySet().stream()
                        .flatMap(some -> OplogWrites.firstOfClients(
                                new OplogSince(hosts, oplog.primary(), some.getKey()), some.getValue())
                                .stream())
                        .findFirst());
    }

    @Override
    public Optional<String> clientTransactionSince(ClusterTime time, Set<UUID> collections) {
        return collections.isEmpty()
                ? Optional.empty()
                : searchOplogs(time, oplog -> OplogWrites.firstInTransaction(oplog, collections));
    }

    @Override
    public boolean isInUseSince(ClusterTime time, Set<UUID> collections) {
        return !collections.isEmpty()
                && searchOplogs(time, oplog -> OplogWrites.firstBesideExpiry(oplog, collections))
                        .isPresent();
    }

    @Override
    public boolean isUnchangedSince(ClusterTime time, Scope scope, Set<UUID> live) {
        return new UnchangedScope(hosts, scope).since(time, live);
    }

    @Override
    public boolean hasOpenTransactionOn(Predicate<String> databases, Predicate<Name> collections) {
        return Parallel.map(
                        Hosts.GROUPS_AT_ONCE,
                        hosts.dataGroups(),
                        group ->
                                Sessions.hasTransactionOn(group, databases, name -> collections.test(Name.parse(name))))
                .contains(true);
    }

    @Override
    public void readmitConfigMembers() {
        if (hosts.isSharded()) {
            hosts.silentConfigMembers().endMaintenanceOfThoseBack();
        }
    }

    @Override
    public boolean isRedefinedSince(ClusterTime time, Predicate<Name> names) {
        return DefinitionChange.since(hosts, time).stream().anyMatch(change -> change.concerns(names));
    }

    @Override
    public Optional<ClusterTime> closeTicket(String operation) {
        return new Ticket(hosts, operation).close();
    }

    @Override
    public boolean privilegedClientWroteSince(ClusterTime time) {
        return new PrivilegedClients(hosts).haveWrittenSince(time);
    }

    @Override
    public List<String> privilegedClients() {
        return new PrivilegedClients(hosts).describe(now());
    }

    @Override
    public Optional<String> shardWithTransactionPreparedFor(Duration span) {
        return hosts.isSharded()
                ? Sessions.preparedFor(hosts.router(), span).stream()
                        .map(transaction -> Fields.text(transaction, "shard"))
                        .findFirst()
                : Optional.empty();
    }

    @Override
    public void shutOutWorkers(ClusterTime time) {
        Parallel.forEach(
                Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> TransactionFence.shutOutBefore(group, time));
    }

    @Override
    public Optional<String> stagingChangeSince(ClusterTime time, Set<UUID> collections) {
        return searchOplogs(time, oplog -> OplogWrites.firstInStaging(oplog, collections));
    }

    @Override
    public void clearStagingTraces(Predicate<Name> staging) {
        for (Name view : LiveCatalog.read(hosts, db -> true).views().keySet()) {
            if (view.inStaging() && staging.test(view)) {
                Rejected.unless(
                        () -> hosts.router().change(view.db(), Fields.of("drop", view.collection())),
                        ErrorCodes.NAMESPACE_NOT_FOUND);
            }
        }
        new Zones(hosts).removeStaging(staging);
        dropUnlistedStaging(staging);
    }

    @Override
    public void dropUnlistedStaging(Predicate<Name> unwanted) {
        if (hosts.isSharded()) {
            new UnlistedStaging(hosts).drop(unwanted);
        }
    }

    @Override
    public void dropStagingRoutingCaches() {
        if (hosts.isSharded()) {
            new RoutingCaches(hosts).dropThoseOfStaging();
        }
    }

    @Override
    public void dropTripwire(String operation) {
        Parallel.forEach(Hosts.GROUPS_AT_ONCE, hosts.dataGroups(), group -> Tripwire.drop(group, operation));
    }

    private Optional<String> searchOplogs(ClusterTime since, Function<OplogSince, Optional<String>> search) {
        return Parallel.map(
                        Hosts.GROUPS_AT_ONCE,
                        hosts.dataGroups(),
                        group -> search.apply(new OplogSince(hosts, group, since)))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    /**
     * A router has the whole cluster agree on each rename or drop, which takes ten times as long as the shard's own. That
     * is not needed for a collection that only its shard knows of, while the write block keeps all other DDL out.
     */
    private Endpoint ddlEndpoint(Name... names) {
        boolean local = hosts.isSharded()
                && !names[0].holdsBuckets()
                && hosts.config("collections", Fields.of("_id", Fields.of("$in", List.of(names))))
                        .isEmpty()
                && writesBlocked();
        return local ? hosts.homeOf(names[0].db()) : hosts.router();
    }
}
