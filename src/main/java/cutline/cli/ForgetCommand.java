package cutline.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.mongodb.MongoNamespace;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Erasure;
import cutline.archive.LatePart;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.base.Units;
import cutline.bson.Fields;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.compaction.ErasureDeadline;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.KeptLocks;
import cutline.control.LiveAgents;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Row;
import cutline.control.Sealing;
import cutline.control.Settings;
import cutline.fold.Unfoldable;
import cutline.inspect.ErasureSubject;
import cutline.inspect.LiveIds;
import cutline.inspect.TypedId;
import cutline.mongo.Cluster;
import cutline.mongo.Failovers;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import cutline.past.Reading;
import cutline.restore.protocol.UndoPoint;
import cutline.store.FreshView;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.Stores;
import cutline.undo.UndoList;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "forget",
        description = {
            "Record that deleted documents were erased, so that nothing brings them back.",
            "It prints the date by which they leave the store."
        },
        footer = {"%nExample:", "  cutline forget shop.customers --id 65a1f0c2e4b0a1b2c3d4e5f6 --id 42"})
final class ForgetCommand implements Runnable {
    private static final Duration LOG_PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(250);

    @Parameters(paramLabel = "DB.COLL", description = "The collection.")
    String namespace = "";

    @Option(
            names = "--id",
            paramLabel = "JSON",
            required = true,
            description = "An _id, typed as for 'get'. May be repeated.")
    List<String> ids = new ArrayList<>();

    @Option(
            names = {"--yes", "-y"},
            description = "Go ahead without asking.")
    boolean yes;

    @Mixin
    StoreOption store;

    @Mixin
    Output output;

    /**
     * @param names all that the collections have had
     * @param respelled those of the ids that were typed in another spelling
     * @param unseen how many of the typed ids have no document at any restorable time
     * @param mayBeSpelledOtherwise whether an earlier store could have one of those under a spelling that is not known
     * @param doubtful see {@link ErasureSubject#doubtfulNames}
     */
    private record Chosen(
            Name name,
            List<String> names,
            List<UUID> collections,
            List<BsonValue> ids,
            List<BsonValue> respelled,
            int unseen,
            boolean mayBeSpelledOtherwise,
            List<String> doubtful) {}

    @Override
    public void run() {
        List<DocumentOption> documents = ids.stream()
                .distinct()
                .map(id -> new DocumentOption(namespace, id))
                .toList();
        documents.getFirst().validate();
        documents.forEach(DocumentOption::id);
        if (store.from().isPresent()) {
            throw new WrongUsage("forget changes the cluster's own store, and 'cutline copy' takes that to a copy");
        }
        try (Cluster cluster = store.cluster().connect();
                ObjectStore opened = store.openToChange()) {
            LiveAgents.of(cluster.control()).requireUpgraded();
            forget(cluster, new Archive(opened), documents);
        }
    }

