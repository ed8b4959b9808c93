package cutline.rebuild;

import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Erasure;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.chain.ChainWriter;
import cutline.control.Control;
import cutline.diff.GroupLog;
import cutline.fold.CatalogEntry;
import cutline.fold.Fold;
import cutline.fold.Folded;
import cutline.oplog.Namespaces;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import cutline.past.FeatureVersions;
import cutline.past.GroupAt;
import cutline.past.StoredGroups;
import cutline.restore.schema.Views;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Adds two slices to a lost shard's log, which bring it to the {@link Anchor}. The first has today's collections, the ranges that
 * have arrived, and the deletes of erased documents. Members build just what the log then says, orphans included. The second
 * deletes what the shard had held of those ranges before, which only the members' indexes can find without reading everything.
 * So the history goes on from there, and nothing has to be copied.
 */
final class LogMend {
    private static final long RUN_BYTES = 24 << 20;
    private static final long SORTER_BYTES = 32 << 20;
    private static final byte[] NO_BODY = {};

    private final Control control;
    private final Archive archive;
    private final StoredGroups stored;
    private final String shard;
    private final Anchor anchor;
    private final Anchor first;
    private final Donors donors;

    LogMend(Control control, Archive archive, String shard, Anchor anchor, Donors donors) {
        this.control = control;
        this.archive = archive;
        this.stored = new StoredGroups(archive);
        this.shard = shard;
        this.anchor = anchor;
        this.first = anchor.previous();
        this.donors = donors;
    }

    /** It can be repeated. If it is refused, nothing has been written. */
    void begin(String holder) {
        GroupView lost = stored.view(shard);
        LogPosition last = LogEnd.positionOf(lost);
        if (last.isSameEntry(first.position())) {
            return;
        }
        if (!last.time().isBefore(first.time())) {
            throw hasMoved();
        }

        LogEnd end = LogEnd.of(control, lost);
        try (Sorter changes = new Sorter(SORTER_BYTES)) {
            collect(stored.atLastEntry(lost), archive.erasures().from(end.read()), end.read(), changes);
            LogEnd.rows(control).put(lost.group().id(), end);
            // Before the link that would make those times restorable.
            archive.withdrawals()
                    .withdraw(new Withdrawal(
                            end.settled(),
                            anchor.time(),
                            null,
                            shard + " was lost, and its writes of that time are not in the store",
                            anchor.time().instant(),
                            null));
            append(lost, last, first, changes.sorted(), holder);
        }
    }

    /** It can be repeated. */
    void finish(List<StaleDocuments.Id> stale, String holder) {
        GroupView lost = stored.view(shard);
        if (LogEnd.positionOf(lost).isSameEntry(anchor.position())) {
            return;
        }
        try (Sorter changes = new Sorter(SORTER_BYTES)) {
            stale.forEach(id -> changes.add(new Version(id.key(), anchor.time(), 0, Version.Kind.DELETE, NO_BODY)));
            append(lost, first.position(), anchor, changes.sorted(), holder);
        }
    }

    /** Those of the lost seconds. A rebuild that was cancelled has taken them before, and this one takes them again. */
    List<ArrivedRange> arrivedAfter(ClusterTime lostAfter) {
        return migrationsAfter(lostAfter).at(shard, lostAfter);
    }

    /** A transaction of one shard leaves no trace on any other, so those that a migration has torn cannot be listed. */
    List<String> remarksOnDepartures(ClusterTime lostAfter) {
        List<String> collections = migrationsAfter(lostAfter).givenAway(shard, lostAfter);
        return collections.isEmpty()
                ? List.of()
                : List.of("Ranges of " + String.join(", ", collections) + " left " + shard
                        + " in the lost seconds, and kept what it had"
                        + " written in them. A transaction that wrote both there and elsewhere on that shard is torn, and may not be"
                        + " listed. config.changelog has those ranges.");
    }

