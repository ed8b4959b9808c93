package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import cutline.archive.Archive;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Layer;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.mongo.Release;
import cutline.restore.fence.CommandFence;
import cutline.restore.fence.FencedEdit;
import cutline.restore.fence.FencedTransactions;
import cutline.restore.fence.TransactionFence;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunReader;
import cutline.standby.protocol.Obstacle;
import cutline.standby.protocol.ShardReport;
import cutline.store.RememberingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the standby as a copy of one shard of the source, orphans and working collections included. So migrations,
 * resharding, renames and transactions need no code here. One {@link Move} seeds, follows, mends and goes back, and the
 * {@link MirrorPosition} says what is right at any moment in between.
 */
public final class Mirror implements AutoCloseable {
    private static final Duration WATCH_EVERY = Duration.ofSeconds(3);

    private static final Duration PATIENCE = Duration.ofSeconds(30);
    /** With a source that stands still, verdicts and erasures can still come. */
    private static final Duration REVISIT_EVERY = Duration.ofSeconds(10);

    final MirrorContext context;
    final MirrorPosition position;
    final RunReader reader;
    final BatchLimits batchLimits;
    final KeptErasures erasures;
    final DiskRoom room;
    private final FencedTransactions transactions;
    private final IndexUpkeep indexes;
    final MirrorSamples samples;
    private final StrayWrites strays;
    private final DatabaseNames databases;
    private final Release release;
    final CappedLoads capped;

    /** Each step meets the same links and manifests again. */
    private final Archive remembering;

    /** The shard's collections. Null if they may have changed since they were listed. */
    private @Nullable Map<UUID, MirrorCopy> listed;

    /** The source's collections at the time that it has reached, unless they have to be read again. */
    private @Nullable Map<UUID, CatalogEntry> followed;

    /** Whether the shard's catalog may have changed since the last move began. */
    private boolean redefined = true;

    /** Those of its predecessors. One of its own that gets no answer ends this holder. */
    private boolean dropsHaveEnded;

    private Duration watchedAt;
    private Duration movedAt;
    private @Nullable String loading;

    private Mirror(MirrorContext context, FencedTransactions transactions, ClusterTime since) {
        this.context = context;
        this.transactions = transactions;
        MirrorTable table = MirrorTable.open(context.primary(), transactions);
        this.position = new MirrorPosition(table, since);
        this.reader = new RunReader(context.source().store());
        this.remembering = new Archive(new RememberingStore(context.source().store()));
        this.indexes = new IndexUpkeep(context);
        this.samples = new MirrorSamples(context);
        this.strays = new StrayWrites(context.hosts(), context.primary());
        this.databases = new DatabaseNames(context, table);
        this.erasures = new KeptErasures(context);
        this.room = new DiskRoom(context);
        this.batchLimits = BatchLimits.of(context.primary());
        this.capped = new CappedLoads(context);
        this.release = Release.of(context.primary().server());
        this.watchedAt = context.clock().uptime().minus(WATCH_EVERY);
        this.movedAt = watchedAt;
    }

    /** Shuts out every earlier holder, and then reads what it left. */
    public static Mirror takeOver(MirrorContext context, ClusterTime since) {
        TransactionFence fence = new TransactionFence(
                context.primary(), since, context.heldLease().token());
        fence.seal();
        CommandFence.revoke(context.primary());
        return new Mirror(context, new FencedTransactions(fence, context.heldLease(), PATIENCE), since);
    }

    /** See {@link StandbyShard#follow}. */
    public ShardReport.Stand follow(Group source, ClusterTime horizon, boolean leap) {
        watchIfDue();
        if (horizon.isAfter(position.through)
                || position.moving
                || redefined
                || position.proof != null
                || !position.doubts.isEmpty()
                || !position.loads.isEmpty()
                || context.clock().since(movedAt).compareTo(REVISIT_EVERY) > 0) {
            GroupView view = viewOf(source);
            startOverIfRejoined(view, horizon);
            ClusterTime time = leap || !position.hasBegun() ? horizon.max(position.through) : nextStop(view, horizon);
            SourceSpan span = move(view, time, Move.Aim.FOLLOW);
            if (!horizon.isAfter(time) && !position.awaitsVerdict()) {
                capped.weighIfDue(() -> span.at(time));
                check(span, time);
            }
        }
        context.heldLease().note("following");
        return stand();
    }

