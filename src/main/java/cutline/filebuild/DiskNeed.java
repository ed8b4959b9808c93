package cutline.filebuild;

import cutline.base.Parallel;
import cutline.bson.RawDocument;
import cutline.fold.Folded;
import cutline.index.IndexEntries;
import cutline.index.IndexSpec;
import cutline.index.ReadFields;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt.Part;
import cutline.past.DocumentSample;
import cutline.past.DocumentSample.Found;
import cutline.past.DocumentSample.Spot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.xerial.snappy.Snappy;

/**
 * How much free disk a build needs on each member, at its fullest. All its collections are judged by one
 * {@link DocumentSample}. It errs upwards, as it takes no compressor to be better than snappy.
 */
public final class DiskNeed {
    /** What a build leaves free for the member. */
    static final long RESERVED_BYTES = 256 << 20;

    /** With this many times the room that uncompressed documents and usual indexes would take, no sample is needed. */
    private static final int AMPLE = 8;

    /** An update may add far more to the indexes than it takes in the log. */
    private static final double ROOM_FOR_UPDATES = 3;

    /** For the error of a sample that was not folded. */
    private static final double MARGIN = 1.1;

    private static final int SPOTS = 24;
    /** Under many large layers, folding a spot fetches an index of each. Then a third of the spots must do. */
    private static final long MOST_FOLDING_BYTES = 16 << 20;

    private static final int FOLDED_BYTES_EACH = 64 << 10;
    private static final int FOLDS_AT_ONCE = 2;

    private static final double USUAL_INDEX_SHARE = 0.1;
    private static final int EMPTY_TABLE_BYTES = 16 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 4;
    /** No server is asked for an estimate. This is what a text index of prose takes. */
    private static final long ENTRY_BYTES_AN_ASKED_BYTE = 2;

    private static final int PAGE_BYTES = 32 << 10;
    /** A page is padded to whole units of 4 KB, so by half of that on average. */
    private static final double PADDING_SHARE = 2048.0 / PAGE_BYTES;

    private final List<SourceCollection> collections;
    private final Map<DocumentSample.Source, SourceCollection> bySource = new LinkedHashMap<>();
    private final DocumentSample sample;

    /** For each byte of documents. */
    private record Shares(double records, double indexes) {}

    private record Need(long files, long spill) {}

    private DiskNeed(ClusterAt cluster, List<CollectionRequest> requests) {
        this.collections = SourceCollection.allOf(requests, cluster);
        for (SourceCollection collection : collections) {
            for (Part part : collection.parts()) {
                bySource.put(new DocumentSample.Source(Objects.requireNonNull(collection.stored()), part), collection);
            }
        }
        this.sample = new DocumentSample(cluster, List.copyOf(bySource.keySet()));
    }

    /**
     * It looks only as closely as it must to say whether the build fits in {@code freeBytes}. An answer above that refuses
     * the restore, so it rests on folded documents, and counts none that are dead.
     */
    public static long estimate(ClusterAt cluster, List<CollectionRequest> requests, long freeBytes) {
        return new DiskNeed(cluster, requests).estimate(freeBytes);
    }

    private long estimate(long freeBytes) {
        long usual = total(collections.stream()
                .map(collection -> need(collection, collection.estimatedBytes(), usual(collection)))
                .toList());
        if (usual <= freeBytes / AMPLE) {
            return usual;
        }
        List<Optional<Spot>> spots = sample.spots(SPOTS);
        List<Found> stored =
                spots.stream().flatMap(Optional::stream).map(Spot::stored).toList();
        if (MARGIN * total(stored, SPOTS, ROOM_FOR_UPDATES) <= (double) freeBytes) {
            return total(stored, SPOTS, 1);
        }
        int step = spots.stream()
                                .flatMap(Optional::stream)
                                .mapToLong(Spot::bytesToFold)
                                .sum()
                        > MOST_FOLDING_BYTES
                ? 3
                : 1;
        List<Spot> chosen = IntStream.range(0, spots.size())
                .filter(number -> number % step == step / 2)
                .mapToObj(spots::get)
                .flatMap(Optional::stream)
                .toList();
        return total(Parallel.map(FOLDS_AT_ONCE, chosen, DiskNeed::folded), SPOTS / step, 1);
    }

    /** Documents that are too large to fold for a sample compress much as their stored versions do. */
    private static Found folded(Spot spot) {
        Found found = spot.folded(FOLDED_BYTES_EACH);
        return found.documents().isEmpty() && found.share() > 0
                ? new Found(found.source(), spot.stored().documents(), found.share(), 0)
                : found;
    }

    /** A collection that a spot fell in stands for the small ones around it too. */
    private long total(List<Found> found, int spots, double weightOfUpdates) {
        Map<Integer, List<Found>> byCollection = found.stream()
                .collect(Collectors.groupingBy(each ->
                        Objects.requireNonNull(bySource.get(each.source())).number()));
        List<Need> needs = new ArrayList<>();
        byCollection.forEach((number, its) -> {
            double share = its.stream()
                    .mapToDouble(each -> each.share() + weightOfUpdates * each.updates())
                    .sum();
            List<byte[]> documents = its.stream()
                    .flatMap(each -> each.documents().stream())
                    .map(Folded::bytes)
                    .toList();
            SourceCollection collection = collections.get(number);
            needs.add(need(collection, share * sample.storedBytes() / spots, sampled(collection, documents)));
        });
        return total(needs);
    }

    private long total(List<Need> needs) {
        // Spill files are deleted batch by batch.
        long spill = Math.min(
                needs.stream().mapToLong(Need::spill).sum(),
                needs.stream().mapToLong(Need::spill).max().orElse(0) + FileBuild.BATCH_BYTES);
        long tables = collections.stream()
                .mapToLong(collection -> 1L + collection.request().indexes().size())
                .sum();
        return RESERVED_BYTES
                + tables * EMPTY_TABLE_BYTES
                + needs.stream().mapToLong(Need::files).sum()
                + spill;
    }

    private static Need need(SourceCollection source, double bytes, Shares shares) {
        return new Need((long) (bytes * (shares.records() + shares.indexes())), (long)
                (bytes * (shares.indexes() + (source.sortsRecords() ? 1 : 0))));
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
                total += Snappy.compress(bytes, at, Math.min(PAGE_BYTES, bytes.length - at), into, 0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return total + (long) (bytes.length * PADDING_SHARE);
    }
}
