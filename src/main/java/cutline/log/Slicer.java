package cutline.log;

import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.LatePart;
import cutline.archive.LogClock;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.archive.Span;
import cutline.archive.Term;
import cutline.archive.Unexamined;
import cutline.archive.WrongTimes;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.chain.ChainWriter;
import cutline.job.HeldLease;
import cutline.mongo.Coordinators;
import cutline.mongo.MemberOplog;
import cutline.oplog.Decision;
import cutline.oplog.LogNotes;
import cutline.oplog.OplogDecoder;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects one epoch's oplog entries, and commits them as slices. */
final class Slicer implements AutoCloseable {
    private static final long RUN_BYTES = 24 << 20;

    /** Keys and object headers, which outweigh the body of a small change. */
    private static final int VERSION_OVERHEAD_BYTES = 160;

    private final ChainWriter<LogState, RunRef> chain;
    private final HeldLease heldLease;
    private final Epoch epoch;
    private final WrongTimes wrongTimes;
    private final ClockWatch clocks;
    private final TermWatch terms;
    private final @Nullable ShardHistory shards;
    private final AmbiguousUpdates ambiguous;
    private final ClusterTime storedThrough;
    private final OplogDecoder decoder;
    private final ExclusionMarks marks;
    private final KeptOutputs outputs;
    private final FillSources fills;
    private final UnknownForms forms;
    private final UnloggedViews views;
    private final LogNotes notes = new LogNotes(this::add);
    private final SlicePipeline<Upload> storing;
    private final LogMemory memory;
    private SliceSorter sorter;
    private int slicesCut;
    private boolean hasHadBacklog;
    private @Nullable LogPosition toMeet;
    private byte @Nullable [] lastEntry;
    private long heldBytes;
    private ClusterTime lastFill = ClusterTime.MIN;

    /** A slice on its way to the store. {@code runs} and {@code unexamined} are added as they arrive. */
    private record Upload(
            Epoch epoch,
            LogPosition end,
            @Nullable LogClock clock,
            List<Span> wrongTimes,
            List<Term> terms,
            ClusterTime metadataWritten,
            List<RunRef> runs,
            Map<UUID, Unexamined> unexamined) {
        /** As if they had been one slice, though their runs overlap. */
        Upload followedBy(Upload next) {
            Map<UUID, Unexamined> both = new HashMap<>(unexamined);
            next.unexamined.forEach((collection, updates) -> both.merge(collection, updates, Unexamined::and));
            return new Upload(
                    next.epoch,
                    next.end,
                    next.clock,
                    joined(wrongTimes, next.wrongTimes),
                    joined(terms, next.terms),
                    next.metadataWritten,
                    joined(runs, next.runs),
                    both);
        }

        private static <T> List<T> joined(List<T> first, List<T> second) {
            return Stream.concat(first.stream(), second.stream()).toList();
        }
    }

    /** {@code resumeAt} is null for an epoch that has no slice yet. The slices of one that has ended go to its {@link LatePart}. */
    Slicer(
            ChainWriter<LogState, RunRef> chain,
            WrongTimes wrongTimes,
            HeldLease heldLease,
            Epoch epoch,
            @Nullable LogPosition resumeAt,
            @Nullable ShardHistory shards,
            AmbiguousUpdates ambiguous,
            ExclusionMarks marks,
            KeptOutputs outputs,
            FillSources fills,
            UnknownForms forms,
            UnloggedViews views,
            LogMemory memory) {
        this.memory = memory;
        this.storing = new SlicePipeline<>(memory.slicesAtOnce(), memory.slicesInALink(), this::append);
        this.sorter = new SliceSorter(memory.sorterBytes());
        this.views = views;
        this.forms = forms;
        this.marks = marks;
        this.outputs = outputs;
        this.fills = fills;
        this.ambiguous = ambiguous;
        this.chain = chain;
        this.heldLease = heldLease;
        this.epoch = epoch;
        this.toMeet = resumeAt;
        this.shards = shards;
        this.storedThrough = resumeAt == null ? epoch.start() : resumeAt.time();
        this.wrongTimes = wrongTimes;
        this.clocks = new ClockWatch(epoch.isOpen() ? chain.state().clock() : null, storedThrough);
        this.terms = new TermWatch(chain.state());
        List<Decision> early = resumeAt == null ? null : resumeAt.decidedEarly();
        this.decoder = new OplogDecoder(
                storedThrough, early == null ? List.of() : early, ambiguous, notes, marks.collections());
    }