    private void startOverIfRejoined(GroupView view, ClusterTime time) {
        LogBetween way = new LogBetween(view, position.from.min(time), position.through.max(time));
        if (position.hasBegun() && context.heldLease().waiting(() -> way.isBrokenByRejoining(context.source()::view))) {
            discard();
        }
    }

    /** Layers are sorted by key, so a step that ended inside one would read it all and use a part. */
    private ClusterTime nextStop(GroupView view, ClusterTime horizon) {
        ClusterTime at = position.through;
        // A step that was cut short is done by lookups, which cost far more.
        return position.moving && view.coverage().baseFor(at).isPresent()
                ? at
                : view.layers().layers().stream()
                        .map(Layer::newest)
                        .filter(end ->
                                end.isAfter(at) && view.coverage().baseFor(end).isPresent())
                        .reduce(horizon.max(at), ClusterTime::min);
    }

    private void check(SourceSpan span, ClusterTime time) {
        Map<UUID, CatalogEntry> sources = requireNonNull(followed);
        List<UUID> wrong = samples.checkIfDue(
                () -> List.copyOf(
                        Maps.filterKeys(copies(), sources::containsKey).values()),
                span,
                time);
        if (!wrong.isEmpty()) {
            watch();
            // What another client wrote is mended for less.
            for (UUID collection : wrong) {
                if (position.doubts.stream()
                        .noneMatch(doubt -> doubt.collection().equals(collection))) {
                    context.heldLease()
                            .post("the copy of "
                                    + requireNonNull(sources.get(collection)).namespace()
                                    + " differs from the store, and is loaded anew");
                    position.condemn(collection);
                }
            }
            position.save();
        }
    }

    public ShardReport.Stand rest() {
        context.heldLease().note("");
        if (position.hasBegun()) {
            watchIfDue();
        }
        erasures.applyIfDue(this, true);
        return stand();
    }

    /** Makes every followed collection exactly as it was at {@code time}, with nothing left to the source's verdict. */
    public void moveExactlyTo(Group source, ClusterTime time) {
        GroupView view = viewOf(source);
        startOverIfRejoined(view, time);
        watch();
        if (position.moving
                && position.loads.isEmpty()
                && time.isAfter(position.through)
                && view.coverage().baseFor(position.through).isPresent()) {
            move(view, position.through, Move.Aim.STOPOVER);
        }
        move(view, time, Move.Aim.PROMOTE);
    }

    /** A shard's report that it came to {@code time} is kept by another group, and would outlast the shard's own disks. */
    public void requireAt(ClusterTime time) {
        if (position.moving || !time.equals(position.reached)) {
            throw new Failure("it no longer holds " + time.describe() + ", as when its disks are put back");
        }
    }

    private SourceSpan move(GroupView view, ClusterTime time, Move.Aim aim) {
        SourceSpan span = moveOnce(view, time, aim);
        if (position.proof != null && aim != Move.Aim.STOPOVER) {
            new CopyProof(this, span, time).advance(aim == Move.Aim.PROMOTE);
            if (redefined || !position.loads.isEmpty()) {
                return moveOnce(view, time, aim);
            }
        }
        return span;
    }

    private SourceSpan moveOnce(GroupView view, ClusterTime time, Move.Aim aim) {
        Move move = new Move(this, view, time, aim);
        position.witness = LogWitness.of(view.logTail(), position.through.max(time));
        position.lastChange = context.heldLease()
                .waiting(() -> LastChange.of(
                        view,
                        reader,
                        position.lastChange,
                        position.through.max(time),
                        context.heldLease()::progressed));
        Map<UUID, CatalogEntry> known = followed;
        boolean review = redefined || aim == Move.Aim.PROMOTE;
        followed = null;
        redefined = false;
        followed = move.run(known, review);
        loading = null;
        movedAt = context.clock().uptime();
        return move.span();
    }

