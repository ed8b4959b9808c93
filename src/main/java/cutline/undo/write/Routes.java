package cutline.undo.write;

import com.google.common.primitives.Bytes;
import cutline.bson.Field;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.ShardKey;
import cutline.mongo.ShardVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;

/**
 * Where one collection's documents lived at one moment. A shard that is sent this moment's version refuses the command
 * if a range has moved since, and hides its orphans, exactly as it does for a router. Immutable.
 */
sealed interface Routes {
    String shardOf(byte[] document);

    /** The fields to add to a command for {@code shard}. */
    BsonDocument versionFor(String shard);

    default boolean haveSameShardKey(byte[] one, byte[] other) {
        return true;
    }

    /** Whether an update or a delete, which {@code shard} logged with {@code documentKey}, is of {@code document}. Empty if nothing shows it. */
    default Optional<Boolean> isWriteTo(byte[] document, String shard, byte[] documentKey) {
        return Optional.of(true);
    }

    /** Whether no other shard than {@link #shardOf} can hold a document with the same {@code _id}. */
    default boolean placesById() {
        return true;
    }

    /** Those that have had a range since the routes were first read. */
    default Set<String> rangeOwners() {
        return Set.of();
    }

    /** A plain replica set. */
    record Unrouted() implements Routes {
        @Override
        public String shardOf(byte[] document) {
            return "";
        }

        @Override
        public BsonDocument versionFor(String shard) {
            return new BsonDocument();
        }
    }

    /** @param database its document in {@code config.databases} */
    record OnPrimaryShard(BsonDocument database) implements Routes {
        @Override
        public String shardOf(byte[] document) {
            return Fields.text(database, "primary");
        }

        @Override
        public BsonDocument versionFor(String shard) {
            return ShardVersion.ofUntracked(database);
        }
    }

    /**
     * @param collection its document in {@code config.collections}
     * @param owners by where each range starts
     * @param versions the highest {@code lastmod} of each shard
     */
    record Chunked(
            BsonDocument collection,
            ShardKey key,
            NavigableMap<byte[], String> owners,
            Map<String, BsonTimestamp> versions)
            implements Routes {

        static Chunked withNoChunks(BsonDocument collection) {
            return new Chunked(
                    collection,
                    ShardKey.of(collection.getDocument("key")),
                    new TreeMap<>(Arrays::compareUnsigned),
                    Map.of());
        }

        BsonTimestamp version() {
            return versions.values().stream().max(BsonTimestamp::compareTo).orElse(new BsonTimestamp());
        }

        /** {@code changed} visits the chunks from {@link #version} on, oldest first. There may be 300,000 others. */
        Chunked with(Consumer<Consumer<RawDocument>> changed) {
            NavigableMap<byte[], String> newOwners = new TreeMap<>(owners);
            Map<String, BsonTimestamp> newVersions = new HashMap<>(versions);
            changed.accept(chunk -> {
                byte[] min = ShardKey.ofBound(chunk.require("min").document());
                String shard = chunk.require("shard").string().intern();
                newOwners
                        .subMap(min, ShardKey.ofBound(chunk.require("max").document()))
                        .clear();
                newOwners.put(min, shard);
                newVersions.put(
                        shard, new BsonTimestamp(chunk.require("lastmod").longValue()));
            });
            return new Chunked(collection, key, newOwners, newVersions);
        }

        @Override
        public String shardOf(byte[] document) {
            return Objects.requireNonNull(owners.floorEntry(key.ofDocument(document)))
                    .getValue();
        }

        @Override
        public BsonDocument versionFor(String shard) {
            return ShardVersion.of(collection, Objects.requireNonNull(versions.get(shard)));
        }

        @Override
        public boolean haveSameShardKey(byte[] one, byte[] other) {
            return Arrays.equals(key.ofDocument(one), key.ofDocument(other));
        }

        @Override
        public Optional<Boolean> isWriteTo(byte[] document, String shard, byte[] documentKey) {
            BsonDocument logged = RawDocument.of(documentKey).decode();
            BsonDocument pattern = collection.getDocument("key");
            byte[] loggedKey = Bytes.concat(pattern.entrySet().stream()
                    .map(part -> ShardKey.ofValue(
                            Field.of(logged.get(part.getKey(), BsonNull.VALUE)),
                            part.getValue().isString()))
                    .toArray(byte[][]::new));
            boolean same = Arrays.equals(loggedKey, key.ofDocument(document));
            if (same || logged.keySet().containsAll(pattern.keySet())) {
                return Optional.of(same);
            }
            // Either another document lacks a field, or the write is older than this shard key.
            return shardOf(document).equals(shard) ? Optional.of(true) : Optional.empty();
        }

        @Override
        public Set<String> rangeOwners() {
            return versions.keySet();
        }

        @Override
        public boolean placesById() {
            return collection.getDocument("key").keySet().equals(Set.of("_id"));
        }
    }
}
