package cutline.standby.mirror;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.archive.Seam;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.InFlight;
import cutline.base.Units;
import cutline.diff.Batcher;
import cutline.fold.CatalogEdit;
import cutline.fold.CatalogEntry;
import cutline.fold.Unfoldable;
import cutline.job.HeldLease;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Rejected;
import cutline.oplog.Namespaces;
import cutline.past.GroupAt;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Version;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Mirror} to another time, later or earlier. It first widens the position's span to take that time in, so a
 * successor knows which documents may be half-way. It saves no progress among those: the successor looks them all up.
 */
final class Move {
    /** A promotion to before a drop loads nothing for this long. */
    private static final Duration DROPPED_COPIES_STAY = Duration.ofDays(1);

    private static final int WRITERS_AT_ONCE = 64;

    private final Mirror mirror;
    private final MirrorPosition position;
    private final HeldLease heldLease;
    private final SourceLines lines;
    private final ClusterTime time;
    private final Aim aim;
    private final boolean certain;
    private final ClusterTime from;
    private final ClusterTime through;
    private final SourceSpan span;
    private final @Nullable Seam uncrossed;

    /** Whether every document is as at the span's start, so that the log can be applied to it. */
    private final boolean patches;

    /** The collections whose definitions the span changes. */
    private final Set<UUID> edited = new HashSet<>();

    /** The copies that can be spared, and for which the store could not give a document. */
    private final Set<UUID> givenUp = ConcurrentHashMap.newKeySet();

    enum Aim {
        FOLLOW,
        /** The next move comes at once, and loads whatever this one gives up. */
        STOPOVER,
        /** It compares a seam itself if the source has not. */
        PROMOTE
    }

    Move(Mirror mirror, GroupView view, ClusterTime time, Aim aim) {
        this.mirror = mirror;
        this.position = mirror.position;
        this.heldLease = mirror.context.heldLease();
        this.lines =
                new SourceLines(view, mirror.reader, mirror.context.source().withdrawals(), heldLease);
        this.time = time;
        this.aim = aim;
        this.certain = aim == Aim.PROMOTE;
        this.from = position.hasBegun() ? position.from.min(time) : time;
        this.through = position.through.max(time);
        this.uncrossed = certain || !view.isLogWhole(from, through)
                ? null
                : heldLease.waiting(() -> lines.uncrossed(position.lines, time)).orElse(null);
        this.span = heldLease.waiting(() -> new SourceSpan(view, mirror.reader, from, through, uncrossed));
        this.patches = !position.moving && !time.isBefore(position.through);
    }

    SourceSpan span() {
        return span;
    }

