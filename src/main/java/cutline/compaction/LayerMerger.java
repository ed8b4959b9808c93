package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.Layer;
import cutline.archive.Layers;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.RunSet;
import cutline.archive.Slice;
import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Parallel;
import cutline.chain.Chain;
import cutline.chain.Link;
import cutline.compaction.LayersWriter.Written;
import cutline.compaction.Tiers.Batch;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.LargeDocuments;
import cutline.run.Packing;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Version;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges log slices into small layers, and those into larger ones. It drops no version: every second stays readable.
 * Inputs that cannot be read go to the top tier unmerged, so that damage spoils only the times that need them.
 */
public final class LayerMerger {
    private static final int MAX_LINKS_IN_A_LAYER = 32;

    private final ObjectStore store;
    private final Chain<LogState, RunRef> log;
    private final LayersWriter writer;
    private final RunReader reader;
    private final long pieceBytes;
    private final int piecesAtOnce;
    private @Nullable Rewrite rewrite;

    public LayerMerger(Archive archive, String group, LayersWriter writer, long pieceBytes) {
        this(archive, group, writer, pieceBytes, 1);
    }

    /** @param piecesAtOnce of slices that come to more than one piece, as an import's do */
    LayerMerger(Archive archive, String group, LayersWriter writer, long pieceBytes, int piecesAtOnce) {
        this.piecesAtOnce = piecesAtOnce;
        this.store = archive.store();
        this.log = archive.log(group);
        this.writer = writer;
        this.reader = new RunReader(store);
        this.pieceBytes = pieceBytes;
    }

    /** Does a bounded amount of work, new slices first. True if there may be more. */
    public boolean step(Tiers tiers) {
        boolean moreSlices = absorbSlices(tiers);
        return mergeLayers(tiers) || moreSlices;
    }

    /** Merges the oldest unmerged slices into one layer. True if more are waiting. */
    private boolean absorbSlices(Tiers tiers) {
        Layers merged = writer.state();
        Link<LogState, RunRef> tail = log.requireSound(log.tail());
        if (tail.index() < merged.nextLogLink()) {
            return false;
        }
        Link<LogState, RunRef> last = LongStream.range(merged.nextLogLink() + MAX_LINKS_IN_A_LAYER - 1, tail.index())
                .mapToObj(log::readableLink)
                .flatMap(Optional::stream)
                .findFirst()
                .orElse(tail);
        List<Slice> waiting = Slice.after(merged, log, last);
        long endSecond = waiting.getFirst().settled().seconds() + tiers.medium().toSeconds();
        List<Slice> slices = waiting.stream()
                .takeWhile(slice -> slice.settled().seconds() <= endSecond)
                .toList();
        absorb(slices.stream().flatMap(slice -> slice.runs().stream()).toList(), slices.getLast(), tail);
        return slices.getLast().link() < tail.index();
    }

    /** Writes one piece of the merge that is due. False if none is. */
    private boolean mergeLayers(Tiers tiers) {
        Optional<Batch> due = tiers.due(writer.state());
        if (due.isEmpty()) {
            rewrite = null;
            writer.commit(state -> state.withLayerDraft(null), List.of());
        } else if (due.get().inputs().size() == 1) {
            Layer only = due.get().inputs().getFirst();
            Layer promoted = only.inTier(due.get().tier());
            writer.commit(state -> state.replacing(List.of(only), promoted), List.of());
        } else {
            try {
                mergePiece(due.get());
            } catch (Damaged | MissingObject unreadable) {
                for (Layer input : due.get().inputs()) {
                    writer.commit(state -> state.replacing(List.of(input), input.inTier(Tiers.TOP)), List.of());
                }
                throw unreadable;
            }
        }
        return due.isPresent();
    }

    /** Late slices get a layer that is merged with no other, so that they expire with their own times. */
    private void absorb(List<RunRef> slices, Slice last, Link<LogState, RunRef> tail) {
        Map<Integer, List<RunRef>> byTier = slices.stream()
                .collect(Collectors.groupingBy(run -> tail.state().isLate(run.newest()) ? Tiers.TOP : 0));
        List<Layer> layers = new ArrayList<>();
        List<String> objects = new ArrayList<>();
        Failure damage = null;
        for (Map.Entry<Integer, List<RunRef>> part : byTier.entrySet()) {
            Written written;
            try {
                AtomicLong deletes = new AtomicLong();
                written = merge(part.getValue(), deletes);
                layers.add(layer(part.getKey(), written, deletes.get()));
            } catch (Damaged | MissingObject unreadable) {
                requireStillStored(tail);
                written = writer.write(part.getValue(), Cursor.of(List.of()));
                layers.add(layer(Tiers.TOP, written, 0));
                damage = unreadable;
            }
            objects.addAll(written.objects());
        }
        writer.commit(state -> state.absorbing(last.link() + 1, last.settled(), layers), objects);
        if (damage != null) {
            throw damage;
        }
    }

