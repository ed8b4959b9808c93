package cutline.lab.generated;

import cutline.lab.load.Tollmere;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a {@link GeneratedStore} holds. Each layer is an hour that writes to 1.8% of the documents.
 *
 * @param runBytes of compaction's runs; a backup's are a quarter of that, or five eighths above 5 GB
 * @param hasErasure whether {@code forget} has been run on a few documents
 */
public record StoreShape(
        long seed,
        int documents,
        int layers,
        Tollmere.Ids ids,
        Base base,
        boolean smallDocuments,
        Mix mix,
        int runBytes,
        List<ExtraIndex> extraIndexes,
        boolean hasErasure) {
    public enum Base {
        COMPACTED,
        /** In runs of insertion order, as a backup of a small collection or by release 0.1.0 leaves it. */
        COPIED,
        /** In 85 sorted stretches of insertion order, as a backup of a large collection leaves it. */
        STRIPED
    }

    /** Percentages of the writes. The rest are deletes. */
    public enum Mix {
        UPDATES(82, 10, 3),
        /** No document is written to more often than another, which is the worst case for a rewind. */
        SCATTERED(82, 10, 3),
        WHOLE_DOCUMENTS(20, 37, 38);

        final int updates;
        final int inserts;
        final int replacements;

        Mix(int updates, int inserts, int replacements) {
            this.updates = updates;
            this.inserts = inserts;
            this.replacements = replacements;
        }
    }

    /**
     * From text such as {@code 4000000-68-random-copied}: documents, layers, then any of {@code random}, {@code copied} or {@code striped},
     * {@code small} (210 bytes, not 980), {@code whole} or {@code scattered}, {@code tiny} (runs of 1 MB, not 32), {@code erased},
     * and the names of {@link ExtraIndex}es.
     */
    public static StoreShape parse(String text) {
        List<String> words = Arrays.asList(text.split("-", -1));
        return new StoreShape(
                text.hashCode(),
                Integer.parseInt(words.get(0)),
                Integer.parseInt(words.get(1)),
                words.contains("random") ? Tollmere.Ids.RANDOM : Tollmere.Ids.ORDERED,
                words.contains("copied") ? Base.COPIED : words.contains("striped") ? Base.STRIPED : Base.COMPACTED,
                words.contains("small"),
                words.contains("whole")
                        ? Mix.WHOLE_DOCUMENTS
                        : words.contains("scattered") ? Mix.SCATTERED : Mix.UPDATES,
                words.contains("tiny") ? 1 << 20 : 32 << 20,
                Stream.of(ExtraIndex.values())
                        .filter(index -> words.contains(index.toString()))
                        .toList(),
                words.contains("erased"));
    }
}