    private void forget(Cluster cluster, Archive archive, List<DocumentOption> documents) {
        Set<String> endedBefore = endedRestoresAndUndos(cluster.control());
        requireNoRestoreOrUndo(cluster.control(), endedBefore);
        ClusterTime through = awaitPresent(cluster, archive);
        List<LatePart> lateBefore = lateParts(archive);
        Chosen chosen = chooseDespiteDamage(archive, afresh -> choose(cluster, afresh, documents, through));
        Settings settings = cluster.control().requireSettings();
        Instant expired = ErasureDeadline.after(
                through,
                settings,
                archive.keptBackups().read(),
                archive.contents().backups());
        Instant deleted = KeptLocks.of(cluster.control(), settings.store())
                .lastUpTo(through)
                .filter(expired::isBefore)
                .orElse(expired);
        Optional<Instant> gone =
                Stores.protection(settings.store()).keepsDeletedFor().map(deleted::plus);
        String what = Units.count(documents.size(), "document") + " of " + chosen.name();
        String when = gone.map(date -> "They leave the store by " + date)
                        .orElse("Cutline deletes them by " + deleted + ", but the bucket may keep old versions of"
                                + " its objects until you remove those")
                + ", as long as backups go on succeeding.";
        if (chosen.unseen() > 0) {
            output.note(chosen.unseen() + " of the ids had no document at any restorable time, or had been recorded.");
        }
        if (!chosen.respelled().isEmpty()) {
            output.note("By the collection's collation, that includes "
                    + Units.some(Lists.transform(chosen.respelled(), TypedId::show)) + ".");
        }
        if (!yes) {
            Consent.require(
                    output,
                    "This records " + what + " as erased, which cannot be taken back. No command will show them, and"
                            + " no restore will bring them back.\n" + when);
        }
        // One may have begun while the question was open, and would not see the record.
        requireNoRestoreOrUndo(cluster.control(), endedBefore);
        Erasure erasure = new Erasure(
                List.of(chosen.name().toString()),
                chosen.collections(),
                chosen.ids().stream().map(id -> Fields.of("_id", id)).toList(),
                ClusterTime.MIN,
                through,
                Instant.now());
        archive.erasures().add(erasure);
        BooleanSupplier isInCluster = cluster.erasures().request(erasure);
        store.post("forget", "Recorded " + what + " as erased");
        Optional<String> rival = restoreOrUndoSince(cluster.control(), endedBefore);
        Sealing sealing = cluster.sealing();
        UndoList.erase(cluster.control(), sealing, erasure);
        UndoPoint.erase(cluster.control(), sealing, erasure.about(chosen.names(), chosen.collections()));
        cluster.control().operations().forgetQuotedIds();
        awaitCopy(isInCluster);
        if (rival.isPresent()) {
            throw new Failure(
                    "they are recorded as erased, but " + rival.get() + " began at the same moment and may bring"
                            + " them back; after it, delete any that are there and run this again");
        }
        if (wasFilledSince(lateBefore, archive, () -> awaitPresent(cluster, archive))) {
            throw new Failure(
                    "they are recorded as erased, but a gap in the log was being filled meanwhile, and may have them under another name; run this again");
        }
        if (!chosen.doubtful().isEmpty()) {
            throw new Failure(
                    "they are recorded as erased from " + chosen.name() + ", but could come back from "
                            + String.join(", ", chosen.doubtful())
                            + ". The store cannot tell which of those, if any, is the same collection; run this for that name too");
        }
        if (chosen.mayBeSpelledOtherwise()) {
            throw new Failure(
                    "they are recorded as erased as you spelled them, but this store has no document with one of those ids."
                            + " An earlier store may have it in another spelling that the collation makes equal;"
                            + " look with 'cutline find --from', and run this for that spelling too");
        }
        output.result(
                Json.object(
                        "collection", chosen.name().toString(),
                        "documents", documents.size(),
                        "through", through,
                        "goneBy", gone.map(Instant::toString).orElse(null)),
                "Recorded " + what + " as erased. " + when);
    }

    /** A log's holder fills a gap in turns, each of which heeds the erasures that it finds at its start. */
    static boolean wasFilledSince(List<LatePart> before, Archive archive, Runnable awaitLog) {
        if (before.stream().allMatch(late -> late.position() == null)) {
            return false;
        }
        awaitLog.run(); // The running log goes on only between turns.
        return !Lists.transform(before, LatePart::settled)
                .containsAll(Lists.transform(lateParts(archive), LatePart::settled));
    }

    static List<LatePart> lateParts(Archive archive) {
        return archive.view().groups().stream()
                .flatMap(group -> group.log().lateParts().stream())
                .toList();
    }

    private static void awaitCopy(BooleanSupplier isInCluster) {
        Clock clock = new SystemClock();
        Duration start = clock.uptime();
        while (!isInCluster.getAsBoolean()) {
            if (clock.since(start).compareTo(LOG_PATIENCE) > 0) {
                throw new Failure(
                        "the store has the record, but the agents have not copied it to the cluster, so a move to"
                                + " a copy could lose it. See 'cutline events'; if they lack a privilege, run 'cutline roles' again");
            }
            clock.sleep(POLL);
        }
    }

    /** Withdrawn times can be put back, so they count too, unless the store cannot give them. */
    private static Chosen chooseDespiteDamage(Archive archive, Function<Supplier<ArchiveView>, Chosen> choose) {
        try {
            return FreshView.retrying(() -> choose.apply(() -> archive.view().ignoringWithdrawals()));
        } catch (Damaged | MissingObject | Unfoldable unreadable) {
            return FreshView.retrying(() -> choose.apply(archive::view));
        }
    }