    /** Throws {@link Obstacle} unless its log goes on from all that has been applied here. */
    private GroupView viewOf(Group source) {
        Supplier<GroupView> read = () -> remembering.group(source, remembering.contents());
        GroupView view = context.heldLease().waiting(read);
        LogWitness witness = position.witness;
        boolean linked = witness == null
                || context.heldLease()
                        .waiting(() -> witness.hasLinkIn(context.source().log(source.id())));
        if (!linked) {
            // In a bucket that is put back, a key comes to name another object.
            remembering.store().forgetReplies();
            followed = null;
            redefined = true;
            view = context.heldLease().waiting(read);
        }
        if (view.log().epochs().isEmpty()) {
            throw new Failure("the source's store has no log of " + source.name());
        }
        if (!linked && requireNonNull(witness).isRefutedBy(view.log())) {
            position.witness = LogWitness.LOST;
            position.save();
            throw new Obstacle("the source's store cannot show that its log of " + source.name()
                    + " is the one that was applied here, as when a bucket is put back");
        }
        if (!linked) {
            disownIfForked(view, requireNonNull(witness));
        }
        return view;
    }

    /** An older release saved no last change. */
    private void disownIfForked(GroupView view, LogWitness witness) {
        LastChange last = position.lastChange;
        boolean isSame = last == null
                ? witness.hasHistoryOf(view.log())
                : context.heldLease().waiting(() -> last.standsIn(view, reader, context.heldLease()::progressed));
        if (!isSame) {
            position.disown();
            position.save();
        }
    }

    /** Drops every copy, and forgets where it stood. */
    public void discard() {
        position.clear(context.primary().awaitMajority());
        strays.expectNone();
        position.save();
        followed = null;
        listed = null;
        command(copies().values().stream()
                .filter(MirrorCopy::isHidden)
                .map(MirrorCopy::removal)
                .toList());
    }

    /** Searches the shard's oplog up to now. Returns the collections to which others have written, unless that is mended. */
    public Set<UUID> watch() {
        ClusterTime end = context.primary().awaitMajority();
        position.searched = position.hasBegun() ? position.searched : end;
        while (position.searched.isBefore(end)) {
            StrayWrites.Found found = strays.between(position.searched, end);
            position.doubt(found.writes());
            position.searched = found.through();
            if (found.redefined()) {
                forgetListing();
            }
        }
        position.save();
        watchedAt = context.clock().uptime();
        return position.doubts.stream().map(MirrorPosition.Doubt::collection).collect(Collectors.toSet());
    }

    /** The same without the writes to {@code erased} documents, which a promotion deletes whoever wrote them. */
    public Set<UUID> watchAllBut(Predicate<Key> erased) {
        watch();
        return position.doubts.stream()
                .filter(doubt -> doubt.id() == null
                        || !erased.test(Key.of(
                                doubt.collection(), SortKey.ofId(doubt.id().getData()))))
                .map(MirrorPosition.Doubt::collection)
                .collect(Collectors.toSet());
    }

    /** For collections that a promotion has filled outside the fenced transactions, and is about to read back. */
    public void overlookWritesTo(Set<UUID> collections) {
        position.doubts.removeIf(doubt -> collections.contains(doubt.collection()));
        position.save();
    }

    private boolean watchIfDue() {
        if (indexes.reap()) {
            forgetListing();
        }
        boolean due = context.clock().since(watchedAt).compareTo(WATCH_EVERY) >= 0;
        if (due) {
            watch();
            dropsHaveEnded = dropsHaveEnded || databases.drops.forgetEnded();
        }
        return due;
    }

    /** Call it often during long work, which would otherwise push the search's start out of the oplog. */
    public void meanwhile() {
        context.heldLease().progressed();
        if (watchIfDue()) {
            context.meanwhile().accept(stand());
        }
    }

    void beginLoading(String namespace) {
        boolean isFirst = loading == null;
        loading = "loading " + namespace;
        context.heldLease().note(loading);
        samples.demand();
        if (isFirst) {
            context.meanwhile().accept(stand());
        }
    }

    private ShardReport.Stand stand() {
        Optional<String> due = Optional.ofNullable(loading)
                .or(() -> Optional.of("loading").filter(_ -> position.reached == null || !position.loads.isEmpty()))
                .or(indexes::due)
                .or(this::verdictDue)
                .or(samples::due)
                .or(capped::due);
        return new ShardReport.Stand(position.reached, due.orElse(null));
    }

    private Optional<String> verdictDue() {
        if (position.proof != null) {
            return Optional.of(CopyProof.NOTE);
        }
        ClusterTime seam = position.seam;
        String offer = seam == null
                ? ""
                : ", which a promotion to " + seam.previous().describe() + " or earlier does not need";
        return Optional.of("waiting for the source to compare its new image with its log" + offer)
                .filter(_ -> position.awaitsVerdict());
    }

