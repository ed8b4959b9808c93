package cutline.owner;

import cutline.archive.Archive;
import cutline.chain.Sequence;
import cutline.chain.StoredForm;
import cutline.mongo.Cluster;
import cutline.mongo.Server;
import java.util.List;
import java.util.Optional;
import org.bson.BsonDocument;

/**
 * The store's copy of the keys with which a cluster signs its times. Routers and shards keep them in memory, so a config group
 * that came back with new ones would refuse their clients. The server makes each key three months before it is used.
 */
public record SigningKeys(Archive archive) {
    public static final String TABLE = "system.keys";

    private static final Noted DAMAGED = new Noted(List.of());

    public record Noted(List<BsonDocument> keys) {}

    /** Empty if none have been noted. */
    public List<BsonDocument> read() {
        return last().map(last -> last.value().keys()).orElse(List.of());
    }

    /** Without logins no signature is checked. One that loses a race is noted at the next call. */
    public void note(Cluster cluster) {
        if (!cluster.isSharded() || !cluster.connector().logsIn()) {
            return;
        }
        Noted now = new Noted(cluster.config().find(Server.ADMIN, TABLE, new BsonDocument()));
        Optional<Sequence.Numbered<Noted>> last = last();
        if (!last.map(known -> known.value().keys()).orElse(List.of()).containsAll(now.keys())) {
            versions().create(last.map(known -> known.index() + 1).orElse(0L), now);
        }
    }

    private Optional<Sequence.Numbered<Noted>> last() {
        return versions().last(_ -> Optional.of(DAMAGED));
    }

    private Sequence<Noted> versions() {
        return new Sequence<>(archive.store(), "signing-keys", StoredForm.of(Noted.class));
    }
}
