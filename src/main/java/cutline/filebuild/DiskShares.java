package cutline.filebuild;

import com.github.luben.zstd.Zstd;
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
import java.util.List;
import java.util.Objects;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/** The disk that a collection's records and its indexes take for each byte of its documents. */
record DiskShares(double records, double indexes) {
    private static final double USUAL_INDEX_SHARE = 0.1;
    private static final int ENTRY_OVERHEAD_BYTES = 4;
    /** No server is asked for an estimate. This is what a text index of prose takes. */
    private static final long ENTRY_BYTES_AN_ASKED_BYTE = 2;

    private static final int PAGE_BYTES = 32 << 10;
    /** A page is padded to whole units of 4 KB, so by half of that on average. */
    private static final double PADDING_SHARE = 2048.0 / PAGE_BYTES;

    /** With no documents to go by. */
    static DiskShares usual(Table table) {
        return new DiskShares(1, USUAL_INDEX_SHARE * table.indexes().size());
    }

    static DiskShares of(Table table, List<byte[]> documents) {
        List<BsonDocument> known = table.indexes().stream()
                .filter(spec -> Writable.whyNotIndex(spec).isEmpty())
                .toList();
        long[] entryBytes = {0};
        IndexEntries entries =
                new IndexEntries(known, (_, entry) -> entryBytes[0] += entry.end() + ENTRY_OVERHEAD_BYTES);
        List<ReadFields> asked = known.stream()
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
        return all.size() == 0
                ? usual(table)
                : new DiskShares(
                        PADDING_SHARE + (double) compressed(all.toByteArray(), table.compressor()) / all.size(),
                        (double) entryBytes[0] / all.size()
                                + USUAL_INDEX_SHARE * (table.indexes().size() - known.size()));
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
