package cutline.filebuild;

import cutline.index.IndexEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * The multikey flags that some documents give one index.
 *
 * @param paths as the server's catalog has them; empty for an index that keeps none
 */
public record Multikey(boolean isSet, BsonDocument paths) {
    static Multikey of(IndexEntries entries, int index) {
        return new Multikey(entries.isMultikey(index), entries.multikeyPaths(index));
    }

    /** What the documents of both give the same index. */
    Multikey with(Multikey other) {
        BsonDocument both = new BsonDocument();
        paths.forEach((path, steps) -> {
            byte[] flags = steps.asBinary().getData().clone();
            byte[] others = other.paths.getBinary(path).getData();
            IntStream.range(0, flags.length).forEach(step -> flags[step] |= others[step]);
            both.put(path, new BsonBinary(flags));
        });
        return new Multikey(isSet || other.isSet, both);
    }

    /** Each flag as the index's number, the path, and the step of the path at which there was an array. */
    List<String> arrays(int index) {
        List<String> arrays = new ArrayList<>();
        if (isSet) {
            arrays.add(index + " multikey");
        }
        paths.forEach((path, steps) -> {
            byte[] flags = steps.asBinary().getData();
            IntStream.range(0, flags.length)
                    .filter(step -> flags[step] != 0)
                    .forEach(step -> arrays.add(index + " " + path + " " + step));
        });
        return arrays;
    }
}
