package cutline.undo;

import cutline.base.ClusterTime;
import java.util.List;
import java.util.function.Predicate;
import org.bson.BsonDocument;

/**
 * A client's transaction of which an undo takes back only a part.
 *
 * @param documents how many it wrote
 * @param undone in how many of those it is wholly taken back
 * @param ids the first few that the undo changes, each as {@code {_id: value}}
 * @param collections all that it wrote to
 */
public record SplitTransaction(
        ClusterTime time, int documents, int undone, List<BsonDocument> ids, List<String> collections) {

    SplitTransaction keeping(Predicate<BsonDocument> id) {
        return new SplitTransaction(
                time, documents, undone, ids.stream().filter(id).toList(), collections);
    }
}
