package cutline.cli;

import com.google.common.collect.Lists;
import com.mongodb.MongoServerException;
import com.mongodb.client.model.Filters;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.inspect.Lookup;
import cutline.mongo.Cluster;
import cutline.mongo.ErrorCodes;
import cutline.mongo.Server;
import cutline.past.ErasedDocuments;
import cutline.past.Name;
import java.util.List;
import org.bson.BsonValue;

/** Asks the cluster itself which documents exist, where the store cannot tell {@code forget}. */
record LiveIds(Cluster cluster, List<BsonValue> ids) {
    private static final int IDS_IN_A_QUERY = 1000;

    /** Under a collation the server also finds other spellings of an id, which are other documents. */
    List<BsonValue> in(Name name) {
        ErasedDocuments exact = ErasedDocuments.of(Lists.transform(ids, id -> Fields.of("_id", id)));
        Server router = cluster.router(cluster.connector().hosts());
        try {
            return Lists.partition(ids, IDS_IN_A_QUERY).stream()
                    .flatMap(some -> router.find(name.db(), name.collection(), Filters.in("_id", some)).stream())
                    .map(Lookup::id)
                    .filter(exact::containsId)
                    .toList();
        } catch (MongoServerException e) {
            if (e.getCode() != ErrorCodes.UNAUTHORIZED) {
                throw e;
            }
            throw new Refused(
                    name + " is excluded or damaged in the store, so only the cluster can show that the documents"
                            + " are deleted; run this with a login that may also read that collection");
        }
    }
}