    private Arrivals migrationsAfter(ClusterTime lostAfter) {
        Arrivals arrivals = new Arrivals(StoredRouting.of(healthy(Group.CONFIG_SHARD, first.time())));
        chunksSince(lostAfter)
                .forEach(chunk -> arrivals.replay(RawDocument.of(chunk).decode()));
        return arrivals;
    }

    /** Each that has changed, as it was then and after each write, oldest first. */
    private List<byte[]> chunksSince(ClusterTime lostAfter) {
        GroupView config = stored.view(Group.CONFIG_SHARD);
        if (!config.isLogWhole(lostAfter, first.time())) {
            throw Rebuilds.beyondRebuild("the config group's log has had a gap since that of " + shard + " ends");
        }
        GroupAt then = stored.at(Group.CONFIG_SHARD, lostAfter);
        GroupLog log =
                new GroupLog(new RunReader(archive.store()), config, new Span(lostAfter, first.time()), () -> then);
        return log.named(Set.of(StoredRouting.CHUNKS)).stream()
                .flatMap(table -> log.states(table).toList().stream())
                .sorted(Comparator.comparing((Fold.State state) -> state.cause().time())
                        .thenComparingLong(state -> state.cause().ordinal()))
                .flatMap(state -> Stream.ofNullable(state.document()))
                .toList();
    }

    /** The documents of {@code group} that have been erased since {@code since}, as a bucket that was put back lacks their deletes. */
    private static Stream<Key> erasedIn(GroupAt group, List<Erasure> erasures, ClusterTime since) {
        return group.catalog().stream()
                .map(entry -> erasedFrom(entry, erasures, since).ids().stream()
                        .map(id -> Key.of(entry.uuid(), SortKey.ofId(RawDocument.of(id))))
                        .toList())
                .filter(keys -> !keys.isEmpty())
                .flatMap(keys -> group.lookup(keys).map(Folded::key).toList().stream());
    }

    private static ErasedDocuments erasedFrom(CatalogEntry entry, List<Erasure> erasures, ClusterTime since) {
        return ErasedDocuments.among(erasures, entry.namespace(), entry.uuid(), since, ClusterTime.MAX);
    }

    private void collect(GroupAt own, List<Erasure> erasures, ClusterTime lostAfter, Sorter changes) {
        GroupAt config = healthy(Group.CONFIG_SHARD, first.time());
        requireNothingUnderWay(own, config);
        StoredRouting before = StoredRouting.of(healthy(Group.CONFIG_SHARD, own.time()));
        StoredRouting now = StoredRouting.of(config);
        List<ArrivedRange> arrived = arrivedAfter(lostAfter);
        Map<UUID, CatalogEntry> today = new MissedDefinitions(
                        shard, before, now, arrived, catalogsAt(own.time()), catalogsAt(first.time()))
                .applyTo(own.catalog());
        List<BsonDocument> changelog =
                MissedCopies.changelogBetween(donors.groups().config(), own.time(), first.time());
        new MissedCopies(shard, before, now, changelog).requireNoneMatters(own.catalog(), today);

        own.catalog().stream()
                .filter(entry -> !today.containsKey(entry.uuid()))
                .forEach(entry -> changes.add(version(entry.key(), Version.Kind.DELETE, NO_BODY)));
        for (CatalogEntry entry : today.values()) {
            Optional<CatalogEntry> earlier = own.collection(entry.uuid());
            if (!earlier.equals(Optional.of(entry))) {
                Version.Kind kind = earlier.isEmpty() ? Version.Kind.INSERT : Version.Kind.REPLACE;
                changes.add(version(entry.key(), kind, entry.toBytes()));
            }
        }
        followViews(own, today, changes);
        erasedIn(own, erasures, lostAfter).forEach(key -> changes.add(version(key, Version.Kind.DELETE, NO_BODY)));

        for (ArrivedRange range : arrived) {
            CatalogEntry entry = today.get(range.collection());
            CollectionAt.Sharding sharding = now.collections().get(range.collection());
            if (entry != null && sharding != null) {
                takeFromDonor(range, sharding.key(), erasedFrom(entry, erasures, lostAfter), changes);
            }
        }
    }