    /**
     * Returns the source's followed collections at the new time.
     *
     * @param known what the last move returned
     * @param review whether the shard's catalog must be compared with those even if they are the same
     */
    Map<UUID, CatalogEntry> run(@Nullable Map<UUID, CatalogEntry> known, boolean review) {
        heldLease.note((patches ? "applying the log up to " : "looking up the documents of ") + time.describe());
        List<Version> definitions =
                heldLease.waiting(() -> span.versions(KeyRange.of(Key.CATALOG)).toList());
        boolean oneLine = crossSeams();
        Map<UUID, CatalogEntry> sources = known != null && definitions.isEmpty() && oneLine ? known : readCatalog();
        Set<UUID> revived = Set.copyOf(Sets.intersection(position.kept.keySet(), sources.keySet()));
        position.doubt(mirror.erasures.undoIn(revived));
        List<MirrorPosition.Doubt> doubts = List.copyOf(position.doubts);
        doubts.stream().filter(doubt -> doubt.id() == null).forEach(doubt -> position.condemn(doubt.collection()));
        noteDefinitions(definitions);
        boolean expired = position.kept
                .values()
                .removeIf(drop -> drop.instant().plus(DROPPED_COPIES_STAY).isBefore(time.instant())
                        || !span.covers(drop.previous()));
        condemnWorkingCopies(definitions, known);
        if (!certain) {
            mirror.room.surplusIfDue(position.kept, mirror::copies).forEach(position::condemn);
        }
        boolean redefines = review || expired || !definitions.isEmpty() || !oneLine || !position.loads.isEmpty();
        if (redefines) {
            condemnMisfits(sources);
        }
        position.from = from;
        position.through = through;
        position.moving = true;
        position.save();

        if (redefines) {
            dropAndCreate(sources);
        }
        Map<UUID, MirrorCopy> copies = mirror.copies();
        Set<UUID> loaded = Set.copyOf(Sets.intersection(position.loads.keySet(), sources.keySet()));
        loaded.forEach(uuid -> load(requireNonNull(sources.get(uuid))));
        LargeDocuments.runInTurnIf(
                span.hasLargeDocuments(),
                heldLease::progressed,
                () -> rewrite(
                        Maps.filterKeys(copies, uuid -> sources.containsKey(uuid) || position.kept.containsKey(uuid)),
                        loaded,
                        doubts));
        mirror.giveUp(List.copyOf(Maps.filterKeys(copies, givenUp::contains).values()));

        position.from = time;
        position.through = time;
        position.reached = time;
        position.moving = false;
        position.loads.clear();
        position.doubts.subList(0, doubts.size()).clear();
        position.save();
        if (redefines) {
            Maps.filterKeys(sources, uuid -> !givenUp.contains(uuid))
                    .forEach((uuid, source) -> mirror.indexes().complete(requireNonNull(copies.get(uuid)), source));
        }
        mirror.erasures.applyIfDue(mirror, false);
        return sources;
    }

    private Map<UUID, CatalogEntry> readCatalog() {
        mirror.capped.demand();
        return Maps.uniqueIndex(
                heldLease.waiting(() -> span.at(time).catalog()).stream()
                        .filter(MirrorCopy::isFollowed)
                        .iterator(),
                CatalogEntry::uuid);
    }

    /** True if all that the mirror holds was from the new time's line already. Until there is a verdict, it follows the log. */
    private boolean crossSeams() {
        position.seam = uncrossed == null ? null : uncrossed.time();
        if (uncrossed != null) {
            return true;
        }
        ClusterTime line = lines.lineAt(time);
        position.lines.add(line);
        if (position.lines.size() == 1) {
            return true;
        }
        if (!lines.areJoined(position.lines)) {
            if (position.proof == null || !position.proof.line().equals(line)) {
                position.proof = new MirrorPosition.Proof(line, List.of());
            }
            return false;
        }
        position.proof = null;
        lines.differing(position.lines, certain).ifPresent(differing -> {
            differing.forEach(position::condemn);
            position.lines.retainAll(Set.of(line));
            mirror.samples.settleDisputes();
        });
        return false;
    }

    /** The log does not have the documents of what was created, filled or excluded in the span. */
    private void noteDefinitions(List<Version> definitions) {
        position.kept.values().removeIf(time::isBefore);
        for (Version version : definitions) {
            UUID collection = version.key().catalogued();
            if (version.kind() == Version.Kind.DELETE) {
                if (!version.time().isAfter(time)) {
                    position.kept.put(collection, version.time());
                }
            } else if (version.kind() != Version.Kind.DDL
                    || CatalogEdit.isExclusion(version)
                    || Fill.Logged.of(version).isPresent()) {
                if (!isLoading(collection)) {
                    position.condemn(collection);
                }
            } else {
                edited.add(collection);
            }
        }
    }

    /**
     * A collection that was dropped before it took a real name is of no use to a promotion. It may also hold documents of
     * another, whose erasure does not name it.
     */
    private void condemnWorkingCopies(List<Version> definitions, @Nullable Map<UUID, CatalogEntry> known) {
        for (Version version : definitions) {
            UUID uuid = version.key().catalogued();
            if (version.kind() == Version.Kind.DELETE && position.kept.containsKey(uuid)) {
                // Each time has a catalog of its own to read, so only a suspect is looked up at its drop.
                Optional<CatalogEntry> first = known != null
                        ? Optional.ofNullable(known.get(uuid))
                        : definitionAt(span.covers(from) ? from : endOf(uuid), uuid);
                if (first.filter(Move::isWorking)
                        .flatMap(_ -> definitionAt(endOf(uuid), uuid))
                        .filter(Move::isWorking)
                        .isPresent()) {
                    position.condemn(uuid);
                }
            }
        }
    }

