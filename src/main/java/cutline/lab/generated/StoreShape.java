package cutline.lab.generated;

import cutline.lab.load.Tollmere;
import java.util.Arrays;
import java.util.List;

/**
 * What a {@link GeneratedStore} holds. Each layer is an hour that writes to 1.8% of the documents.
 *
 * @param copied whether the base is as a backup leaves it, in chunks of insertion order, and not as compaction does
 * @param runBytes of compaction's runs; a backup's chunks are half that
 */
public record StoreShape(
        long seed,
        int documents,
        int layers,
        Tollmere.Ids ids,
        boolean copied,
        boolean smallDocuments,
        Mix mix,
        int runBytes) {
    /** Percentages of the writes. The rest are deletes. */
    public enum Mix {
        UPDATES(82, 10, 3),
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
     * From text such as {@code 4000000-68-random-copied}: documents, layers, then any of {@code random}, {@code copied},
     * {@code small} (210 bytes, not 980), {@code whole} and {@code tiny} (runs of 1 MB, not 32).
     */
    public static StoreShape parse(String text) {
        List<String> words = Arrays.asList(text.split("-", -1));
        return new StoreShape(
                text.hashCode(),
                Integer.parseInt(words.get(0)),
                Integer.parseInt(words.get(1)),
                words.contains("random") ? Tollmere.Ids.RANDOM : Tollmere.Ids.ORDERED,
                words.contains("copied"),
                words.contains("small"),
                words.contains("whole") ? Mix.WHOLE_DOCUMENTS : Mix.UPDATES,
                words.contains("tiny") ? 1 << 20 : 32 << 20);
    }
}
