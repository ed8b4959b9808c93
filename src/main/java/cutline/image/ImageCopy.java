package cutline.image;

import com.google.common.collect.Streams;
import com.mongodb.MongoNamespace;
import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.LogPosition;
import cutline.archive.Manifest;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.fold.CatalogEntry;
import cutline.job.AgentContext;
import cutline.job.HeldLease;
import cutline.job.LogWait;
import cutline.mongo.Member;
import cutline.mongo.MemberOplog;
import cutline.mongo.NoOp;
import cutline.mongo.Release;
import cutline.oplog.Destinations;
import cutline.oplog.ExcludedCollections;
import cutline.oplog.Unsupported;
import cutline.owner.Lineage;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Sorter;
import cutline.run.Version;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Copies one group's collections from the holder's own member, continuing from whatever earlier holders committed.
 *
 * <p>The catalog, read at one time, fixes what is copied. A document needs an image only if it lives unbroken from
 * that time until the image's last read: for any other, the log has an insert or a delete.
 */
public final class ImageCopy {
    private static final int RUN_BYTES = 8 << 20;

    private final AgentContext context;
    private final Member member;
    private final HeldLease heldLease;
    private final Clock clock;
    private final ImageRequest request;
    private final Retries retries;
    private final RunReader reader;
    private final ChainWriter<ImageState, Chunk> writer;

    private ImageCopy(
            AgentContext context,
            HeldLease heldLease,
            ImageRequest request,
            RunReader reader,
            ChainWriter<ImageState, Chunk> writer) {
        this.context = context;
        this.member = context.member();
        this.heldLease = heldLease;
        this.clock = context.clock();
        this.request = request;
        this.retries = new Retries(new Lag(context), heldLease);
        this.reader = reader;
        this.writer = writer;
    }

    public static Chain<ImageState, Chunk> chain(Archive archive, String backup, String group) {
        return new Chain<>(archive.store(), Archive.imageFolder(backup, group), ImageState.EMPTY, Chunk.class);
    }

    /** Takes the image chain over and returns once the image is whole, which it may be already. */
    public static Base run(
            AgentContext context, Archive archive, HeldLease heldLease, ImageRequest request, ClientWatch clients) {
        String group = context.group().id();
        Chain<ImageState, Chunk> chain = chain(archive, request.backup(), group);
        ChainWriter<ImageState, Chunk> writer = heldLease.takeOver(chain);
        Base finished = writer.state().base();
        boolean resumes = writer.state().epoch() == request.epoch()
                && !writer.state().from().isBefore(request.notBefore())
                && writer.state().follows(request.excluded())
                && isOnThisTimeline(context, heldLease, writer.state().witness());
        if (finished != null && resumes) {
            readCommitted(chain, writer, heldLease);
            return finished;
        }
        ImageCopy copy = new ImageCopy(context, heldLease, request, new RunReader(archive.store()), writer);
        Release release = Release.of(context.member().server());
        release.requireCopyable();
        if (!CopyRateLimit.isSlow(request.bytesPerSecond())) {
            writer.reserveByDemand();
        }
        if (!resumes) {
            copy.storeCatalog();
        }
        Committed committed = readCommitted(chain, writer, heldLease);
        ClusterTime time;
        try (StuckTransactions stuck = new StuckTransactions(context, heldLease)) {
            time = copy.copyCollections(committed, release, stuck, clients);
        }
        return copy.finish(archive, new EarlierImage.Copy(committed.runs(), time));
    }

    /** After a forced reconfig, committed chunks may hold writes that the group has lost and the log never had. */
    private static boolean isOnThisTimeline(AgentContext context, HeldLease heldLease, @Nullable LogPosition witness) {
        Lag lag = new Lag(context);
        return witness == null
                || Lineage.await(context.member().server(), witness, context.clock(), () -> {
                            if (lag.wouldEveryPeerAwait(witness)) {
                                heldLease.progressed();
                            }
                        })
                        != Lineage.LACKS;
    }

    private ImageState witnessed(ImageState state) {
        return state.seenAt(retries.get(() -> Lineage.newest(member.server())), request.excluded());
    }

    /** Also counts as read what a holder committed and then crashed before it had saved the count in its lease. */
    private static Committed readCommitted(
            Chain<ImageState, Chunk> chain, ChainWriter<ImageState, Chunk> writer, HeldLease heldLease) {
        Committed committed = Committed.read(chain, writer.tail(), heldLease::progressed);
        heldLease.addBytesRead(Math.max(0, committed.documentBytes() - heldLease.bytesRead()));
        return committed;
    }

    private void storeCatalog() {
        heldLease.note("reading the catalog");
        Chunk catalog;
        try (StuckTransactions stuck = new StuckTransactions(context, heldLease)) {
            // Writes from before the list was read may have been left out of the log by an earlier list.
            ClusterTime notBefore = request.excluded().version() == 0 || request.atNotBefore()
                    ? request.notBefore()
                    : NoOp.write(context.place().primary()).max(request.notBefore());
            Snapshots snapshots = new Snapshots(member.server(), notBefore, request.atNotBefore(), stuck, clock);
            catalog = retries.get(() -> uploadCatalog(snapshots));
        }
        writer.commit(
                witnessed(new ImageState(
                        request.epoch(), catalog.time(), writer.tail().index() + 1, null)),
                List.of(catalog),
                catalog.objects());
    }

    private Chunk uploadCatalog(Snapshots snapshots) {
        try (Sorter sorter = new Sorter(RUN_BYTES)) {
            ExcludedCollections excluded = new ExcludedCollections(request.excluded(), this::leavesOut);
            ClusterTime from = snapshots.listCatalog((entry, time) -> {
                Unsupported.refuse(entry, request.excluded());
                sorter.add(new Version(
                        entry.key(),
                        time,
                        0,
                        Version.Kind.IMAGE,
                        (excluded.contains(entry.namespace(), entry::uuid, time) ? entry.markedExcluded() : entry)
                                .toBytes()));
                heldLease.progressed();
            });
            return new Chunk(upload(sorter.sorted()), from, List.of());
        }
    }