    private Optional<CatalogEntry> definitionAt(ClusterTime when, UUID collection) {
        return heldLease.waiting(() -> span.at(when).collection(collection));
    }

    private static boolean isWorking(CatalogEntry entry) {
        return !Namespaces.isUserCollection(entry.db(), entry.name());
    }

    /** Whether an earlier holder has begun to load it as of the same time. */
    private boolean isLoading(UUID collection) {
        MirrorPosition.Load load = position.loads.get(collection);
        return load != null && load.lastKey() != null && load.time().equals(time);
    }

    /** Afterwards the position lists every copy that must go, and every one that must be loaded. */
    private void condemnMisfits(Map<UUID, CatalogEntry> sources) {
        Map<UUID, MirrorCopy> copies = mirror.copies();
        position.kept.keySet().removeIf(uuid -> !copies.containsKey(uuid) || position.loads.containsKey(uuid));
        List.copyOf(position.loads.keySet()).stream()
                .filter(uuid -> !isLoading(uuid) || !sources.containsKey(uuid))
                .forEach(position::condemn);
        sources.forEach((uuid, source) -> {
            MirrorCopy copy = copies.get(uuid);
            if (copy == null
                    || !position.hasBegun()
                    || position.kept.containsKey(uuid)
                    || !copy.isLike(mirror.fresh(source))) {
                position.condemn(uuid);
            }
        });
        copies.forEach((uuid, copy) -> {
            if (copy.isHidden() && !sources.containsKey(uuid) && !position.kept.containsKey(uuid)) {
                position.condemn(uuid);
            }
        });
    }

    /** Surplus indexes go before the documents change, as a unique one could refuse them. */
    private void dropAndCreate(Map<UUID, CatalogEntry> sources) {
        mirror.makeRoomFor(sources.values().stream().map(CatalogEntry::db).collect(Collectors.toSet()));
        List<BsonDocument> commands = new ArrayList<>();
        Set<UUID> condemned = Set.copyOf(Sets.filter(position.loads.keySet(), uuid -> !isLoading(uuid)));
        mirror.copies().forEach((uuid, copy) -> {
            if (condemned.contains(uuid)) {
                commands.add(copy.removal());
            } else {
                Optional.ofNullable(sources.get(uuid))
                        .or(() -> edited.contains(uuid) ? span.at(endOf(uuid)).collection(uuid) : Optional.empty())
                        .ifPresent(source -> commands.addAll(IndexUpkeep.surplus(copy, source)));
            }
        });
        Maps.filterKeys(sources, condemned::contains)
                .values()
                .forEach(source -> commands.add(mirror.fresh(source).creationOn(mirror.context.primary())));
        mirror.command(commands);
    }

    /** The time whose documents a copy must come to hold. */
    private ClusterTime endOf(UUID collection) {
        ClusterTime drop = position.kept.get(collection);
        return drop == null ? time : drop.previous();
    }

    private void load(CatalogEntry source) {
        UUID uuid = source.uuid();
        mirror.beginLoading(source.namespace());
        BsonBinary lastKey = requireNonNull(position.loads.get(uuid)).lastKey();
        KeyRange range = lastKey == null ? KeyRange.of(uuid) : KeyRange.of(uuid).after(new Key(lastKey.getData()));
        GroupAt state = span.at(time);
        String total = Units.bytes(heldLease.waiting(() -> state.estimateBytes(range)));
        AtomicLong read = new AtomicLong();
        LargeDocuments.runInTurnIf(
                state.hasLargeDocuments(range),
                heldLease::progressed,
                () -> mirror.fill(
                        mirror.fresh(source),
                        heldLease.waiting(() -> state.documents(range)).map(document -> {
                            read.addAndGet(document.bytes().length);
                            return document;
                        }),
                        key -> {
                            position.loads.put(
                                    uuid,
                                    new MirrorPosition.Load(
                                            uuid,
                                            time,
                                            new BsonBinary(key.floor().bytes())));
                            heldLease.note("loading " + source.namespace() + ", " + Units.bytes(read.get())
                                    + " of about " + total);
                        }));
        position.loads.remove(uuid);
    }

