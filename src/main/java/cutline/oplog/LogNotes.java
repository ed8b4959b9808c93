package cutline.oplog;

import cutline.base.ClusterTime;
import cutline.run.Key;
import cutline.run.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps what the oplog says and versions do not: which writes share a transaction, which are a client's, and in what session. It writes that
 * as versions of made-up collections. No catalog names those, so every fold, an older release's too, passes over them.
 */
public final class LogNotes {
    private final Consumer<Version> out;
    private final Map<Second, SummaryWriter> summaries = new HashMap<>();
    private final LoggedSessions sessions = new LoggedSessions();
    private long heldBytes;

    private record Second(long second, UUID collection) {}

    public LogNotes(Consumer<Version> out) {
        this.out = out;
    }

    /** Gives out the summaries of what has been decoded since the last call. {@code lastEntry} tells slices apart. */
    public void endSlice(ClusterTime lastEntry) {
        summaries
                .values()
                .forEach(summary -> summary.versions(lastEntry.value()).forEach(out));
        summaries.clear();
        sessions.endSlice(lastEntry, out);
        heldBytes = 0;
    }

    /** What it holds until the slice ends. */
    public long heldBytes() {
        return heldBytes + sessions.heapBytes();
    }

    /** {@code whole} says that the entry is no part of a transaction that has others, on this group or another. */
    void count(EntryEffects effects, boolean whole) {
        // An update that changes a document's shard is logged as a delete there and an insert here.
        boolean mayHideUpdates =
                !whole || effects.clientWrites().stream().anyMatch(write -> write.kind() == Version.Kind.DELETE);
        Version previous = null;
        SummaryWriter summary = null;
        for (Version write : effects.clientWrites()) {
            // All of an entry's writes have one time.
            if (summary == null || previous == null || !previous.key().sameCollection(write.key())) {
                summary =
                        summaryOf(new Second(write.time().seconds(), write.key().collection()));
            }
            previous = write;
            long before = summary.heapBytes();
            summary.add(write, mayHideUpdates);
            heldBytes += summary.heapBytes() - before;
        }
    }

    private SummaryWriter summaryOf(Second key) {
        return summaries.computeIfAbsent(key, _ -> {
            SummaryWriter summary = new SummaryWriter(key.second(), key.collection());
            heldBytes += summary.heapBytes();
            return summary;
        });
    }

    /** For an entry that has taken effect. */
    void noteSession(Entry entry) {
        if (entry.hasSession()) {
            sessions.note(entry, entry.isOfTransaction() && entry.command().equals("applyOps"));
        }
    }

    void noteTransaction(String name, ClusterTime time, int entry, EntryEffects effects, boolean whole) {
        List<Key> keys = Stream.concat(
                        effects.clientWrites().stream().map(Version::key), effects.excludedWrites().stream())
                .toList();
        boolean canBeSplit = whole ? keys.size() > 1 && !effects.clientWrites().isEmpty() : !keys.isEmpty();
        if (effects.undo() != null || canBeSplit) {
            LoggedTransaction.named(name, time, effects.undo(), keys)
                    .versions(entry)
                    .forEach(out);
        }
    }
}
