package cutline.mongo;

import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/** An entry of {@code config.shards}. {@code seeds} is its {@code name/host:port,…} string. */
public record Shard(String name, String seeds, boolean draining) {
    public static Shard of(BsonDocument entry) {
        return new Shard(
                entry.getString("_id").getValue(),
                entry.getString("host").getValue(),
                entry.getBoolean("draining", BsonBoolean.FALSE).getValue());
    }

    public String setName() {
        return Seeds.parse(seeds).name();
    }
}