    void accept(byte[] entry) {
        ClusterTime time = MemberOplog.timeOf(entry);
        boolean reached = !time.isBefore(storedThrough);
        if (reached && toMeet != null) {
            if (!LogPosition.of(entry).isSameEntry(toMeet)) {
                throw new Gap("the oplog no longer agrees with the stored log at " + storedThrough.describe());
            }
            toMeet = null;
        }
        outputs.accept(entry);
        decoder.accept(entry, this::addDecoded);
        if (time.isAfter(storedThrough)) {
            marks.takeIdle(time).forEach(this::add);
        }
        if (reached) {
            clocks.accept(time, RawDocument.of(entry));
            terms.accept(time, entry);
            lastEntry = entry;
        }
        if (heldBytes > memory.loneSliceBytes() || entry.length > memory.sliceBytes()) {
            storing.drain();
            commit();
        } else if (heldBytes + notes.heldBytes() > memory.sliceBytes() || ambiguous.fillsASlice()) {
            if (memory.worksAhead() && !hasHadBacklog) {
                hasHadBacklog = true;
                chain.reserveByDemand();
            }
            cut();
        }
    }

    /** Ends the prepared transactions that this group has not been told the end of, if their coordinators know it. */
    void learnFrom(Coordinators coordinators) {
        if (canCommit()) {
            coordinators.poll(decoder.overdue()).forEach(decision -> decoder.decide(decision, this::addDecoded));
        }
    }

    /** False while it is still reading entries from before the stored log's end. */
    boolean canCommit() {
        return lastEntry != null;
    }

    /** What the next commit would settle. */
    ClusterTime settled() {
        return decoder.settled();
    }

    /** What the last commit settled. */
    ClusterTime stored() {
        return chain.state().settled();
    }

    /** Whether a {@link Fill} has been read and is not settled in the store yet. Its restore is waiting for that. */
    boolean canSettleFill() {
        return stored().isBefore(lastFill) && !settled().isBefore(lastFill);
    }

    /** Whether the next commit would settle a later interval than the store has. */
    boolean hasNewBeat() {
        return SliceInterval.of(settled()).isAfter(SliceInterval.of(stored()));
    }

    boolean isAheadOfStore() {
        if (!epoch.isOpen()) {
            return lastEntry != null && MemberOplog.timeOf(lastEntry).isAfter(storedThrough);
        }
        LogPosition stored = chain.state().position();
        return lastEntry != null
                && (stored == null || MemberOplog.timeOf(lastEntry).isAfter(stored.time()));
    }

    void commitIfAhead() {
        if (isAheadOfStore()) {
            commit();
        }
    }

    /** Returns once everything that has been read is stored. */
    void commit() {
        cut();
        storing.drain();
    }

    @Override
    public void close() {
        storing.close();
        sorter.close();
        ambiguous.close();
        decoder.close();
    }

    int slicesCut() {
        return slicesCut;
    }

    /** Sends what has been read on its way, and does not wait for it. */
    void cut() {
        if (lastEntry == null) {
            return;
        }
        if (marks.isOutdated()) {
            storing.drain();
            throw new ExclusionMarks.ListChanged();
        }
        Epoch longer = new Epoch(
                epoch.number(), epoch.start(), settled(), shards == null ? List.of() : shards.members(), null);
        Upload upload = new Upload(
                longer,
                LogPosition.of(lastEntry).replayingFrom(decoder.replayFrom(), decoder.decidedEarly()),
                clocks.reading(),
                clocks.takeWrongTimes(),
                terms.takeBegun(),
                decoder.metadataWritten(),
                new ArrayList<>(),
                new HashMap<>());
        marks.takeLastOfWorking().forEach(sorter::add);
        notes.endSlice(MemberOplog.timeOf(lastEntry));
        SliceSorter full = sorter;
        heldBytes = 0;
        UnaryOperator<Cursor<Version>> resolved = ambiguous.endSlice(upload.unexamined());
        storing.add(upload, () -> upload(resolved.apply(full.sorted()), upload.runs()));
        sorter = new SliceSorter(memory.sorterBytes());
        slicesCut++;
    }

