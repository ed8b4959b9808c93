package cutline.restore.audit;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.past.Descent;
import cutline.past.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/** The creations, drops and renames in two shards' oplogs. */
public final class LoggedCommands {
    public static final ClusterTime START = ClusterTime.of(100, 0);

    private final List<List<BsonDocument>> oplogs = List.of(new ArrayList<>(), new ArrayList<>());
    private ClusterTime now = ClusterTime.of(101, 0);

    public UUID create(int shard, String name) {
        UUID collection = UUID.randomUUID();
        log(shard, collection, name, Fields.of("create", Name.parse(name).collection()));
        return collection;
    }

    public ClusterTime drop(int shard, UUID collection, String name) {
        log(shard, collection, name, Fields.of("drop", Name.parse(name).collection()));
        return now;
    }

    public void rename(int shard, UUID collection, String from, String to, UUID... replaced) {
        BsonDocument command = Fields.of("renameCollection", from, "to", to);
        Stream.of(replaced).forEach(target -> command.put("dropTarget", new BsonBinary(target)));
        log(shard, collection, from, command);
    }

    public Descent descent() {
        return LoggedNames.in(oplogs, START);
    }

    private void log(int shard, UUID collection, String name, BsonDocument command) {
        now = now.next();
        oplogs.get(shard)
                .add(Fields.of(
                        "ts", now.bson(), "ns", Name.parse(name).db() + ".$cmd", "ui", collection, "o", command));
    }
}
