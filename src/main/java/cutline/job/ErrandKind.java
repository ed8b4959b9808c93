package cutline.job;

import cutline.base.Records;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.bson.BsonDocument;

/**
 * What one kind of {@link cutline.control.Errand} asks and answers.
 *
 * @param name also the feature that agents advertise
 */
public record ErrandKind<Q extends Record, A extends Record>(String name, Class<Q> question, Class<A> answer) {
    /** An agent's way to answer. Its second argument takes how many more bytes have been read. */
    public interface Work extends BiFunction<BsonDocument, LongConsumer, BsonDocument> {}

    public Map.Entry<String, Work> doneBy(BiFunction<Q, LongConsumer, A> work) {
        return Map.entry(
                name,
                (asked, advanced) -> Records.toDocument(work.apply(Records.fromDocument(asked, question), advanced)));
    }
}