    private void upload(Cursor<Version> sorted, List<RunRef> uploaded) {
        try (sorted;
                ExecutorService uploads = Executors.newVirtualThreadPerTaskExecutor()) {
            Deque<Future<RunRef>> onTheirWay = new ArrayDeque<>();
            for (Iterator<RunBytes> runs = RunWriter.cut(sorted, RUN_BYTES); runs.hasNext(); ) {
                onTheirWay.add(send(runs.next(), uploads));
                if (onTheirWay.size() > (memory.worksAhead() ? 1 : 0)) {
                    uploaded.add(Parallel.await(onTheirWay.remove()));
                }
            }
            onTheirWay.forEach(run -> uploaded.add(Parallel.await(run)));
        }
    }

    private Future<RunRef> send(RunBytes run, ExecutorService uploads) {
        return uploads.submit(() -> {
            RunRef stored = chain.put(run);
            heldLease.progressed();
            return stored;
        });
    }

    private void append(List<Upload> slices) {
        Upload upload = slices.stream().reduce(Upload::followedBy).orElseThrow();
        List<RunRef> runs = upload.runs();
        LogState state = stateAfter(upload, chain.state());
        if (!upload.wrongTimes().isEmpty()) {
            // Before the link that would make those times restorable.
            wrongTimes.add(upload.wrongTimes());
        }
        chain.commit(state, runs, runs.stream().map(RunRef::object).toList());
        heldLease.progressed();
    }

    private LogState stateAfter(Upload upload, LogState before) {
        long bytes = RunRef.storedBytes(upload.runs());
        if (!epoch.isOpen()) {
            LatePart late =
                    new LatePart(upload.epoch().settled(), upload.epoch().shards(), upload.end(), before.readThrough());
            return before.withLate(epoch.number(), late, bytes)
                    .withUnexamined(upload.unexamined().values());
        }
        return before.with(upload.epoch(), upload.end(), bytes)
                .with(upload.clock())
                .withTerms(upload.terms())
                .withUnexamined(upload.unexamined().values())
                .notingAfter(storedThrough)
                .withMetadataChanged(metadataChanged(upload, before));
    }

    /** The catalog sorts first, so the runs show a change to it, whoever made that. */
    private ClusterTime metadataChanged(Upload upload, LogState before) {
        return upload.runs().stream()
                .filter(run -> run.firstKey().collection().equals(Key.CATALOG))
                .map(RunRef::newest)
                .reduce(upload.metadataWritten(), ClusterTime::max)
                .max(Objects.requireNonNullElse(before.metadataChanged(), storedThrough));
    }

    private void addDecoded(Version version) {
        try {
            outputs.accept(version, kept -> add(forms.mark(kept)));
            views.after(version).ifPresent(this::add);
        } catch (RuntimeException e) {
            // Part of an entry is held, so nothing more may be committed.
            lastEntry = null;
            throw e;
        }
    }

    private void add(Version version) {
        if (!marks.isNeeded(version)) {
            return;
        }
        if (Fill.Logged.of(version).isPresent()) {
            if (!epoch.isOpen()) {
                throw new Gap("a restore by files comes next, whose source has not been kept for it");
            }
            lastFill = version.time();
        }
        fills.accept(version);
        ambiguous.accept(version);
        sorter.add(version);
        heldBytes += VERSION_OVERHEAD_BYTES + version.body().length;
        if (shards != null) {
            shards.accept(version);
        }
    }
}
