package cutline.compaction;

import cutline.archive.Draft;
import cutline.archive.Manifest;
import cutline.base.ClusterTime;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Packing;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.ObjectStore;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes one long sorted stream a few key ranges at a time, side by side, so that a successor loses at most those. */
final class Rewrite {
    /** Each piece opens every run that overlaps it, so it has to take a fair amount from each. */
    private static final int PIECE_SHARES = 256;

    private final List<String> inputs;
    private final ClusterTime time;
    private final Source source;
    private final ObjectStore store;
    private final long bytesEach;
    private final boolean isFromStart;
    private List<KeyRange> pieces;
    private List<RunRef> runs;
    private @Nullable String manifest;

    /** What is written. Several threads ask at once. */
    interface Source {
        List<RunRef> runsFor(KeyRange range);

        List<Key> splitPoints(KeyRange range, long pieceBytes);

        Cursor<Version> versions(KeyRange range);

        /** Stored runs that the result lists too. */
        default List<RunRef> kept() {
            return List.of();
        }

        /** All but one kind of source are written as a base. */
        default Packing packing() {
            return Packing.BASE;
        }
    }

    /**
     * Continues {@code saved} if that is a draft of the same source, and not by release 0.1.0.
     *
     * @param inputs with {@code time}, they identify what {@code source} gives
     */
    Rewrite(
            ObjectStore store,
            List<String> inputs,
            ClusterTime time,
            Source source,
            @Nullable Draft saved,
            long pieceBytes) {
        this.store = store;
        this.inputs = inputs;
        this.time = time;
        this.source = source;
        KeyRange rest = KeyRange.ALL;
        runs = source.kept();
        if (saved != null && isOf(saved.inputs(), saved.time())) {
            Manifest written = new Manifest(store, saved.manifest());
            if (written.hasIdsAsStored()) {
                rest = new KeyRange(saved.next(), null);
                runs = written.runs();
            }
        }
        isFromStart = rest.equals(KeyRange.ALL);
        bytesEach = Math.max(pieceBytes, pieceBytes / PIECE_SHARES * RunRef.overlap(source.runsFor(rest)));
        pieces = rest.cutAt(source.splitPoints(rest, bytesEach));
    }

    /** False once the chain has let go of what this has written, as that is garbage from then on. */
    boolean canGoOn(List<String> wantedInputs, ClusterTime wantedTime, @Nullable Draft saved) {
        return isOf(wantedInputs, wantedTime)
                && saved != null
                && saved.manifest().equals(manifest);
    }

    private boolean isOf(List<String> otherInputs, ClusterTime otherTime) {
        return inputs.equals(otherInputs) && time.equals(otherTime);
    }

    /** The caller commits the result: as a {@link #draft}, or as the finished thing once this {@link #isDone}. */
    LayersWriter.Written writePieces(LayersWriter writer, int atOnce) {
        return writePieces(writer, atOnce, this::writeEach);
    }

    private void writeEach(List<KeyRange> some, LayersWriter.Upload upload) {
        store.each(
                some,
                piece -> LargeDocuments.inTurnFor(
                        source.runsFor(piece), () -> upload.add(() -> source.versions(piece), source.packing())));
    }

    /** The same, where {@code write} adds what the source has in that many neighbouring pieces. */
    LayersWriter.Written writePieces(
            LayersWriter writer, int count, BiConsumer<List<KeyRange>, LayersWriter.Upload> write) {
        List<KeyRange> some = pieces.subList(0, Math.min(count, pieces.size()));
        LayersWriter.Upload upload = writer.upload();
        write.accept(some, upload);
        LayersWriter.Written written = upload.finish(runs);
        pieces = List.copyOf(pieces.subList(some.size(), pieces.size()));
        runs = written.runs();
        manifest = written.manifest();
        return written;
    }

    /** Whether it reads all of its source, and continues no other's work. */
    boolean isFromStart() {
        return isFromStart;
    }

    boolean isDone() {
        return pieces.isEmpty();
    }

    /** About how much of the source is still to be read. */
    long bytesLeft() {
        return pieces.size() * bytesEach;
    }

    Draft draft(LayersWriter.Written written) {
        return new Draft(inputs, time, written.manifest(), pieces.getFirst().from());
    }
}
