package cutline.filebuild;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import cutline.bson.RawDocument;
import cutline.filebuild.DiskNeed.Table;
import cutline.index.IndexEntries;
import cutline.index.IndexSpec;
import cutline.index.ReadFields;
import cutline.index.Writable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/**
 * The disk that a collection takes for each byte of its documents.
 *
 * @param unsorted its indexes' entries while they wait in spill files, where they are whole
 */
record DiskShares(double records, double indexes, double unsorted) {
    private static final double USUAL_INDEX_SHARE = 0.1;
    private static final int SPILLED_OVERHEAD_BYTES = 4;
    /** The headers of a key's cell and of its value's, and the length of the shared prefix. */
    private static final int CELL_OVERHEAD_BYTES = 3;

    private static final int RECORD_ID_BYTES = 5;
    /** No server is asked for an estimate. This is what a text index of prose takes. */
    private static final long ENTRY_BYTES_AN_ASKED_BYTE = 2;

    private static final int PAGE_BYTES = 32 << 10;
    /** A page is padded to whole units of 4 KB, so by half of that on average. */
    private static final double PADDING_SHARE = 2048.0 / PAGE_BYTES;

    /** With no documents to go by. */
    static DiskShares usual(Table table) {
        double indexes = USUAL_INDEX_SHARE * table.indexes().size();
        return new DiskShares(1, indexes, indexes);
    }

    static DiskShares of(Table table, List<byte[]> documents) {
        List<BsonDocument> known = table.indexes().stream()
                .filter(spec -> Writable.whyNotIndex(spec).isEmpty())
                .toList();
        long askedBytes = 0;
        ListMultimap<Integer, byte[]> byIndex = ArrayListMultimap.create();
        IndexEntries entries = new IndexEntries(
                known, (index, entry) -> byIndex.put(index, Arrays.copyOf(entry.bytes(), entry.end())));
        List<ReadFields> asked = known.stream()
                .filter(spec -> IndexSpec.of(spec).isAsked())
                .map(ReadFields::ofKeys)
                .toList();
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (byte[] document : documents) {
            all.writeBytes(document);
            entries.add(document, 0, Integer.MAX_VALUE);
            for (ReadFields read : asked) {
                askedBytes += ENTRY_BYTES_AN_ASKED_BYTE * read.of(RawDocument.of(document)).length;
            }
        }
        if (all.size() == 0) {
            return usual(table);
        }
        List<Boolean> isSorted = known.stream()
                .map(spec -> !comesInOrder(table, IndexSpec.of(spec)))
                .toList();
        double bytes = all.size();
        double guessed =
                askedBytes / bytes + USUAL_INDEX_SHARE * (table.indexes().size() - known.size());
        return new DiskShares(
                PADDING_SHARE + compressed(all.toByteArray(), table.compressor()) / bytes,
                guessed
                        + byIndex.asMap().values().stream()
                                        .mapToLong(DiskShares::withoutSharedPrefixes)
                                        .sum()
                                / bytes,
                guessed
                        + byIndex.entries().stream()
                                        .filter(entry -> isSorted.get(entry.getKey()))
                                        .mapToLong(entry -> entry.getValue().length + SPILLED_OVERHEAD_BYTES)
                                        .sum()
                                / bytes);
    }

    private static boolean comesInOrder(Table table, IndexSpec spec) {
        return CollectionLayout.comeInIdOrder(table.parts().size(), table.sortsRecords())
                && CollectionLayout.hasIdOrder(spec);
    }

    /** Neighbours in a whole index share more than those in a sample, so this errs upwards. */
    private static long withoutSharedPrefixes(Collection<byte[]> entries) {
        long total = 0;
        byte[] previous = {};
        for (byte[] entry : entries.stream().sorted(Arrays::compareUnsigned).toList()) {
            int mismatch = Arrays.mismatch(previous, entry);
            int unshared = mismatch < 0 ? 0 : entry.length - mismatch;
            total += Math.max(unshared, RECORD_ID_BYTES) + CELL_OVERHEAD_BYTES;
            previous = entry;
        }
        return total;
    }

    private static long compressed(byte[] bytes, @Nullable String compressor) {
        long total = 0;
        try {
            for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
                byte[] page = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + PAGE_BYTES));
                total += switch (Objects.requireNonNullElse(compressor, "snappy")) {
                    case "none" -> page.length;
                    case "zstd", "zlib" -> Zstd.compress(page).length;
                    default -> Snappy.compress(page).length;
                };
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return total;
    }
}