    /** Every collection of the shard's user databases. */
    public Map<UUID, MirrorCopy> copies() {
        if (listed == null) {
            listed = MirrorCopy.list(context.primary());
        }
        return listed;
    }

    public void forgetListing() {
        listed = null;
        redefined = true;
    }

    /** Applies {@link MirrorCopy#edit}s. */
    public void command(List<BsonDocument> edits) {
        if (!edits.isEmpty()) {
            forgetListing();
            context.command(edits);
        }
    }

    /** See {@link MirrorCopy#of}. */
    public MirrorCopy fresh(CatalogEntry source) {
        return MirrorCopy.of(source, release);
    }

    /** Call it before creating anything in {@code wanted}. Copies in a database that differs from one only in case are given up. */
    void makeRoomFor(Set<String> wanted) {
        Set<String> held =
                copies().values().stream().map(copy -> copy.name().db()).collect(Collectors.toSet());
        databases.free(
                wanted,
                held,
                rival -> giveUp(copies().values().stream()
                        .filter(copy -> copy.isHidden() && copy.name().db().equals(rival))
                        .toList()));
    }

    void giveUp(List<MirrorCopy> unwanted) {
        if (!unwanted.isEmpty()) {
            unwanted.forEach(copy -> position.condemn(copy.uuid()));
            position.save();
            command(Lists.transform(unwanted, MirrorCopy::removal));
        }
    }

    /** Readies the shard to serve {@code wanted}, also those that it has nothing of yet. */
    public void makeRoomForPromotion(Set<String> wanted) {
        makeRoomFor(wanted);
        databases.drops.requireAllEnded();
    }

    /** Gives a promotion empty copies of {@code sources} to fill. The next move drops them. */
    public void setAside(List<CatalogEntry> sources) {
        sources.forEach(source -> position.condemn(source.uuid()));
        position.save();
        command(sources.stream()
                .flatMap(source -> Stream.ofNullable(copies().get(source.uuid())))
                .map(MirrorCopy::removal)
                .toList());
        command(sources.stream()
                .map(source -> fresh(source).creationOn(context.primary()))
                .toList());
    }

    /** {@code reached} is told of each key through which a majority holds them all. */
    public void fill(MirrorCopy copy, Cursor<Folded> documents, Consumer<Key> reached) {
        try (documents;
                CopyWriter writer = writer(copy)) {
            writer.insert(
                    documents.map(document -> {
                        context.heldLease().addBytesRead(document.bytes().length);
                        return new CopyWriter.Edit(document.key(), CopyWriter.Action.INSERT, document.bytes());
                    }),
                    reached.andThen(_ -> meanwhile()));
        }
    }

    /** Each id is {@code {_id: value}}. A capped copy takes no transaction, so its deletes look like another client's. */
    public void delete(MirrorCopy copy, List<BsonDocument> ids) {
        for (List<BsonDocument> some : Lists.partition(ids, CopyWriter.BATCH_DOCUMENTS)) {
            Map<Key, byte[]> byKey = new HashMap<>();
            some.stream()
                    .map(id -> RawDocument.of(id).copy())
                    .forEach(id -> byKey.put(Key.of(copy.uuid(), SortKey.ofId(id)), id));
            List<CopyWriter.Edit> held = new ArrayList<>();
            new CopyReader(context.primary(), copy)
                    .visit(
                            byKey,
                            (key, document) ->
                                    held.add(new CopyWriter.Edit(key, CopyWriter.Action.DELETE, Ids.only(document))));
            if (copy.entry().isCapped()) {
                context.hosts()
                        .fence()
                        .write(
                                context.primary(),
                                Lists.transform(
                                        held,
                                        edit -> FencedEdit.delete(copy.name(), new RawBsonDocument(edit.body()))));
            } else if (!held.isEmpty()) {
                try (CopyWriter writer = writer(copy)) {
                    writer.write(held);
                }
            }
        }
    }

    CopyWriter writer(MirrorCopy copy) {
        return new CopyWriter(context, transactions, strays, copy, indexes.isBuildingUnique(copy));
    }

    public IndexUpkeep indexes() {
        return indexes;
    }

    @Override
    public void close() {
        indexes.close();
    }
}
