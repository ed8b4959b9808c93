package cutline.filebuild;

import cutline.past.DocumentSum;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One collection's finished files.
 *
 * @param bytes the sum of its documents' sizes
 * @param documentHash as in a {@link DocumentSum}; null from an older release
 * @param compressor that of {@code records}; indexes have none
 * @param indexes without those that were given up
 * @param witnesses a few of its documents, byte for byte, that between them make every multikey path of {@code indexes}
 * @param largeWitnesses those of them that are only named; null from an older release
 * @param hasMixedBuckets whether it is a time series whose server must be told that a field can have several types
 */
public record BuiltCollection(
        String name,
        long documents,
        long bytes,
        @Nullable Long documentHash,
        String compressor,
        BuiltTable records,
        List<BuiltIndex> indexes,
        List<GivenUp> givenUp,
        List<BsonBinary> witnesses,
        @Nullable List<LargeWitness> largeWitnesses,
        boolean hasMixedBuckets) {

    public Optional<DocumentSum> sum() {
        return Optional.ofNullable(documentHash).map(hash -> new DocumentSum(documents, bytes, hash));
    }

    /** Every document that the server must have stored before it takes the files. {@code read} fetches each large one in turn. */
    public void forEachWitness(Function<LargeWitness, byte[]> read, Consumer<byte[]> visitor) {
        witnesses.forEach(witness -> visitor.accept(witness.getData()));
        if (largeWitnesses != null) {
            largeWitnesses.forEach(witness -> visitor.accept(read.apply(witness)));
        }
    }

    /**
     * @param file its name in the build's folder
     * @param checkpoint the value of {@code checkpoint} for its row in the member's metadata
     */
    public record BuiltTable(String file, String checkpoint, long entries, long fileBytes) {}

    /** @param multikeyPaths as the server's catalog has them; empty for an index that keeps none */
    public record BuiltIndex(
            String name, BsonDocument spec, BuiltTable table, boolean multikey, BsonDocument multikeyPaths) {}

    /** An index for which some document makes keys that only the server can write. */
    public record GivenUp(String name, String reason) {}
}
