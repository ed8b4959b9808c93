package cutline.past;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Streams;
import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.fold.Position;
import cutline.past.CollectionAt.Part;
import cutline.run.BlockSample;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunRef;
import cutline.run.SourceRuns;
import cutline.run.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks at a few spots of some collections, which are spread evenly over their stored bytes. What it reads is bounded in
 * stored bytes, so it costs the same whichever of the documents are dead. See journal/bounded-samples.md.
 */
public final class DocumentSample {
    private static final int LISTED_AT_ONCE = 16;
    /** A fold decodes a block or two of each run that it cuts through. */
    private static final int BYTES_A_RUN = 96 << 10;

    /** The blocks of a source's base may be this large. */
    private static final int BASE_BLOCK_BYTES = 128 << 10;

    private static final int HEAD_BYTES = 1 << 20;
    private static final int SPOTS_FOR_ANY = 8;
    private static final int BYTES_OF_LARGE_DOCUMENTS = 1 << 20;
    private static final int LARGEST_DOCUMENT_BYTES = 16 << 20;

    private final ClusterAt cluster;
    private final BlockSample<Source> blocks;

    /** One shard's part of a collection. Two are equal only if they are the same, as a routing table is slow to compare. */
    public static final class Source {
        private final CollectionAt collection;
        private final Part part;

        public Source(CollectionAt collection, Part part) {
            this.collection = collection;
            this.part = part;
        }
    }

    /**
     * What was found at a spot.
     *
     * @param share the bytes of whole documents for each stored byte there
     * @param updates the bytes of updates for each stored byte, if they were not applied
     */
    public record Found(Source source, List<Folded> documents, double share, double updates) {}

    public DocumentSample(ClusterAt cluster, List<Source> sources) {
        this.cluster = cluster;
        List<List<SourceRuns>> runs =
                Parallel.map(LISTED_AT_ONCE, sources, source -> runs(source, KeyRange.of(source.part.uuid())));
        Map<Source, List<SourceRuns>> bySource = new LinkedHashMap<>();
        IntStream.range(0, sources.size()).forEach(number -> bySource.put(sources.get(number), runs.get(number)));
        this.blocks = new BlockSample<>(bySource);
    }

    /** The first document of {@code part}. If a long stretch at its start is dead, it is any whole version from further on. */
    public static Optional<Folded> firstOrAny(ClusterAt cluster, CollectionAt collection, Part part) {
        Source source = new Source(collection, part);
        DocumentSample sample = new DocumentSample(cluster, List.of(source));
        KeyRange head = cluster.group(part).narrowRange(Key.first(part.uuid()), HEAD_BYTES);
        try (Cursor<Folded> documents = cluster.documents(collection, part, head)) {
            if (documents.hasNext() || head.equals(KeyRange.of(part.uuid()))) {
                return Streams.stream(documents).findFirst();
            }
        }
        return sample.spots(SPOTS_FOR_ANY).stream()
                .flatMap(Optional::stream)
                .flatMap(spot -> spot.stored().documents().stream())
                .findFirst();
    }

    /** Before compression, with all that is dead or superseded. The documents come to no more. */
    public long storedBytes() {
        return blocks.bytes();
    }

    /** Each stands for an equal share of the {@link #storedBytes}. One is empty if that is another collection's. */
    public List<Optional<Spot>> spots(int count) {
        return blocks.spots(count).stream().map(spot -> spot.map(Spot::new)).toList();
    }

    /** About how many bytes folding these fetches beside those that are asked for: an index and a block of each run there. */
    public static long bytesToFold(List<Spot> spots) {
        return spots.stream()
                .flatMap(Spot::runsCut)
                .collect(ImmutableMultiset.toImmutableMultiset())
                .entrySet()
                .stream()
                .mapToLong(cuts -> {
                    RunRef run = cuts.getElement();
                    long storedBlock = Math.min(run.largestBlock(), BASE_BLOCK_BYTES) / 2;
                    long blocks = Math.min(run.indexOffset(), cuts.getCount() * storedBlock);
                    return run.storedBytes() - run.indexOffset() + blocks;
                })
                .sum();
    }

    public final class Spot {
        private final Source source;
        private final Key key;
        private final List<Version> versions;

        private Spot(BlockSample.Spot<Source> picked) {
            this.source = picked.owner();
            this.key = picked.key().in(source.part.uuid());
            this.versions = picked.versions();
        }

        /** The whole versions in its block, which may since have been updated or deleted. It reads nothing more. */
        public Found stored() {
            List<Folded> whole = versions.stream()
                    .filter(version -> version.kind() != Version.Kind.DIFF && version.body().length > 0)
                    .map(version -> new Folded(version.key(), version.body(), Position.NONE))
                    .toList();
            double all = versions.stream()
                    .mapToLong(version -> version.body().length)
                    .sum();
            double updates = all == 0 ? 0 : 1 - bytesOf(whole) / all;
            ErasedDocuments erased = cluster.erasedFrom(source.collection);
            List<Folded> kept = whole.stream()
                    .filter(document -> erased.isEmpty() || !erased.contains(RawDocument.of(document.bytes())))
                    .toList();
            return new Found(source, kept, 1 - updates, updates);
        }

        private Stream<RunRef> runsCut() {
            return runs(source, new KeyRange(key, key.next())).stream().flatMap(each -> each.runs().stream());
        }

        /**
         * The documents that existed in about {@code bytes} of versions from here on. Where a few keys have far more than
         * that, it gives no documents, and the most that they can come to.
         */
        public Found folded(long bytes) {
            KeyRange range = cluster.group(source.part).narrowRange(key, bytes);
            List<SourceRuns> runs = runs(source, range);
            long decoded = cluster.group(source.part).estimateBytes(range);
            int cut =
                    runs.stream().mapToInt(each -> RunRef.overlap(each.runs())).sum();
            long atTheEnds = (long) cut * BYTES_A_RUN + 2L * runs.size() * BASE_BLOCK_BYTES;
            if (decoded > bytes + atTheEnds + BYTES_OF_LARGE_DOCUMENTS) {
                double most = key.next().equals(range.to()) ? (double) LARGEST_DOCUMENT_BYTES / decoded : 1;
                return new Found(source, List.of(), Math.min(1, most), 0);
            }
            long stored =
                    runs.stream().mapToLong(each -> bodyBytes(each, range)).sum();
            List<Folded> documents =
                    cluster.documents(source.collection, source.part, range).toList();
            return new Found(source, documents, bytesOf(documents) / Math.max(1, stored), 0);
        }
    }

    private List<SourceRuns> runs(Source source, KeyRange range) {
        return cluster.group(source.part).runsBySource(range);
    }

    private static long bodyBytes(SourceRuns source, KeyRange range) {
        return source
                .reader()
                .scan(source.runs(), range.in(source.collection()))
                .map(version -> version.body().length)
                .toList()
                .stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    private static double bytesOf(List<Folded> documents) {
        return documents.stream().mapToLong(document -> document.bytes().length).sum();
    }
}
