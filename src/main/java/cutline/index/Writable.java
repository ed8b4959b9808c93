package cutline.index;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonDocument;

/** Which servers, collections and indexes Cutline can write files for. Each answer is empty, or a reason for the plan. */
public final class Writable {
    /** Those whose files the tests compare with ours. */
    private static final List<String> SERVERS = List.of("7.0", "8.0", "8.3");

    /** These change neither a record nor an index entry. Validators are not run on a restore. */
    private static final Set<String> NOT_IN_FILES =
            Set.of("validator", "validationLevel", "validationAction", "changeStreamPreAndPostImages", "uuid");

    private Writable() {}

    /** @param version as {@code buildInfo} gives it */
    public static Optional<String> whyNotServer(String version) {
        return SERVERS.stream().anyMatch(known -> version.startsWith(known + "."))
                ? Optional.empty()
                : Optional.of("the files of MongoDB %s are not known, only those of %s"
                        .formatted(version, String.join(", ", SERVERS)));
    }

    /** A collection with a reason must be loaded. */
    public static Optional<String> whyNotCollection(BsonDocument options) {
        return options.keySet().stream()
                .filter(option -> !NOT_IN_FILES.contains(option))
                .findFirst()
                .map(option -> switch (option) {
                    case "capped", "size", "max" -> "it is capped";
                    case "collation" -> "it has a default collation";
                    case "timeseries" -> "it is a time series";
                    case "clusteredIndex" -> "it is clustered";
                    default -> "it has the option " + option;
                });
    }

    /** An index with a reason must be built by the server. If it is the one on {@code _id}, load its collection. */
    public static Optional<String> whyNotIndex(BsonDocument spec) {
        try {
            IndexSpec.of(spec);
            return Optional.empty();
        } catch (NotWritable refused) {
            return Optional.of(refused.reason());
        }
    }
}
