package cutline.compaction;

import cutline.archive.Draft;
import cutline.archive.Manifest;
import cutline.archive.RunSet;
import cutline.base.ClusterTime;
import cutline.compaction.LayersWriter.Written;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes one long sorted stream a key range at a time, so that a successor loses at most one piece. */
final class Rewrite {
    /** Each piece opens every run that overlaps it, so it has to take a fair amount from each. */
    private static final int PIECE_SHARES = 256;

    private final Source source;
    private final Deque<KeyRange> pieces;
    private List<RunRef> runs;
    private @Nullable String manifest;

    /** {@code inputs} and {@code time} identify what {@code versions} makes of {@code runs}. */
    record Source(List<String> inputs, ClusterTime time, RunSet runs, Function<KeyRange, Cursor<Version>> versions) {}

    /** Continues {@code saved} if that is a draft of the same source, and not by release 0.1.0. */
    Rewrite(ObjectStore store, RunReader reader, Source source, @Nullable Draft saved, long pieceBytes) {
        this.source = source;
        KeyRange rest = KeyRange.ALL;
        runs = List.of();
        if (saved != null && isOf(saved.inputs(), saved.time())) {
            Manifest written = new Manifest(store, saved.manifest());
            if (written.hasIdsAsStored()) {
                rest = new KeyRange(saved.next(), null);
                runs = written.runs();
            }
        }
        List<RunRef> inputs = source.runs().in(rest);
        long bytes = Math.max(pieceBytes, pieceBytes / PIECE_SHARES * RunRef.overlap(inputs));
        pieces = new ArrayDeque<>(rest.cutAt(reader.splitPoints(inputs, rest, bytes)));
    }

    /** False once the chain has let go of what this has written, as that is garbage from then on. */
    boolean canGoOn(List<String> inputs, ClusterTime time, @Nullable Draft saved) {
        return isOf(inputs, time) && saved != null && saved.manifest().equals(manifest);
    }

    private boolean isOf(List<String> inputs, ClusterTime time) {
        return source.inputs().equals(inputs) && source.time().equals(time);
    }

    /** The caller commits the result: as a {@link #draft}, or as the finished thing once this {@link #isDone}. */
    Written writePiece(LayersWriter writer) {
        KeyRange piece = pieces.element();
        Written written = LargeDocuments.inTurnFor(
                source.runs().in(piece),
                () -> writer.write(runs, source.versions().apply(piece)));
        pieces.remove();
        runs = written.runs();
        manifest = written.manifest();
        return written;
    }

    boolean isDone() {
        return pieces.isEmpty();
    }

    Draft draft(Written written) {
        return new Draft(
                source.inputs(),
                source.time(),
                written.manifest(),
                pieces.element().from());
    }
}
