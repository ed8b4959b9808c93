package cutline.inspect;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** The last revisions of a replay. If they are too large to keep, they are replayed again when they are wanted. */
public final class NewestRevisions {
    private static final long MOST_BYTES = 64 << 20;

    private final int limit;
    private final Consumer<Consumer<Revision>> replay;
    private final Queue<Revision> kept = new ArrayDeque<>();
    private long keptBytes;
    private long total;

    /** {@code replay} must give the same revisions each time. {@code eachOnce} sees them all, before this returns. */
    public NewestRevisions(int limit, Consumer<Consumer<Revision>> replay, Consumer<Revision> eachOnce) {
        this.limit = limit;
        this.replay = replay;
        replay.accept(eachOnce.andThen(this::add));
    }

    public long total() {
        return total;
    }

    public long omitted() {
        return Math.max(0, total - limit);
    }

    /** Oldest first. */
    public void forEach(Consumer<Revision> out) {
        if (kept.size() == total - omitted()) {
            kept.forEach(out);
            return;
        }
        AtomicLong passed = new AtomicLong();
        replay.accept(revision -> {
            if (passed.incrementAndGet() > omitted()) {
                out.accept(revision);
            }
        });
    }

    private void add(Revision revision) {
        total++;
        kept.add(revision);
        keptBytes += bytes(revision);
        while (kept.size() > limit || keptBytes > MOST_BYTES) {
            keptBytes -= bytes(kept.remove());
        }
    }

    private static long bytes(Revision revision) {
        return bytes(revision.before()) + bytes(revision.after());
    }

    private static long bytes(@Nullable RawBsonDocument document) {
        return document == null ? 0 : document.getByteBuffer().remaining();
    }
}
