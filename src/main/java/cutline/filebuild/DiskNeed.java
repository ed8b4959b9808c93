package cutline.filebuild;

import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.index.IndexEntries;
import cutline.index.IndexSpec;
import cutline.index.ReadFields;
import cutline.past.ClusterAt;
import cutline.run.Cursor;
import cutline.run.KeyRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.xerial.snappy.Snappy;

/**
 * How much free disk a build needs on each member, at its fullest. A large collection is judged by a sample of its
 * documents. It errs upwards, as it counts the log too and takes no compressor to be better than snappy.
 */
public final class DiskNeed {
    /** What a build leaves free for the member. */
    static final long RESERVED_BYTES = 256 << 20;

    /** Below this, a sample would cost a restore more time than a rough answer costs disk. */
    private static final long SAMPLED_BYTES = 8L << 30;

    /** So that the time before a build does not grow with the data. */
    private static final int MOST_SAMPLED_AT_FIRST = 8;

    /** A quick sample does not show what updates have made of the documents, so it is trusted only with this much room. */
    private static final double ROOM_FOR_UPDATES = 1.5;

    private static final int MOST_SAMPLED = 500;
    private static final double USUAL_INDEX_SHARE = 0.1;
    private static final int EMPTY_TABLE_BYTES = 16 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 4;
    /** No server is asked for an estimate. This is what a text index of prose takes. */
    private static final long ENTRY_BYTES_AN_ASKED_BYTE = 2;

    private static final int PAGE_BYTES = 32 << 10;
    /** A page is padded to whole units of 4 KB. */
    private static final int PADDING_BYTES = 4 << 10;

    private static final int SAMPLE_PLACES = 8;
    private static final int SAMPLE_BYTES_EACH = 1 << 20;

    /** For each byte of documents. */
    private record Shares(double records, double indexes) {}

    private record Need(long files, long spill) {}

    private DiskNeed() {}

    /** An answer above {@code freeBytes} refuses the restore, so it rests on samples of every collection that matters. */
    public static long estimate(ClusterAt cluster, List<CollectionRequest> requests, long freeBytes) {
        List<SourceCollection> sources = SourceCollection.allOf(requests, cluster);
        long bytes =
                sources.stream().mapToLong(SourceCollection::estimatedBytes).sum();
        long sampledBytes = Math.max(SAMPLED_BYTES, bytes / MOST_SAMPLED_AT_FIRST);
        long quick = sampling(sources, sampledBytes, source -> unfoldedSample(cluster, source));
        if (quick * ROOM_FOR_UPDATES <= (double) freeBytes) {
            return quick;
        }
        Function<SourceCollection, List<byte[]>> folded = source -> sample(cluster, source);
        long rough = sampling(sources, sampledBytes, folded);
        return rough <= freeBytes ? rough : sampling(sources, Math.min(SAMPLED_BYTES, rough / MOST_SAMPLED), folded);
    }

    private static long sampling(
            List<SourceCollection> sources, long sampledBytes, Function<SourceCollection, List<byte[]>> sampler) {
        List<Need> needs = sources.stream()
                .map(source -> need(
                        source,
                        source.estimatedBytes() < sampledBytes
                                ? usual(source)
                                : sampled(source, sampler.apply(source))))
                .toList();
        // Spill files are deleted batch by batch.
        long spill = Math.min(
                needs.stream().mapToLong(Need::spill).sum(),
                needs.stream().mapToLong(Need::spill).max().orElse(0) + FileBuild.BATCH_BYTES);
        return RESERVED_BYTES + needs.stream().mapToLong(Need::files).sum() + spill;
    }

    private static Need need(SourceCollection source, Shares shares) {
        CollectionRequest request = source.request();
        double bytes = source.estimatedBytes();

        return new Need(
                (long) (bytes * (shares.records() + shares.indexes()))
                        + EMPTY_TABLE_BYTES * (1L + request.indexes().size()),
                (long) (bytes * (shares.indexes() + (source.sortsRecords() ? 1 : 0))));
    }

    private static Shares usual(SourceCollection source) {
        return new Shares(1, USUAL_INDEX_SHARE * source.request().indexes().size());
    }

    private static Shares sampled(SourceCollection source, List<byte[]> documents) {
        long[] entryBytes = {0};
        IndexEntries entries = new IndexEntries(
                source.request().indexes(), (_, entry) -> entryBytes[0] += entry.end() + ENTRY_OVERHEAD_BYTES);
        List<ReadFields> asked = source.request().indexes().stream()
                .filter(spec -> IndexSpec.of(spec).isAsked())
                .map(ReadFields::ofKeys)
                .toList();
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (byte[] document : documents) {
            all.writeBytes(document);
            entries.add(document, 0, Integer.MAX_VALUE);
            for (ReadFields read : asked) {
                entryBytes[0] += ENTRY_BYTES_AN_ASKED_BYTE * read.of(RawDocument.of(document)).length;
            }
        }
        if (all.size() == 0) {
            return usual(source);
        }
        double records = "none".equals(source.request().compressor()) ? all.size() : compressed(all.toByteArray());
        return new Shares(records / all.size(), (double) entryBytes[0] / all.size());
    }

    private static long compressed(byte[] bytes) {
        byte[] into = new byte[Snappy.maxCompressedLength(PAGE_BYTES)];
        long total = 0;
        try {
            for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
                total += Snappy.compress(bytes, at, Math.min(PAGE_BYTES, bytes.length - at), into, 0)
                        + PADDING_BYTES / 2;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return total;
    }

    private static List<byte[]> unfoldedSample(ClusterAt cluster, SourceCollection source) {
        return source.parts().stream()
                .flatMap(part ->
                        cluster.group(part).sampleUnfolded(part.uuid(), SAMPLE_PLACES, SAMPLE_BYTES_EACH).stream())
                .toList();
    }

    private static List<byte[]> sample(ClusterAt cluster, SourceCollection source) {
        return source.parts().stream()
                .flatMap(part -> {
                    KeyRange whole = KeyRange.of(part.uuid());
                    long pieceBytes = Math.max(SAMPLE_BYTES_EACH, source.estimatedBytes() / SAMPLE_PLACES);
                    List<KeyRange> places = whole.cutAt(cluster.group(part).splitPoints(whole, pieceBytes));
                    return Parallel.map(
                            SAMPLE_PLACES,
                            places,
                            range -> first(cluster.documents(Objects.requireNonNull(source.stored()), part, range)))
                            .stream();
                })
                .flatMap(List::stream)
                .toList();
    }

    private static List<byte[]> first(Cursor<Folded> documents) {
        try (documents) {
            List<byte[]> first = new ArrayList<>();
            for (long bytes = 0; bytes < SAMPLE_BYTES_EACH && documents.hasNext(); bytes += first.getLast().length) {
                first.add(documents.next().bytes());
            }
            return first;
        }
    }
}
