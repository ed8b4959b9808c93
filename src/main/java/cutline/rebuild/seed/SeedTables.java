package cutline.rebuild.seed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import cutline.archive.LogPosition;
import cutline.base.Failure;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.mongo.Endpoint;
import cutline.mongo.MemberOplog;
import cutline.mongo.Server;
import cutline.past.Name;
import cutline.rebuild.Anchor;
import cutline.restore.fence.FencedEdit;
import cutline.restore.schema.Creation;
import cutline.restore.schema.Indexes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Writes the tables that are the server's own into a standalone server, so that it can start as a member of a replica set. */
public record SeedTables(Endpoint server) {
    private static final String LOCAL = "local";
    private static final int DOCUMENTS_AT_ONCE = 500;
    private static final int BYTES_AT_ONCE = 4 << 20;
    private static final BsonDocument ID_INDEX =
            Fields.of("v", 2, "key", Fields.of("_id", 1), "name", CatalogEntry.ID_INDEX);
    private static final BsonDocument SESSIONS_INDEX =
            BsonDocument.parse("{v: 2, key: {lastUse: 1}, name: 'lsidTTLIndex', expireAfterSeconds: 1800}");

    /** A table of {@code config} that no log has. Every member gives it the same UUID. */
    public static CatalogEntry unlogged(String name, Anchor anchor, List<BsonDocument> indexes) {
        UUID hash = UUID.nameUUIDFromBytes((anchor.time() + name).getBytes(StandardCharsets.UTF_8));
        // The server takes only version 4.
        long high = (hash.getMostSignificantBits() & ~0xF000L) | 0x4000L;
        return inConfig(name, new UUID(high, hash.getLeastSignificantBits()), indexes);
    }

    /** {@code uuid} is the one that the routing has for it. */
    public static CatalogEntry sessions(UUID uuid) {
        return inConfig("system.sessions", uuid, List.of(SESSIONS_INDEX));
    }

    public static CatalogEntry inConfig(String name, UUID uuid, List<BsonDocument> indexes) {
        return new CatalogEntry(
                Server.CONFIG,
                name,
                uuid,
                new BsonDocument(),
                Lists.asList(ID_INDEX, indexes.toArray(BsonDocument[]::new)));
    }

    /** A namesake that the server made for itself is renamed, and is left to {@link #dropOthers}. */
    public void write(CatalogEntry table, Iterable<BsonDocument> documents) {
        Name name = new Name(table.db(), table.name());
        apply(List.of(Creation.replayed(name, table.uuid(), table.options(), table.indexes())));
        applyAll(Iterables.transform(documents, document -> FencedEdit.insert(name, document)));
        List<BsonDocument> indexes =
                table.indexes().stream().filter(Indexes::isSecondary).toList();
        new Indexes(server, name, table.uuid()).build(indexes);
    }

    /** Anything else in {@code admin} or {@code config} has another UUID on each member. */
    public void dropOthers(Set<UUID> wanted) {
        for (String db : List.of(Server.ADMIN, Server.CONFIG)) {
            for (BsonDocument listed : server.all(db, Server.command("listCollections"))) {
                if (!wanted.contains(
                        listed.getDocument("info").getBinary("uuid").asUuid())) {
                    server.run(db, Fields.of("drop", listed.getString("name")));
                }
            }
        }
    }

    public void join(BsonDocument replicaSet, Anchor anchor, long oplogBytes) {
        join(replicaSet, anchor.entry(), oplogBytes);
    }

    void join(BsonDocument replicaSet, byte[] firstEntry, long oplogBytes) {
        server.run(LOCAL, Fields.of("create", MemberOplog.COLLECTION, "capped", true, "size", oplogBytes));
        insert(MemberOplog.COLLECTION, new RawBsonDocument(firstEntry));
        insert("system.replset", replicaSet);

        List<byte[]> stored = new ArrayList<>();
        server.scan(LOCAL, Fields.of("find", MemberOplog.COLLECTION), stored::add);
        if (stored.size() != 1 || !LogPosition.of(stored.getFirst()).isSameEntry(LogPosition.of(firstEntry))) {
            throw new Failure("the private mongod did not store the first oplog entry as it was given");
        }
    }

    private void insert(String table, BsonDocument document) {
        server.configureOnce(LOCAL, Fields.of("insert", table, "documents", List.of(document)));
    }

    void applyAll(Iterable<BsonDocument> entries) {
        List<BsonDocument> batch = new ArrayList<>();
        long bytes = 0;
        for (BsonDocument entry : entries) {
            int length = RawDocument.of(entry).length();
            if (!batch.isEmpty() && (batch.size() == DOCUMENTS_AT_ONCE || bytes + length > BYTES_AT_ONCE)) {
                apply(batch);
                batch = new ArrayList<>();
                bytes = 0;
            }
            batch.add(entry);
            bytes += length;
        }
        if (!batch.isEmpty()) {
            apply(batch);
        }
    }

    private void apply(List<BsonDocument> entries) {
        server.configureOnce(Server.ADMIN, Fields.of("applyOps", entries));
    }
}
