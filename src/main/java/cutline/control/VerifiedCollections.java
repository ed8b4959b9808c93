package cutline.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one restore has checked of each collection. It counts only beside a result that says the restore is done. */
public record VerifiedCollections(List<Verified> collections) {
    static final String PREFIX = "verified/";

    public enum Proof {
        LOADED("every document was read back and compared with the backup"),
        WRITTEN("each member checked its files against the backup"),
        REWOUND("every document that had changed was put back, and the log shows no other change");

        private final String meaning;

        Proof(String meaning) {
            this.meaning = meaning;
        }

        public String meaning() {
            return meaning;
        }
    }

    /**
     * @param documents by the servers' count just before the switch, which for a time series is of buckets; null in a rewind
     * @param whyLoaded in a restore by files, why it or a part of it was not written
     * @param loadedOn the shards that loaded their part of one that the others wrote; null if all took one route
     */
    public record Verified(
            String name,
            Proof proof,
            @Nullable Long documents,
            int indexes,
            @Nullable String whyLoaded,
            @Nullable List<String> loadedOn) {}

    public static LargeRow<VerifiedCollections> of(Control control, String restore) {
        return new LargeRow<>(control.table(), PREFIX + restore, VerifiedCollections.class);
    }
}