    /** A slice that went with its link, as the bucket went back, is no damage. The log will store its times again. */
    private void requireStillStored(Link<LogState, RunRef> link) {
        if (log.readableLink(link.index())
                .filter(stored -> stored.token() == link.token())
                .isEmpty()) {
            throw Chain.wentBack(log.linkKey(link.index()));
        }
    }

    private Written merge(List<RunRef> slices, AtomicLong deletes) {
        UnaryOperator<Version> counted = version -> {
            deletes.addAndGet(version.kind() == Version.Kind.DELETE ? 1 : 0);
            return version;
        };
        List<Key> cuts = piecesAtOnce > 1 && RunRef.rawBytes(slices) > pieceBytes
                ? reader.splitPoints(slices, KeyRange.ALL, pieceBytes)
                : List.of();
        LayersWriter.Upload upload = writer.upload();
        Consumer<KeyRange> write = piece -> LargeDocuments.inTurnFor(
                slices, () -> upload.add(() -> reader.scan(slices, piece).map(counted), Packing.QUICK));
        if (cuts.isEmpty()) {
            write.accept(KeyRange.ALL);
        } else {
            Parallel.forEach(piecesAtOnce, KeyRange.ALL.cutAt(cuts), write);
        }
        return upload.finish(List.of());
    }

    private void mergePiece(Batch batch) {
        Rewrite current = rewriteOf(batch);
        Written written = current.writePieces(writer, 1);
        if (current.isDone()) {
            rewrite = null;
            Layer merged = layer(
                    batch.tier(),
                    written,
                    batch.inputs().stream().mapToLong(Layer::deletes).sum());
            writer.commit(state -> state.replacing(batch.inputs(), merged), written.objects());
        } else {
            writer.commit(state -> state.withLayerDraft(current.draft(written)), written.objects());
        }
    }

    private Rewrite rewriteOf(Batch batch) {
        List<Layer> inputs = batch.inputs();
        List<String> manifests = inputs.stream().map(Layer::manifest).toList();
        ClusterTime newest = inputs.stream().map(Layer::newest).reduce(ClusterTime.MIN, ClusterTime::max);
        if (rewrite == null
                || !rewrite.canGoOn(manifests, newest, writer.state().layerDraft())) {
            List<RunRef> runs = store.each(manifests, key -> new Manifest(store, key).runs()).stream()
                    .flatMap(List::stream)
                    .toList();
            rewrite = new Rewrite(
                    store,
                    manifests,
                    newest,
                    new Merged(reader, runs, batch.tier() == Tiers.TOP ? Packing.LARGE_LAYER : Packing.QUICK),
                    writer.state().layerDraft(),
                    pieceBytes);
        }
        return rewrite;
    }

    private record Merged(RunReader reader, List<RunRef> runs, Packing packing) implements Rewrite.Source {
        @Override
        public List<RunRef> runsFor(KeyRange range) {
            return RunSet.of(runs).in(range);
        }

        @Override
        public List<Key> splitPoints(KeyRange range, long pieceBytes) {
            return reader.splitPoints(runsFor(range), range, pieceBytes);
        }

        @Override
        public Cursor<Version> versions(KeyRange range) {
            return reader.scan(runs, range);
        }
    }

    private static Layer layer(int tier, Written written, long deletes) {
        List<RunRef> runs = written.runs();
        return new Layer(
                tier,
                runs.stream().map(RunRef::oldest).reduce(ClusterTime.MAX, ClusterTime::min),
                runs.stream().map(RunRef::newest).reduce(ClusterTime.MIN, ClusterTime::max),
                written.manifest(),
                RunRef.rawBytes(runs),
                RunRef.storedBytes(runs),
                deletes,
                runs.stream().anyMatch(run -> run.firstKey().collection().equals(Key.CATALOG)));
    }
}
