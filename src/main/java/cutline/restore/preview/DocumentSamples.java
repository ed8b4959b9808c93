package cutline.restore.preview;

import com.google.common.collect.Maps;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.past.GroupAt;
import cutline.restore.preview.RangeSampler.Piece;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;

/** Reads all of a small collection and a sample of a large one, within one {@link ReadBudget}. Threads may share it. */
final class DocumentSamples {
    private static final long SAMPLE_BYTES = 8 << 20;
    private static final int BYTES_CUT_IN_A_RUN = 64 << 10;
    private static final int PLACES = 32;
    /** A place decodes a block of each run there, so hundreds of unmerged slices get fewer and wider places. */
    private static final int MOST_CUTS = PLACES * 72;

    private static final int SHARDS_SAMPLED = 4;
    private static final long BATCH_BYTES = 1 << 20;

    private final ClusterAt cluster;
    private final Sizes sizes;
    private final ReadBudget budget = new ReadBudget();

    enum Read {
        ALL,
        A_SAMPLE,
        NOTHING
    }

    DocumentSamples(ClusterAt cluster, Sizes sizes) {
        this.cluster = cluster;
        this.sizes = sizes;
    }

    /** {@code visitor} gets batches of documents, each with how many like it the batch stands for. */
    Read visit(CollectionAt collection, ObjDoubleConsumer<List<byte[]>> visitor) {
        long total = sizes.of(collection).bytes();
        if (total <= SAMPLE_BYTES
                && mayRead(Maps.toMap(collection.parts(), part -> List.of(KeyRange.of(part.uuid()))), total)) {
            collection.parts().forEach(part -> read(collection, part, new Piece(KeyRange.of(part.uuid()), 1), visitor));
            return Read.ALL;
        }
        List<Part> measured = sizes.measuredOf(collection);
        return sample(collection, RangeSampler.spread(measured, SHARDS_SAMPLED), visitor)
                        || (measured.size() > 1 && sample(collection, measured.subList(0, 1), visitor))
                ? Read.A_SAMPLE
                : Read.NOTHING;
    }

    private boolean sample(CollectionAt collection, List<Part> parts, ObjDoubleConsumer<List<byte[]>> visitor) {
        int lanes = parts.stream()
                .mapToInt(part -> RunRef.overlap(sampler(part).runs().apply(KeyRange.of(part.uuid()))))
                .max()
                .orElse(1);
        int places = Math.max(1, Math.min(PLACES, MOST_CUTS / Math.max(1, lanes)) / parts.size());
        long total = sizes.of(collection).bytes();
        Map<Part, List<KeyRange>> stretches =
                Maps.toMap(parts, part -> sampler(part).stretches(KeyRange.of(part.uuid()), places));
        if (!mayRead(stretches, Math.min(total, SAMPLE_BYTES))) {
            return false;
        }
        double scale = (double) total
                / Math.max(
                        1,
                        parts.stream().mapToLong(part -> sizes.of(part).bytes()).sum());
        stretches.forEach((part, where) ->
                sampler(part)
                        .pieces(
                                where,
                                places,
                                SAMPLE_BYTES / parts.size(),
                                Math.round(scale * sizes.of(part).bytes()))
                        .stream()
                        .filter(piece -> !isHot(part, piece.range()))
                        .forEach(piece -> read(collection, part, piece, visitor)));
        return true;
    }

    /** No piece is cut within a key. One that has this much, in no large documents, is the updates of a very few. */
    private boolean isHot(Part part, KeyRange piece) {
        GroupAt group = cluster.group(part);
        return !group.hasLargeDocuments(piece)
                && group.estimateBytes(piece)
                        > SAMPLE_BYTES
                                + (long) BYTES_CUT_IN_A_RUN
                                        * group.runsFor(piece).size();
    }

    private boolean mayRead(Map<Part, List<KeyRange>> ranges, long bytes) {
        List<RunRef> runs = new ArrayList<>();
        ranges.forEach((part, where) ->
                where.forEach(range -> runs.addAll(sampler(part).runs().apply(range))));
        return budget.mayRead(runs, bytes);
    }

    private RangeSampler sampler(Part part) {
        return RangeSampler.of(cluster.group(part));
    }

    private void read(CollectionAt collection, Part part, Piece piece, ObjDoubleConsumer<List<byte[]>> visitor) {
        try (Cursor<Folded> documents = cluster.documents(collection, part, piece.range())) {
            while (documents.hasNext()) {
                List<byte[]> batch = new ArrayList<>();
                for (long bytes = 0; bytes < BATCH_BYTES && documents.hasNext(); bytes += batch.getLast().length) {
                    batch.add(documents.next().bytes());
                }
                visitor.accept(batch, piece.weight());
            }
        }
    }
}
