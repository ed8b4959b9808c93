package cutline.index;

import cutline.index.IndexSpec.Part;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** For each part of an index, the steps of its path at which any document so far had several values. */
final class MultikeyPaths {
    private final List<Part> parts;
    private final long[] steps;

    MultikeyPaths(List<Part> parts) {
        this.parts = parts;
        steps = new long[parts.size()];
    }

    /** Returns whether that is new. */
    boolean mark(int part, int step) {
        long before = steps[part];
        steps[part] |= 1L << step;
        return steps[part] != before;
    }

    boolean any() {
        return Arrays.stream(steps).anyMatch(bits -> bits != 0);
    }

    BsonDocument asInCatalog() {
        BsonDocument all = new BsonDocument();
        for (int part = 0; part < steps.length; part++) {
            byte[] flags = new byte[parts.get(part).steps().size()];
            for (int step = 0; step < flags.length; step++) {
                flags[step] = (byte) (steps[part] >>> step & 1);
            }
            all.put(parts.get(part).path(), new BsonBinary(flags));
        }
        return all;
    }
}
