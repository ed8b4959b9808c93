package cutline.selfcheck;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.mongodb.MongoException;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.Ids;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.mongo.ErrorCodes;
import cutline.mongo.IdSampler;
import cutline.mongo.RawCursor;
import cutline.mongo.Server;
import cutline.run.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * What one server held at one time, orphans included. Documents come from a cursor's first batch alone, as only that waits
 * for a prepared transaction. A read that cannot be trusted throws {@link MongoException}.
 */
public record MemberSnapshot(Server server, ClusterTime time) {
    private static final int MAX_TIME_MS = 2_000;
    private static final int CATALOG_MAX_TIME_MS = 20_000;
    private static final String ID = "_id";

    /** @param id as {@code {_id: value}} */
    record Held(byte[] id, HashCode digest) {}

    /** @param whole false if there may have been more */
    record Found(SequencedMap<Key, Held> documents, boolean whole) {}

    static HashCode digest(RawDocument document) {
        return Hashing.murmur3_128().hashBytes(document.bytes(), document.offset(), document.length());
    }

    /** Returns itself, once the server has shown that it can read at this time. */
    MemberSnapshot readable() {
        open(Server.ADMIN, Fields.of("find", "system.version", "limit", 1), MAX_TIME_MS)
                .close();
        return this;
    }

    /** Each result of {@code $listCatalog} that is a collection. A router adds the field {@code shard}. */
    public void listCatalog(Consumer<BsonDocument> visitor) {
        listCatalog(server, Server.snapshotAt(time), visitor);
    }

    /** The same at the member's newest snapshot, once that has reached {@code notBefore}. Returns its time. */
    static ClusterTime listNewestCatalog(Server member, ClusterTime notBefore, Consumer<BsonDocument> visitor) {
        return listCatalog(member, Fields.of("level", "snapshot", "afterClusterTime", notBefore.bson()), visitor)
                .orElseThrow(() -> new MongoException("a snapshot read did not give its time"));
    }

    private static Optional<ClusterTime> listCatalog(
            Server server, BsonDocument readConcern, Consumer<BsonDocument> visitor) {
        BsonDocument list = BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        list.putAll(Fields.of("maxTimeMS", CATALOG_MAX_TIME_MS, "readConcern", readConcern));
        try (RawCursor cursor = server.open(Server.ADMIN, list)) {
            Optional<BsonValue> time = Optional.ofNullable(cursor.reply().get("atClusterTime"));
            cursor.forEach(bytes -> Optional.of(new RawBsonDocument(bytes))
                    .filter(CatalogEntry::isCollection)
                    .ifPresent(visitor));
            return time.map(at -> ClusterTime.of(at.asTimestamp()));
        }
    }

    /** Under a collation, a document that is found may have another spelling of the id that was asked for. */
    Found withIds(CatalogEntry collection, List<byte[]> ids) {
        if (!collection.options().containsKey("clusteredIndex")) {
            return find(collection, Fields.of("filter", Fields.of(ID, Ids.among(ids))), ids.size() + 1);
        }
        // For several ids, a clustered collection is scanned from the lowest to the highest.
        SequencedMap<Key, Held> documents = new LinkedHashMap<>();
        for (byte[] id : ids) {
            BsonDocument filter = Fields.of(
                    ID,
                    Fields.of(
                            "$eq",
                            RawDocument.of(id).decode().values().iterator().next()));
            documents.putAll(find(collection, Fields.of("filter", filter), 2).documents());
        }
        return new Found(documents, true);
    }

    /** In the server's order of ids. A scan with a lower bound leaves out the id MaxKey. */
    Found startingAt(CatalogEntry collection, byte @Nullable [] firstId, int limit) {
        BsonDocument query = Fields.of("hint", Fields.of(ID, 1));
        if (firstId != null) {
            query.append("min", new RawBsonDocument(firstId));
        }
        return find(collection, query, limit);
    }

    /** The id of a document picked at random, unless the collection has fewer than {@code least}. It goes by the present. */
    Optional<byte[]> anyId(CatalogEntry collection, int least) {
        BsonDocument count = Fields.of("count", collection.name(), "maxTimeMS", MAX_TIME_MS);
        if (server.run(collection.db(), count).getNumber("n").longValue() < least) {
            return Optional.empty();
        }
        IdSampler sampler = new IdSampler(query -> {
            BsonDocument find = Fields.of("find", collection.uuid(), "limit", 1, "maxTimeMS", MAX_TIME_MS);
            find.putAll(query);
            try (RawCursor cursor = server.open(collection.db(), find)) {
                return cursor.batch();
            }
        });
        return sampler.random(1).stream().findAny();
    }

    /** Those with these ids, each {@code {_id: value}}. Empty if one reply does not hold them all. */
    public Optional<Map<Key, byte[]>> documents(String db, UUID collection, List<byte[]> ids) {
        Map<Key, byte[]> documents = new HashMap<>();
        BsonDocument query = Fields.of("filter", Fields.of(ID, Ids.among(ids)), "hint", Fields.of(ID, 1));
        boolean whole = find(db, collection, query, ids.size() + 1, (key, found) -> documents.put(key, found.copy()));
        return whole ? Optional.of(documents) : Optional.empty();
    }

    private Found find(CatalogEntry collection, BsonDocument query, int limit) {
        SequencedMap<Key, Held> documents = new LinkedHashMap<>();
        boolean whole = find(
                collection.db(),
                collection.uuid(),
                query,
                limit,
                (key, found) -> documents.put(key, new Held(Ids.only(found), digest(found))));
        return new Found(documents, whole);
    }

    /** False if there may have been more. */
    private boolean find(
            String db, UUID collection, BsonDocument query, int limit, BiConsumer<Key, RawDocument> visitor) {
        BsonDocument find = Fields.of("find", collection, "batchSize", limit);
        find.putAll(query);
        try (RawCursor cursor = open(db, find, MAX_TIME_MS)) {
            if (!cursor.reply().containsKey("atClusterTime")) {
                // This is how the server answers for a collection that it did not find.
                throw new MongoException(ErrorCodes.NAMESPACE_NOT_FOUND, "a snapshot read found no collection");
            }
            cursor.batchInPlace().forEach(found -> visitor.accept(Key.of(collection, SortKey.ofId(found)), found));
            return !cursor.hasMore();
        }
    }

    private RawCursor open(String db, BsonDocument command, int maxTimeMs) {
        return server.open(
                db,
                command.append("maxTimeMS", new BsonInt32(maxTimeMs)).append("readConcern", Server.snapshotAt(time)));
    }
}
