package cutline.checker.record;

import java.util.function.Predicate;
import org.bson.BsonTimestamp;

/** A snapshot read through mongos. Unless it is {@code whole}, it leaves out the database that DDL works on. */
public record Mark(BsonTimestamp time, State state, boolean whole) {
    public Predicate<Key> covers() {
        return key -> whole || Names.isSteady(key.namespace());
    }

    @Override
    public String toString() {
        return "snapshot at " + Times.spell(time) + " of " + state;
    }
}