    /** The log must hear of it before the rename, in case that gives a name which is kept. A second answer shows that it has. */
    private boolean leavesOut(Predicate<String> names, String working, UUID collection, ClusterTime time) {
        Destinations destinations = context.destinations(heldLease);
        if (!destinations.endsAmong(names, working, collection, time)) {
            return false;
        }
        NoOp.writeLeftOut(context.place().primary(), collection);
        return destinations.endsAmong(names, working, collection, time);
    }

    /** Returns the time of the last read. */
    private ClusterTime copyCollections(
            Committed committed, Release release, StuckTransactions stuck, ClientWatch clients) {
        boolean staysAtFloor = request.atNotBefore() && committed.time().equals(request.notBefore());
        Snapshots snapshots = new Snapshots(member.server(), committed.time(), staysAtFloor, stuck, clock);
        CopyRateLimit pace = new CopyRateLimit(
                request.bytesPerSecond(),
                clients::bytesPerSecond,
                clock,
                heldBack -> retries.lag().measure(heldBack, committed.rawBytes()));
        Scanner scanner = new Scanner(snapshots, retries, release, clock);
        try (CopyContext copying =
                new CopyContext(scanner, pace, writer, committed, () -> witnessed(writer.state()), reader)) {
            stuck.commitWith((runs, time) -> {
                copying.requireSameRecordIds(); // A rollback can make a committed transaction a prepared one again.
                snapshots.readAt(time);
                copying.commit(runs, List.of());
            });
            Planner planner = new Planner(copying);
            new Workers(copying).copy(planner.plan(sources(committed)));
            new Workers(copying).copy(planner.planRest());
        }
        return snapshots.newest();
    }

    private List<CollectionToCopy> sources(Committed committed) {
        try (Cursor<Version> entries = reader.scan(committed.runsOf(Key.CATALOG), KeyRange.of(Key.CATALOG))) {
            return Streams.stream(entries)
                    .map(entry -> CatalogEntry.fromBytes(entry.body()))
                    .filter(entry -> !entry.isExcluded())
                    .map(CollectionToCopy::of)
                    .toList();
        }
    }

    /** An earlier image takes the copy's place if it is whole, and otherwise serves the times before it. */
    private Base finish(Archive archive, EarlierImage.Copy copy) {
        ClusterTime from = writer.state().from();
        Optional<EarlierImage.Known> known = earlierImage(archive, copy);
        if (known.isEmpty()) {
            return commit(baseOf(copy.runs(), from, copy.copiedBy()), null, List.of());
        }
        ClusterTime joined = request.notBefore();
        List<RunRef> runs = upload(known.get().images());
        Base earlier = baseOf(runs, joined, joined);
        if (request.atNotBefore() && known.get().isWhole()) {
            return commit(earlier, null, runs);
        }
        String reason = "it changed before the new shard " + context.group().name() + " was copied";
        archive.withdrawals()
                .withdraw(known.get().leftOut().stream()
                        .map(scope -> new Withdrawal(
                                joined.previous(), copy.copiedBy().previous(), scope, reason, clock.now(), null))
                        .toList());
        return commit(baseOf(copy.runs(), from, copy.copiedBy()), earlier, runs);
    }

    /** Where the member could not be read as it was then, the log may still show what it held. */
    private Optional<EarlierImage.Known> earlierImage(Archive archive, EarlierImage.Copy copy) {
        ClusterTime time = request.notBefore();
        if (request.times() == ImageRequest.Times.PRESENT || !copy.copiedBy().isAfter(time)) {
            return Optional.empty();
        }
        LogWait.untilSettled(context, archive, copy.copiedBy(), heldLease);
        GroupView stored = archive.group(context.group(), archive.contents());
        return EarlierImage.at(time, copy, stored, reader, this::droppedAt, heldLease::progressed);
    }

    private Optional<String> droppedAt(ClusterTime time) {
        return MemberOplog.of(member.server())
                .committed()
                .at(time)
                .map(entry -> RawDocument.of(entry).decode())
                .flatMap(entry -> {
                    BsonDocument command = entry.getDocument("o");
                    String db = new MongoNamespace(Fields.text(entry, "ns")).getDatabaseName();
                    return switch (command.getFirstKey()) {
                        case "drop" -> Optional.of(db + "." + Fields.text(command, "drop"));
                        case "renameCollection" -> Optional.of(Fields.text(command, "to"));
                        default -> Optional.empty();
                    };
                });
    }

    private List<RunRef> upload(Cursor<Version> sorted) {
        try (sorted) {
            return Streams.stream(RunWriter.cut(sorted, RUN_BYTES))
                    .map(writer::put)
                    .toList();
        }
    }

    private Base baseOf(List<RunRef> runs, ClusterTime from, ClusterTime time) {
        return new Base(
                context.group().id(),
                writer.state().epoch(),
                from,
                time,
                writer.put(Manifest.encode(runs)),
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs));
    }

    private Base commit(Base base, @Nullable Base earlier, List<RunRef> uncommitted) {
        writer.commitLast(
                witnessed(writer.state().finished(base, earlier)),
                List.of(),
                Streams.concat(
                                uncommitted.stream().map(RunRef::object),
                                Stream.ofNullable(earlier).map(Base::manifest),
                                Stream.of(base.manifest()))
                        .toList());
        heldLease.report(base.rawBytes(), base.rawBytes());
        return base;
    }
}
