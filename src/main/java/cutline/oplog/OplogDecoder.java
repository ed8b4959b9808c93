package cutline.oplog;

import com.google.common.collect.Maps;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.bson.BSONException;
import org.jspecify.annotations.Nullable;

/**
 * Turns one group's oplog, entry by entry, into versions. A transaction's versions come out when its deciding entry is
 * read, with the time at which they took effect, which for a prepared one is earlier than that entry. They
 * come out sooner if the decision is {@linkplain #decide learnt elsewhere}, and the deciding entry is then passed over.
 *
 * <p>Entries at or before {@code emitAfter} only rebuild the transactions that were open then. After any exception the
 * decoder must be closed and replaced.
 */
public final class OplogDecoder implements AutoCloseable {
    private static final long HEAP_BYTES = 32 << 20;
    private static final String EARLIER_ENTRIES_MISSING = "the earlier entries of its transaction were not seen";

    private final ClusterTime emitAfter;
    private final DiffListener diffs;
    private final ExcludedCollections excluded;
    private final @Nullable LogNotes notes;
    private final Map<String, OpenTransaction> open = new HashMap<>();
    private final Map<ClusterTime, Decision> decidedEarly = new TreeMap<>();
    private ClusterTime last = ClusterTime.MIN;
    private ClusterTime metadataWritten = ClusterTime.MIN;
    private long term;
    private long heapBytes;
    private @Nullable Consumer<ClientWrite> clientWrites;

    public OplogDecoder(ClusterTime emitAfter) {
        this(emitAfter, List.of());
    }

    /** {@code decidedEarly} is what {@link #decidedEarly} gave at {@code emitAfter}. */
    public OplogDecoder(ClusterTime emitAfter, List<Decision> decidedEarly) {
        this(emitAfter, decidedEarly, DiffListener.NONE, null, ExcludedCollections.NONE);
    }

    /** {@code notes} is told of every write that is emitted. Each write to what is {@code excluded} becomes a mark. */
    public OplogDecoder(
            ClusterTime emitAfter,
            List<Decision> decidedEarly,
            DiffListener diffs,
            @Nullable LogNotes notes,
            ExcludedCollections excluded) {
        this.excluded = excluded;
        this.notes = notes;
        this.diffs = diffs;
        this.emitAfter = emitAfter;
        decidedEarly.forEach(decision -> this.decidedEarly.put(decision.prepared(), decision));
    }

    /** One that also gives {@code clientWrites} those of its versions that clients made. */
    public static OplogDecoder ofClientWrites(ClusterTime emitAfter, Consumer<ClientWrite> clientWrites) {
        OplogDecoder decoder = new OplogDecoder(emitAfter);
        decoder.clientWrites = clientWrites;
        return decoder;
    }

    /** Throws {@link NotUnderstood} before it emits anything of the entry. May keep {@code bytes}. */
    public void accept(byte[] bytes, Consumer<Version> out) {
        Entry entry = new Entry(RawDocument.of(bytes));
        if (entry.term() > term) {
            term = entry.term();
            forgetUnprepared();
        }
        switch (entry.command()) {
            case "applyOps" -> acceptBatch(entry, bytes, out);
            case "commitTransaction" -> acceptCommit(entry, out);
            case "abortTransaction" -> acceptAbort(entry);
            default -> acceptWhole(entry, out);
        }
        last = entry.time();
    }

    /** Those that have held up {@link #settled} for a while. One that cannot be decoded is left to its deciding entry. */
    public List<PreparedTransaction> overdue() {
        return open.values().stream()
                .filter(transaction -> transaction.flaw().isEmpty())
                .flatMap(transaction -> transaction.prepared().stream())
                .filter(transaction -> transaction.isOverdue(last))
                .toList();
    }

    /**
     * Ends a prepared transaction ahead of its deciding entry. It does nothing if that entry has been read, or if the
     * commit time has not been reached: no version is ever later than the last entry read.
     */
    public void decide(Decision decision, Consumer<Version> out) {
        ClusterTime commitTime = decision.commitTime();
        if (commitTime != null && commitTime.isAfter(last)) {
            return;
        }
        Map.copyOf(Maps.filterValues(
                        open,
                        transaction ->
                                transaction.isPrepared() && transaction.last().equals(decision.prepared())))
                .forEach((name, transaction) -> {
                    if (commitTime != null) {
                        emit(name, transaction, commitTime, out);
                    }
                    decidedEarly.put(decision.prepared(), decision);
                    forget(name);
                });
    }

    /** The decisions that have been applied, and whose entries have yet to be read. */
    public List<Decision> decidedEarly() {
        return List.copyOf(decidedEarly.values());
    }

    /** Every change that takes effect at or before this time has been read. */
    public ClusterTime settled() {
        return open.values().stream()
                .filter(OpenTransaction::isPrepared)
                .map(transaction -> transaction.last().previous())
                .reduce(last, ClusterTime::min);
    }

    /** When the latest write to {@link Namespaces#isMetadata metadata} that it has emitted took effect. */
    public ClusterTime metadataWritten() {
        return metadataWritten;
    }

    /** Where a new decoder must start reading to carry on from here. */
    public ClusterTime replayFrom() {
        return open.values().stream()
                .map(OpenTransaction::first)
                .reduce(last.equals(ClusterTime.MIN) ? emitAfter : last, ClusterTime::min);
    }