    /** One pass over the span's log, which is sorted by collection and id. */
    private void rewrite(Map<UUID, MirrorCopy> copies, Set<UUID> loaded, List<MirrorPosition.Doubt> doubts) {
        List<Version> doubted = doubts.stream()
                .flatMap(doubt ->
                        Stream.ofNullable(doubt.id()).map(id -> LoggedChange.doubt(doubt.collection(), id.getData())))
                .sorted()
                .toList();
        try (Cursor<Version> logged = span.versions(KeyRange.ALL).filter(version -> {
            heldLease.progressed();
            return !loaded.contains(version.key().collection());
        })) {
            Iterator<Version> all =
                    Iterators.mergeSorted(List.of(logged, doubted.iterator()), Comparator.<Version>naturalOrder());
            PeekingIterator<Version> versions = Iterators.peekingIterator(Iterators.filter(
                    all, version -> copies.containsKey(version.key().collection())));
            Deque<CopyWriter> open = new ArrayDeque<>();
            // Collections overlap, or a step over many would wait for a majority once for each.
            try (InFlight<CopyWriter> inFlight = new InFlight<>(mirror.batchLimits.atOnce(), _ -> mirror.meanwhile())) {
                while (versions.hasNext()) {
                    open.add(mirror.writer(
                            requireNonNull(copies.get(versions.peek().key().collection()))));
                    send(versions, open.getLast(), inFlight);
                    if (!versions.hasNext()
                            || open.size() == WRITERS_AT_ONCE
                            || open.stream().anyMatch(CopyWriter::owesAny)) {
                        inFlight.drain();
                        open.stream()
                                .filter(writer ->
                                        !givenUp.contains(writer.copy().uuid()))
                                .forEach(this::finish);
                        open.forEach(CopyWriter::close);
                        open.clear();
                    }
                }
            } finally {
                open.forEach(CopyWriter::close);
            }
        }
    }

    /** A copy that is still to be compared may hold a unique value that the log gives to another document. */
    private void finish(CopyWriter writer) {
        if (position.proof == null) {
            writer.finish(mirror::meanwhile);
        } else if (!Rejected.unless(() -> writer.finish(mirror::meanwhile), ErrorCodes.DUPLICATE_KEY)) {
            givenUp.add(writer.copy().uuid());
        }
    }

    /** Takes all the versions of the writer's collection. */
    private void send(PeekingIterator<Version> versions, CopyWriter writer, InFlight<CopyWriter> inFlight) {
        UUID collection = writer.copy().uuid();
        ClusterTime end = endOf(collection);
        boolean canBeSpared = aim == Aim.STOPOVER || position.kept.containsKey(collection);
        Batcher<LoggedChange> batches = new Batcher<>(mirror.batchLimits.keys(), CopyWriter.BATCH_BYTES, batch -> {
            inFlight.add(
                    () -> heldLease.waiting(() -> {
                        try {
                            new BatchPatch(mirror.context.primary(), writer, batch).apply(span, end);
                        } catch (Unfoldable | Damaged unreadable) {
                            if (!canBeSpared) {
                                throw unreadable;
                            }
                            givenUp.add(collection);
                        }
                        return batch;
                    }),
                    writer);
            if (batch.getLast().bytes() > CopyWriter.BATCH_BYTES) {
                inFlight.drain();
            }
        });
        while (versions.hasNext() && versions.peek().key().collection().equals(collection)) {
            LoggedChange change = LoggedChange.next(versions, patches);
            batches.add(change.key(), change, change.bytes());
        }
        batches.flush();
    }
}
