package cutline.checker.record;

import java.util.Set;
import org.bson.BsonTimestamp;

/** What a shard's primary and one of its secondaries each hold at one time, orphans included. */
public record MemberCopy(BsonTimestamp time, Held primary, Held secondary) {
    /** {@code catalog} has a line for each collection, view, index and {@code dbHash}. */
    public record Held(String member, State state, Set<String> catalog) {
        @Override
        public String toString() {
            return member + " with " + state;
        }
    }
}