    private void followViews(GroupAt own, Map<UUID, CatalogEntry> today, Sorter changes) {
        MissedViews views = new MissedViews(own.catalog(), today);
        for (CatalogEntry table : own.catalog()) {
            if (!table.name().equals(Views.TABLE) || !today.containsKey(table.uuid())) {
                continue;
            }
            for (Folded row : own.documents(KeyRange.of(table.uuid())).toList()) {
                BsonDocument view = RawDocument.of(row.bytes()).decode();
                Optional<BsonDocument> followed = views.follow(view);
                if (followed.isEmpty()) {
                    changes.add(version(row.key(), Version.Kind.DELETE, NO_BODY));
                } else if (!followed.get().equals(view)) {
                    changes.add(version(
                            row.key(),
                            Version.Kind.REPLACE,
                            RawDocument.of(followed.get()).copy()));
                }
            }
        }
    }

    private void requireNothingUnderWay(GroupAt own, GroupAt config) {
        for (BsonDocument command : StoredGroups.table(own, Namespaces.DDL_COORDINATORS)) {
            throw Rebuilds.beyondRebuild(shard + " was in the middle of " + HealthyGroups.describeCommand(command));
        }
        if (!featureVersion(own).equals(featureVersion(config))) {
            throw Rebuilds.beyondRebuild("the feature compatibility version of " + shard + " was not the cluster's");
        }
    }

    private static List<BsonDocument> featureVersion(GroupAt group) {
        return StoredGroups.table(group, FeatureVersions.COLLECTION).stream()
                .filter(each -> new BsonString("featureCompatibilityVersion").equals(each.get("_id")))
                .toList();
    }

    private void takeFromDonor(ArrivedRange range, BsonDocument shardKey, ErasedDocuments erased, Sorter changes) {
        donors.visit(range, shardKey, document -> {
            if (!erased.contains(document.key())) {
                synchronized (changes) {
                    changes.add(version(document.key(), Version.Kind.DELETE, NO_BODY));
                    changes.add(version(document.key(), Version.Kind.INSERT, document.bytes()));
                }
            }
        });
    }

    private void append(GroupView lost, LogPosition last, Anchor to, Cursor<Version> changes, String holder) {
        // The shard's next holder finds this token in its way, and claims a higher one.
        ChainWriter<LogState, RunRef> chain =
                archive.log(lost.group().id()).takeOver(lost.logTail().token() + 1, holder);
        LogState state = chain.state();
        if (state.position() == null || !last.isSameEntry(state.position())) {
            throw hasMoved();
        }
        List<RunRef> runs = new ArrayList<>();
        try (changes) {
            RunWriter.cut(changes, RUN_BYTES).forEachRemaining(run -> runs.add(chain.put(run)));
        }

        Epoch open = state.openEpoch().orElseThrow();
        Epoch longer = new Epoch(open.number(), open.start(), to.time(), open.shards(), null);
        chain.commitLast(
                state.with(longer, to.position(), RunRef.storedBytes(runs)).withMetadataChanged(to.time()),
                runs,
                runs.stream().map(RunRef::object).toList());
    }

    /** A document's insert comes after its delete. */
    private Version version(Key key, Version.Kind kind, byte[] body) {
        return new Version(key, first.time(), kind == Version.Kind.DELETE ? 0 : 1, kind, body);
    }

    private Function<String, Map<UUID, CatalogEntry>> catalogsAt(ClusterTime time) {
        Map<String, Map<UUID, CatalogEntry>> known = new HashMap<>();
        return peer -> known.computeIfAbsent(
                peer, _ -> Maps.uniqueIndex(healthy(peer, time).catalog(), CatalogEntry::uuid));
    }

    private GroupAt healthy(String peer, ClusterTime time) {
        donors.awaitLog().accept(peer, first.time());
        return stored.at(peer, time);
    }

    private Refused hasMoved() {
        return new Refused("the log of " + shard + " has moved on, so the shard is not lost");
    }
}