    private static Chosen choose(
            Cluster cluster, Supplier<ArchiveView> afresh, List<DocumentOption> documents, ClusterTime through) {
        ArchiveView view = afresh.get();
        MongoNamespace typed = documents.getFirst().name(() -> TypedName.namesAt(view, List.of()));
        Name name = new Name(typed.getDatabaseName(), typed.getCollectionName());
        ErasureSubject subject = new ErasureSubject(afresh, name, cluster.control());
        ErasedDocuments restorable = subject.restorable(documents.stream()
                .map(DocumentOption::id)
                .flatMap(id -> Stream.concat(id.readings().stream(), id.nearMisses().stream()))
                .toList());
        List<BsonValue> allReadings = documents.stream()
                .flatMap(document -> document.id().readings().stream())
                .toList();
        SetMultimap<BsonValue, BsonValue> spellings = subject.spellingsOf(allReadings, cluster.config());
        LiveIds live = new LiveIds(cluster, view.store());
        List<BsonValue> chosen = new ArrayList<>();
        List<BsonValue> unlessLive = new ArrayList<>();
        List<DocumentOption> unseen = new ArrayList<>();
        for (DocumentOption document : documents) {
            List<BsonValue> readings = document.id().readings();
            List<BsonValue> found =
                    readings.stream().filter(restorable::containsId).toList();
            List<BsonValue> near = document.id().nearMisses().stream()
                    .filter(restorable::containsId)
                    .toList();
            document.requireOneMeaning(found);
            List<BsonValue> equal = readings.stream()
                    .flatMap(reading -> spellings.get(reading).stream())
                    .toList();
            boolean isRespelled = found.isEmpty() && !equal.isEmpty() && Collections.disjoint(equal, readings);
            if (found.isEmpty() && !isRespelled && !near.isEmpty()) {
                throw document.missing("at any time kept", near);
            }
            if (found.isEmpty() && !isRespelled) {
                unseen.add(document);
            }
            chosen.addAll(found.isEmpty() ? readings : found);
            // Beside a document with the very id that was typed, one that lives on is another shard's, or a later one.
            (isRespelled ? chosen : unlessLive).addAll(equal);
        }
        subject.requireAbsent(chosen, through, each -> live.in(each, chosen));
        unlessLive.removeAll(chosen);
        if (!unlessLive.isEmpty()) {
            unlessLive.removeAll(subject.present(unlessLive, through, each -> live.in(each, unlessLive))
                    .values());
        }
        List<BsonValue> all =
                Stream.concat(chosen.stream(), unlessLive.stream()).distinct().toList();
        return new Chosen(
                name,
                subject.names(),
                subject.collections(),
                all,
                all.stream().filter(id -> !allReadings.contains(id)).toList(),
                unseen.size(),
                unseen.stream()
                                .flatMap(document -> document.id().readings().stream())
                                .anyMatch(id -> FilterJudge.hasSpellings(id) && !spellings.containsKey(id))
                        && subject.hasCollation()
                        && new EarlierStores(cluster.control()).exist(),
                subject.doubtfulNames(all, cluster.config()));
    }

    /** A restorable time that is after every write made before the call. */
    private static ClusterTime awaitPresent(Cluster cluster, Archive archive) {
        Clock clock = new SystemClock();
        ClusterTime now = Failovers.outlast(() -> present(cluster.config()));
        Duration start = clock.uptime();
        while (true) {
            ClusterTime newest = Reading.newestLogged(archive.view());
            if (!newest.isBefore(now)) {
                return newest;
            }
            if (clock.since(start).compareTo(LOG_PATIENCE) > 0) {
                throw new Refused("the store ends at " + newest.describe()
                        + ", so it cannot show that the documents are deleted; see 'cutline status'");
            }
            clock.sleep(POLL);
        }
    }

    /** Cluster time may be ahead of the time of day. A router asks every shard for its databases, and so learns theirs. */
    private static ClusterTime present(Server server) {
        long millis = server.run(Server.ADMIN, Server.command("hello"))
                .getDateTime("localTime")
                .getValue();
        BsonDocument reply =
                server.run(Server.ADMIN, Fields.of("listDatabases", 1, "nameOnly", true, "authorizedDatabases", true));
        return ClusterTime.endOfSecond(Instant.ofEpochMilli(millis))
                .max(ClusterTime.of(reply.getTimestamp("operationTime")));
    }

    private static void requireNoRestoreOrUndo(Control control, Set<String> endedBefore) {
        restoreOrUndoSince(control, endedBefore).ifPresent(id -> {
            throw new Refused(id + " is running or has just ended, and may bring them back; run this again after it");
        });
    }

    /** One reads the records after it takes the lock, so one that takes it after this call will see them. */
    private static Optional<String> restoreOrUndoSince(Control control, Set<String> endedBefore) {
        return control.operations()
                .running()
                .filter(running -> running.kind() != Operation.Kind.BACKUP)
                .map(Operation::id)
                .or(() -> Sets.difference(endedRestoresAndUndos(control), endedBefore).stream()
                        .findAny());
    }

    private static Set<String> endedRestoresAndUndos(Control control) {
        return control.operations().results().list().stream()
                .map(Row::value)
                .filter(result -> result.kind() != Operation.Kind.BACKUP)
                .map(Result::id)
                .collect(Collectors.toSet());
    }
}
