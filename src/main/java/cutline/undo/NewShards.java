package cutline.undo;

import com.google.common.collect.Lists;
import cutline.bson.Fields;
import cutline.mongo.Server;
import cutline.mongo.Shard;
import cutline.restore.fence.Hosts;
import cutline.undo.UndoState.Scope;
import java.util.List;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** The shards that have joined since an undo was planned. None gets an image until it has ended, so their logs cannot be read. */
record NewShards(Hosts hosts, List<String> names) {
    static NewShards of(Hosts hosts, UndoState undo) {
        Scope scope = undo.scope();
        return new NewShards(
                hosts,
                hosts.shards().stream()
                        .map(Shard::name)
                        .filter(name -> scope != null && !scope.shards().contains(name))
                        .toList());
    }

    boolean ownARangeOf(List<String> namespaces) {
        List<BsonBinary> uuids = Lists.transform(
                hosts.config("collections", Fields.of("_id", Fields.of("$in", namespaces))),
                collection -> collection.getBinary("uuid"));
        BsonDocument filter = Fields.of("uuid", Fields.of("$in", uuids), "shard", Fields.of("$in", names));
        return !hosts.leading()
                .all(Server.CONFIG, Fields.of("find", "chunks", "filter", filter, "limit", 1))
                .isEmpty();
    }
}
