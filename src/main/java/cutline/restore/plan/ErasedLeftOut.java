package cutline.restore.plan;

import cutline.base.Units;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;

/** The erased documents that a restore does not bring back. */
public final class ErasedLeftOut {
    /** In one shard's files. The arm lists them, and must fit in one oplog entry. */
    public static final int MOST_IN_FILES = 200_000;
    /** Finding out whether an id was there takes a few requests for each shard. Leaving out one that was not does no harm. */
    private static final int MOST_LOOKUPS = 200;

    private ErasedLeftOut() {}

    /** The ids of all those in {@code parts}, and perhaps of others. A long list is cut down, as each shard's request holds its own. */
    public static List<BsonDocument> idsIn(ClusterAt past, CollectionAt collection, List<CollectionAt.Part> parts) {
        return areFew(past, collection) || past.erasedIds() * collection.parts().size() > MOST_IN_FILES
                ? past.leftOutOf(collection, parts)
                : past.erasedFrom(collection).ids();
    }

    private static boolean areFew(ClusterAt past, CollectionAt collection) {
        return (long) past.erasedFrom(collection).ids().size()
                        * collection.parts().size()
                <= MOST_LOOKUPS;
    }

    /** A phrase for each collection that has any. */
    public static List<String> in(DesiredState desired) {
        List<String> phrases = new ArrayList<>();
        for (Planned planned : desired.collections()) {
            boolean isExact = areFew(desired.past(), planned.source());
            int count = isExact
                    ? desired.past().leftOutOf(planned.source()).size()
                    : desired.past().erasedFrom(planned.source()).ids().size();
            if (count > 0) {
                phrases.add((isExact ? "" : "up to ") + Units.count(count, "document") + " of " + planned.name());
            }
        }
        return phrases;
    }

    public static List<String> remarks(DesiredState desired) {
        List<String> phrases = in(desired);
        return phrases.isEmpty()
                ? List.of()
                : List.of("What 'cutline forget' had recorded as erased was left out: " + Units.some(phrases) + ".");
    }
}
