package cutline.lab.generated;

import cutline.bson.Fingerprint;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * What a member must hold after a restore of a generated store's newest time.
 *
 * @param cuts ascending keys of the index on {@code _id}, which part the documents about evenly
 */
public record Expected(Fingerprint documents, List<BsonDocument> cuts) {
    private static final int RANGES = 64;

    /** The documents, of so many numbered ones, whose ids make the cuts. */
    public static Stream<Integer> cutNumbers(int count) {
        return IntStream.range(1, RANGES)
                .mapToObj(range -> (int) ((long) count * range / RANGES))
                .distinct();
    }
}
