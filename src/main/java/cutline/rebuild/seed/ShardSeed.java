package cutline.rebuild.seed;

import com.google.common.collect.Lists;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.filebuild.DuplicateInIndex;
import cutline.fold.CatalogEntry;
import cutline.local.StepProgress;
import cutline.mongo.Endpoint;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Failovers;
import cutline.mongo.Rejected;
import cutline.oplog.LoggedSessions;
import cutline.oplog.Namespaces;
import cutline.past.Name;
import cutline.past.StoredGroups;
import cutline.rebuild.RebuildRows;
import cutline.rebuild.Rebuilds;
import cutline.rebuild.SeedPlan;
import cutline.rebuild.StaleDocuments;
import cutline.rebuild.StoredRouting;
import cutline.restore.fence.FencedEdit;
import cutline.restore.files.member.BuildCompany;
import cutline.standby.promotion.OrphanRanges;
import cutline.store.FreshView;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Makes the data folder of one member of a lost shard: just what the shard's mended log holds. */
final class ShardSeed implements Seed {
    private static final BsonDocument TRANSACTIONS_INDEX = BsonDocument.parse("""
            {v: 2, key: {parentLsid: 1, '_id.txnNumber': 1, _id: 1}, name: 'parent_lsid',
                partialFilterExpression: {parentLsid: {$exists: true}}}""");

    private static final Duration POLL = Duration.ofMillis(200);

    private final SeedPlan plan;
    private final RebuildRows rows;
    private final BuildCompany company;
    private final EmptyMember member;
    private final Clock clock;
    private final Set<UUID> ownTables = new HashSet<>();

    ShardSeed(SeedPlan plan, RebuildRows rows, BuildCompany company, EmptyMember member, Clock clock) {
        this.plan = plan;
        this.rows = rows;
        this.company = company;
        this.member = member;
        this.clock = clock;
    }

    @Override
    public Group group() {
        return plan.shard();
    }

    @Override
    public void build(SeedFolder folder, Runnable onBuilt, StepProgress progress) {
        SeedSharing sharing = new SeedSharing(rows, group(), folder, company, onBuilt, clock);
        try (ObjectStore store = Stores.open(plan.store())) {
            StoredShard stored = new StoredShard(plan.store(), store, plan.groups(), time(), UnaryOperator.identity());
            List<CatalogEntry> catalog = stored.catalog();
            StoredRouting routing = stored.read(Group.CONFIG_SHARD, StoredRouting::of);
            stored.restoreInto(folder, member, sharing, sharing::readsAllBack, clock, progress, server -> {
                deleteStale(server, store, catalog, routing);
                writeOwnTables(server, stored, catalog, routing, awaitLastWrites());
            });
        } catch (DuplicateInIndex twice) {
            throw breaksUniqueIndex(twice);
        } catch (Rejected rejected) {
            throw rejected.code() == ErrorCodes.DUPLICATE_KEY ? breaksUniqueIndex(rejected) : rejected;
        }
    }

    /** Nothing says which of the two documents was changed or deleted. */
    private static Refused breaksUniqueIndex(Failure duplicate) {
        return Rebuilds.beyondRebuild(
                "a unique index relies on a write of the lost seconds (" + duplicate.getMessage() + ")");
    }

    private List<LoggedSessions.LastWrite> awaitLastWrites() {
        while (true) {
            Optional<RebuildRows.LastWrites> written = Failovers.outlast(rows.lastWrites()::value);
            if (written.isPresent()) {
                return written.get().writes();
            }
            clock.sleep(POLL);
        }
    }

    /** The leader gives the log the same deletes. */
    private void deleteStale(Endpoint server, ObjectStore store, List<CatalogEntry> catalog, StoredRouting routing) {
        StaleDocuments stale = Failovers.outlast(() -> rows.stale()
                .fix(() -> FreshView.retrying(
                        () -> StaleDocuments.on(server, plan, new StoredGroups(new Archive(store)), routing))));
        Map<UUID, Name> names = catalog.stream()
                .collect(Collectors.toMap(CatalogEntry::uuid, entry -> new Name(entry.db(), entry.name())));
        new SeedTables(server)
                .applyAll(Lists.transform(
                        stale.ids(),
                        each -> FencedEdit.delete(Objects.requireNonNull(names.get(each.collection())), each.id())));
    }

    private void writeOwnTables(
            Endpoint server,
            StoredShard stored,
            List<CatalogEntry> catalog,
            StoredRouting routing,
            List<LoggedSessions.LastWrite> lastWrites) {
        plan.copied().forEach((name, documents) -> write(server, unlogged(name, List.of()), documents));
        write(
                server,
                unlogged("transactions", List.of(TRANSACTIONS_INDEX)),
                Lists.transform(lastWrites, this::sessionRow));

        String shard = plan.shard().shard();
        OrphanRanges orphans = new OrphanRanges(server, shard, time());
        List<BsonDocument> deletions = new ArrayList<>();
        for (CatalogEntry entry : catalog) {
            // The server could not delete from a collection that has no index on its shard key.
            Optional.ofNullable(routing.collections().get(entry.uuid()))
                    .filter(sharding -> !Fields.flag(sharding.config(), "unsplittable", false))
                    .filter(_ -> !server.all(entry.db(), Fields.of("find", entry.name(), "limit", 1))
                            .isEmpty())
                    .ifPresent(sharding -> deletions.addAll(orphans.tasksFor(entry, sharding, shard)));
        }
        write(server, unlogged(OrphanRanges.TASKS, List.of()), deletions);

        routing.collections().forEach((uuid, sharding) -> {
            Name name = StoredRouting.nameOf(sharding);
            if (name.toString().equals("config.system.sessions")
                    && sharding.chunks().shards().contains(shard)) {
                write(server, SeedTables.sessions(uuid), List.of());
            }
        });
        catalog.stream()
                .filter(entry -> !Namespaces.isUserDatabase(entry.db()))
                .forEach(entry -> write(server, entry, stored.documentsOf(entry)));

        SeedTables tables = new SeedTables(server);
        tables.dropOthers(ownTables);
        tables.join(plan.replicaSet(), plan.anchor(), member.oplogBytes());
    }

    /** It names an entry that the oplog lacks, so the server refuses a retry, as it does after an initial sync. */
    private BsonDocument sessionRow(LoggedSessions.LastWrite write) {
        BsonDocument row = Fields.of("_id", write.session(), "txnNum", write.number());
        row.put(
                "lastWriteOpTime",
                Fields.of("ts", time().previous().bson(), "t", plan.anchor().term()));
        row.put("lastWriteDate", new BsonDateTime(time().instant().toEpochMilli()));
        return write.committed() ? row.append("state", new BsonString("committed")) : row;
    }

    private void write(Endpoint server, CatalogEntry table, List<BsonDocument> documents) {
        new SeedTables(server).write(table, documents);
        ownTables.add(table.uuid());
    }

    private CatalogEntry unlogged(String name, List<BsonDocument> indexes) {
        return SeedTables.unlogged(name, plan.anchor(), indexes);
    }

    private ClusterTime time() {
        return plan.built();
    }
}
