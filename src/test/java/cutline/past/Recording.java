package cutline.past;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import cutline.archive.RunSet;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.fold.CatalogEntry;
import cutline.oplog.Namespaces;
import cutline.oplog.OplogDecoder;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunBytes;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.RunWriter;
import cutline.run.Version;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.Document;
import org.bson.RawBsonDocument;

/** A one-member group's image and oplog, decoded as an agent would, so that a test can look at every logged time. */
final class Recording {
    private final MongoClient member;
    private final MemoryStore store = new MemoryStore();
    private final RunReader reader = new RunReader(store);
    private final ClusterTime from;
    private final List<RunRef> base;
    private final List<RunRef> log = new ArrayList<>();
    private final List<ClusterTime> times = new ArrayList<>();
    private final OplogDecoder decoder;

    Recording(MongoClient member) {
        this.member = member;
        this.from = now(member);
        this.base = store(image(member, from));
        this.decoder = new OplogDecoder(from);
        times.add(from);
    }

    /** Writes a no-op and waits for the majority, so everything acknowledged so far is at or before the result. */
    static ClusterTime now(MongoClient client) {
        Document note = Document.parse("{appendOplogNote: 1, data: {}, writeConcern: {w: 'majority'}}");
        return ClusterTime.of(
                client.getDatabase("admin").runCommand(note, BsonDocument.class).getTimestamp("operationTime"));
    }

    /** The catalog and every document, as the server's own snapshot has them. */
    static List<Version> image(MongoClient member, ClusterTime time) {
        List<Version> image = new ArrayList<>();
        BsonDocument listCatalog = BsonDocument.parse("{aggregate: 1, pipeline: [{$listCatalog: {}}], cursor: {}}");
        for (BsonDocument listed : snapshot(member, "admin", listCatalog, time)) {
            CatalogEntry entry = CatalogEntry.isCollection(listed) ? CatalogEntry.fromListCatalog(listed) : null;
            if (entry != null && Namespaces.isBackedUp(entry.db(), entry.name())) {
                image.add(new Version(entry.key(), time, 0, Version.Kind.IMAGE, entry.toBytes()));
                if (!entry.isCapped()) { // 7.0 cannot read those at a snapshot.
                    for (BsonDocument document : snapshot(member, entry.db(), find(entry.name()), time)) {
                        byte[] bytes = RawDocument.of(document).copy();
                        image.add(new Version(
                                Key.of(entry.uuid(), SortKey.ofId(bytes)), time, 0, Version.Kind.IMAGE, bytes));
                    }
                }
            }
        }
        image.sort(null);
        return image;
    }

    static BsonDocument find(String collection) {
        return new BsonDocument("find", new BsonString(collection));
    }

    static List<BsonDocument> snapshot(MongoClient client, String db, BsonDocument command, ClusterTime time) {
        BsonDocument next = command.clone()
                .append("readConcern", BsonDocument.parse("{level: 'snapshot'}").append("atClusterTime", time.bson()));
        List<BsonDocument> documents = new ArrayList<>();
        try (ClientSession session = client.startSession()) {
            for (String batch = "firstBatch"; ; batch = "nextBatch") {
                BsonDocument cursor = client.getDatabase(db)
                        .runCommand(session, next, RawBsonDocument.class)
                        .getDocument("cursor");
                cursor.getArray(batch).forEach(document -> documents.add(document.asDocument()));
                if (cursor.getInt64("id").getValue() == 0) {
                    return documents;
                }
                String collection = cursor.getString("ns").getValue().substring(db.length() + 1);
                next = new BsonDocument("getMore", cursor.get("id")).append("collection", new BsonString(collection));
            }
        }
    }

    /** Decodes what has been logged since the last call, and returns the times of the entries that changed something. */
    List<ClusterTime> catchUp() {
        ClusterTime end = now(member);
        List<Version> versions = new ArrayList<>();
        for (RawBsonDocument entry : member.getDatabase("local")
                .getCollection("oplog.rs", RawBsonDocument.class)
                .find(Filters.and(Filters.gt("ts", times.getLast().bson()), Filters.lte("ts", end.bson())))) {
            decoder.accept(RawDocument.of(entry).copy(), versions::add);
            times.add(ClusterTime.of(entry.getTimestamp("ts")));
        }
        versions.sort(null);
        log.addAll(store(versions));
        return versions.stream().map(Version::time).distinct().sorted().toList();
    }

    /** The time of every entry read so far. */
    List<ClusterTime> times() {
        return times;
    }

    ClusterTime settled() {
        return decoder.settled();
    }

    /** Makes this group's next entry later than everything that {@code other} has logged. */
    void hearFrom(Recording other) {
        try (ClientSession theirs = other.member.startSession();
                ClientSession ours = member.startSession()) {
            other.member.getDatabase("admin").runCommand(theirs, new Document("ping", 1));
            ours.advanceClusterTime(theirs.getClusterTime());
            member.getDatabase("admin").runCommand(ours, new Document("ping", 1));
        }
    }

    GroupAt at(ClusterTime time) {
        return new GroupAt(reader, sources(time));
    }

    GroupAt holding(ClusterTime time, ClusterTime since) {
        return GroupAt.holding(reader, sources(time), since);
    }

    /** As if the group had been copied at {@code copied}. */
    GroupAt holdingFromImage(ClusterTime copied, ClusterTime time, ClusterTime since) {
        return GroupAt.holding(
                reader, new Sources(RunSet.of(store(image(member, copied))), copied, RunSet.of(log), time), since);
    }

    Sources keptBase(ClusterTime time, UnfinishedDrops drops) {
        Cursor<Version> images = at(time).documents(KeyRange.ALL)
                .map(document -> document.asImage(document.key(), time, false).getFirst());
        return new Sources(
                RunSet.of(store(drops.addedTo(images, KeyRange.ALL).toList())), time, RunSet.of(List.of()), time);
    }

    RunReader reader() {
        return reader;
    }

    private Sources sources(ClusterTime time) {
        return new Sources(RunSet.of(base), from, RunSet.of(log), time);
    }

    private List<RunRef> store(List<Version> sorted) {
        if (sorted.isEmpty()) {
            return List.of();
        }
        RunBytes run = RunWriter.write(sorted);
        String key = UUID.randomUUID().toString();
        store.create(key, run.bytes());
        return List.of(run.storedAs().apply(key));
    }
}