    @Override
    public void close() {
        List.copyOf(open.keySet()).forEach(this::forget);
    }

    private void acceptWhole(Entry entry, Consumer<Version> out) {
        if (isNew(entry)) {
            EntryEffects effects = decode(entry);
            emit(effects, true, out);
            if (notes != null) {
                notes.noteSession(entry);
            }
            if (notes != null && entry.command().equals("applyOps") && entry.isOfTransaction()) {
                notes.noteTransaction(entry.transaction(), entry.time(), 0, effects, true);
            }
        }
    }

    private void acceptBatch(Entry entry, byte[] bytes, Consumer<Version> out) {
        boolean undecided = entry.says("partialTxn") || entry.says("prepare");
        if (entry.standsAlone() || (!undecided && entry.previous().equals(ClusterTime.MIN))) {
            acceptWhole(entry, out);
            return;
        }
        if (decidedEarly.containsKey(entry.time())) {
            forget(entry.transaction());
            return;
        }
        OpenTransaction transaction = transactionOf(entry);
        try {
            decode(entry);
        } catch (NotUnderstood e) {
            transaction.spoil(String.valueOf(e.getMessage()));
        }
        heapBytes -= transaction.heapBytes();
        transaction.add(entry, bytes, HEAP_BYTES - heapBytes - transaction.heapBytes());
        heapBytes += transaction.heapBytes();
        if (!undecided) {
            commit(entry, transaction, entry.time(), out);
        }
    }

    private void acceptCommit(Entry entry, Consumer<Version> out) {
        ClusterTime effective =
                new ClusterTime(entry.object().require("commitTimestamp").longValue());
        if (!confirms(entry, effective)) {
            commit(entry, transactionOf(entry), effective, out);
        }
    }

    private void acceptAbort(Entry entry) {
        if (!confirms(entry, null)) {
            forget(entry.transaction());
        }
    }

    /** Whether this is the deciding entry of a transaction that was decided early. */
    private boolean confirms(Entry entry, @Nullable ClusterTime commitTime) {
        Decision early = decidedEarly.remove(entry.previous());
        if (early != null && !Objects.equals(early.commitTime(), commitTime)) {
            throw new NotUnderstood(entry.time(), "its transaction did not end as the coordinator had decided");
        }
        return early != null;
    }

    private void commit(Entry entry, OpenTransaction transaction, ClusterTime effective, Consumer<Version> out) {
        if (isNew(entry)) {
            transaction.flaw().ifPresent(flaw -> {
                throw new NotUnderstood(entry.time(), flaw);
            });
            emit(entry.transaction(), transaction, effective, out);
        }
        forget(entry.transaction());
    }

    private void emit(String name, OpenTransaction transaction, ClusterTime effective, Consumer<Version> out) {
        EntryChanges changes = new EntryChanges(effective, excluded);
        AtomicInteger entries = new AtomicInteger();
        transaction.forEachEntry(part -> {
            Entry entry = new Entry(RawDocument.of(part));
            EntryEffects effects = changes.decode(entry);
            emit(effects, false, out);
            if (notes != null && entry.isOfTransaction()) {
                notes.noteSession(entry);
                notes.noteTransaction(name, effective, entries.getAndIncrement(), effects, false);
            }
        });
    }

    private void emit(EntryEffects effects, boolean whole, Consumer<Version> out) {
        if (effects.writesMetadata()) {
            metadataWritten = metadataWritten.max(effects.versions().getLast().time());
        }
        effects.versions().forEach(out);
        effects.updates().forEach(update -> diffs.accept(update.diff(), update.namespace(), update.target()));
        for (int i = 0; clientWrites != null && i < effects.clientWrites().size(); i++) {
            clientWrites.accept(ClientWrite.of(
                    effects.clientWrites().get(i), effects.clientEntries().get(i), !whole));
        }
        if (notes != null) {
            notes.count(effects, whole);
        }
    }

    private OpenTransaction transactionOf(Entry entry) {
        String name = entry.transaction();
        OpenTransaction known = open.get(name);
        if (known != null && known.last().equals(entry.previous())) {
            return known;
        }
        forget(name);
        OpenTransaction started = new OpenTransaction(entry.time());
        if (!entry.previous().equals(ClusterTime.MIN) || !entry.command().equals("applyOps")) {
            started.spoil(EARLIER_ENTRIES_MISSING);
        }
        open.put(name, started);
        return started;
    }

    private EntryEffects decode(Entry entry) {
        try {
            return new EntryChanges(entry.time(), excluded).decode(entry);
        } catch (IllegalArgumentException | BSONException e) {
            throw new NotUnderstood(entry.time(), String.valueOf(e.getMessage()));
        }
    }

    private boolean isNew(Entry entry) {
        return entry.time().isAfter(emitAfter);
    }

    /** Only a prepared transaction outlives its primary, and the end of another may never be logged. */
    private void forgetUnprepared() {
        Map.copyOf(open).forEach((name, transaction) -> {
            if (!transaction.isPrepared()) {
                forget(name);
            }
        });
    }

    private void forget(String name) {
        OpenTransaction transaction = open.remove(name);
        if (transaction != null) {
            heapBytes -= transaction.heapBytes();
            transaction.close();
        }
    }
}
