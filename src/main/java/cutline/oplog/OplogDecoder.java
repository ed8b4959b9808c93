package cutline.oplog;

import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.run.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.bson.BSONException;

/**
 * Turns one group's oplog, entry by entry, into versions. A transaction's versions come out when its deciding entry is
 * read, with the time at which they took effect, which for a prepared one is earlier than that entry.
 *
 * <p>Entries at or before {@code emitAfter} only rebuild the transactions that were open then. After any exception the
 * decoder must be closed and replaced.
 */
public final class OplogDecoder implements AutoCloseable {
    private static final long HEAP_BYTES = 32 << 20;
    private static final String EARLIER_ENTRIES_MISSING = "the earlier entries of its transaction were not seen";

    private final ClusterTime emitAfter;
    private final Map<String, OpenTransaction> open = new HashMap<>();
    private ClusterTime last = ClusterTime.MIN;
    private long term;
    private long heapBytes;

    public OplogDecoder(ClusterTime emitAfter) {
        this.emitAfter = emitAfter;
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
            case "abortTransaction" -> forget(entry.transaction());
            default -> acceptWhole(entry, out);
        }
        last = entry.time();
    }

    /** Every change that takes effect at or before this time has been read. */
    public ClusterTime settled() {
        return open.values().stream()
                .filter(OpenTransaction::isPrepared)
                .map(transaction -> transaction.last().previous())
                .reduce(last, ClusterTime::min);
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
            decode(entry).forEach(out);
        }
    }

    private void acceptBatch(Entry entry, byte[] bytes, Consumer<Version> out) {
        boolean undecided = entry.says("partialTxn") || entry.says("prepare");
        if (entry.standsAlone() || (!undecided && entry.previous().equals(ClusterTime.MIN))) {
            acceptWhole(entry, out);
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
        long effective = entry.object().require("commitTimestamp").longValue();
        commit(entry, transactionOf(entry), new ClusterTime(effective), out);
    }

    private void commit(Entry entry, OpenTransaction transaction, ClusterTime effective, Consumer<Version> out) {
        if (isNew(entry)) {
            transaction.flaw().ifPresent(flaw -> {
                throw new NotUnderstood(entry.time(), flaw);
            });
            Changes changes = new Changes(effective, out);
            transaction.forEachEntry(part -> changes.add(new Entry(RawDocument.of(part))));
        }
        forget(entry.transaction());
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

    private static List<Version> decode(Entry entry) {
        List<Version> versions = new ArrayList<>();
        try {
            new Changes(entry.time(), versions::add).add(entry);
        } catch (IllegalArgumentException | BSONException e) {
            throw new NotUnderstood(entry.time(), String.valueOf(e.getMessage()));
        }
        return versions;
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
