package cutline.restore.plan;

import com.google.common.collect.Lists;
import cutline.archive.Erasure;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.inspect.Lookup;
import cutline.past.CollectionAt;
import cutline.past.ErasedDocuments;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bson.BsonDocument;

/**
 * The erased documents that one restored collection holds, and that are deleted from it again.
 *
 * @param ids each as {@code {_id: value}}
 */
public record ErasedAgain(Planned collection, List<BsonDocument> ids) {
    private static final int IDS_IN_A_LOOKUP = 256;

    /**
     * @param ofTarget the target's own list, for a restore from another store. That may be an older copy of its own, or hold
     *     strangers under the same names, so these count only by a collection's UUID
     */
    public static List<ErasedAgain> in(DesiredState desired, List<Erasure> ofSource, List<Erasure> ofTarget) {
        ClusterTime time = desired.past().time();
        List<ErasedAgain> found = new ArrayList<>();
        for (Planned planned : desired.collections()) {
            CollectionAt source = planned.source();
            List<Erasure> erasures = Stream.concat(
                            ofSource.stream(),
                            ofTarget.stream().filter(each -> each.collections().contains(source.uuid())))
                    .toList();
            ErasedDocuments erased = ErasedDocuments.among(erasures, source.namespace(), source.uuid(), time, time);
            List<BsonDocument> held = Lists.partition(erased.ids(), IDS_IN_A_LOOKUP).stream()
                    .flatMap(some -> desired.past().find(source, Lists.transform(some, Lookup::id)).stream())
                    .map(document -> RawDocument.of(Ids.only(document.bytes())).decode())
                    .toList();
            if (!held.isEmpty()) {
                found.add(new ErasedAgain(planned, held));
            }
        }
        return found;
    }

    public String describe() {
        return Units.count(ids.size(), "document") + " of " + collection.name();
    }
}
