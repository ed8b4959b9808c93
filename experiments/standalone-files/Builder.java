import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Sources;
import cutline.base.ClusterTime;
import cutline.base.Parallel;
import cutline.bson.Fields;
import cutline.fold.Folded;
import cutline.past.ClusterAt;
import cutline.past.CollectionAt;
import cutline.past.CollectionAt.Part;
import cutline.restore.target.Indexes;
import cutline.restore.target.InsertOptions;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.Version;
import cutline.store.StoreAddress;
import cutline.store.Stores;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/**
 * What an agent would do to its member while that runs as a standalone. Arguments: the store's URL and endpoint, the
 * member's URI, its shard, the time to restore, and for files built ahead, the time that they hold.
 */
public final class Builder {
    private static final int THREADS = 4;
    private static final int BATCH = 1000;
    private static final long PIECE_BYTES = 32 << 20;

    private final ArchiveView view;
    private final ClusterAt past;
    private final MongoDatabase db;
    private final CollectionAt collection;
    private final Part part;

    private Builder(ArchiveView view, ClusterAt past, MongoClient client, CollectionAt collection, Part part) {
        this.view = view;
        this.past = past;
        this.db = client.getDatabase(collection.db());
        this.collection = collection;
        this.part = part;
    }

    public static void main(String[] args) {
        ArchiveView view = new Archive(Stores.open(StoreAddress.parse(args[0], args[1]))).view();
        ClusterAt past = ClusterAt.of(view, time(args[4]));
        MongoClient client = MongoClients.create(args[2]);
        List<Builder> builders = past.collections().stream()
                .flatMap(collection -> collection.parts().stream()
                        .filter(part -> part.shard().equals(args[3]))
                        .map(part -> new Builder(view, past, client, collection, part)))
                .toList();
        Parallel.forEach(THREADS, builders, args.length > 5 ? each -> each.catchUp(time(args[5])) : Builder::build);
        System.exit(0);
    }

    private void build() {
        empty();
        LongAdder written = new LongAdder();
        KeyRange all = KeyRange.of(part.uuid());
        Parallel.forEach(THREADS, all.cutAt(past.group(part.shard()).splitPoints(all, PIECE_BYTES)), range -> {
            try (Cursor<Folded> documents = past.documents(collection, part, range)) {
                Iterators.partition(documents, BATCH).forEachRemaining(batch -> {
                    batch.forEach(document -> written.add(hash(ByteBuffer.wrap(document.bytes()))));
                    insert(batch);
                });
            }
        });
        List<Runnable> steps = new ArrayList<>();
        steps.add(() -> verify(written.sum()));
        for (BsonDocument spec : Indexes.specsOf(collection)) {
            steps.add(() -> run(Fields.of("createIndexes", collection.name(), "indexes", List.of(spec))));
        }
        Parallel.forEach(steps.size(), steps, Runnable::run);
    }

    /** The new collection keeps the UUID by which the config servers know it. */
    private void empty() {
        BsonValue uuid = db.listCollections(BsonDocument.class)
                .filter(Fields.of("name", collection.name()))
                .first()
                .getDocument("info")
                .get("uuid");
        run(Fields.of("drop", collection.name()));
        BsonDocument create = Fields.of("create", collection.name());
        create.putAll(collection.options());
        create.append("idIndex", BsonDocument.parse("{v: 2, key: {_id: 1}, name: '_id_'}"));
        run(Fields.of("applyOps", List.of(Fields.of("op", "c", "ns", collection.db() + ".$cmd", "ui", uuid, "o", create))));
    }

    private void verify(long expected) {
        long found = 0;
        for (RawBsonDocument document : db.getCollection(collection.name(), RawBsonDocument.class).find().batchSize(4 * BATCH)) {
            found += hash(document.getByteBuffer().asNIO());
        }
        if (found != expected) {
            throw new IllegalStateException(collection.namespace() + " differs from the backup");
        }
    }

    /** Rewrites the documents that were logged since the files were built. Nothing is read back. */
    private void catchUp(ClusterTime built) {
        Sources sources = view.groupsAt(past.time()).stream()
                .filter(group -> group.group().shard().equals(part.shard()))
                .findAny()
                .orElseThrow()
                .sourcesAt(past.time());
        if (sources.from().isAfter(built)) {
            throw new IllegalStateException("the base is newer than the files");
        }
        TreeSet<Key> changed = new TreeSet<>();
        try (Cursor<Version> log = new RunReader(view.store()).scan(sources.log().all(), KeyRange.of(part.uuid()))) {
            log.forEachRemaining(version -> changed.add(version.key()));
        }
        System.out.println(collection.namespace() + ": " + changed.size() + " changed documents");
        ClusterAt before = ClusterAt.of(view, built);
        Parallel.forEach(THREADS, Lists.partition(List.copyOf(changed), BATCH), keys -> {
            List<Folded> wanted = past.lookup(collection, part, keys).toList();
            TreeSet<Key> gone = new TreeSet<>(keys);
            wanted.forEach(document -> gone.remove(document.key()));
            List<Folded> stale = new ArrayList<>(wanted);
            stale.addAll(before.lookup(collection, part, List.copyOf(gone)).toList());
            List<BsonValue> ids = Lists.transform(stale, document -> new RawBsonDocument(document.bytes()).get("_id"));
            BsonDocument delete = Fields.of("q", Fields.of("_id", Fields.of("$in", ids)), "limit", 0);
            run(Fields.of("delete", collection.name(), "deletes", Collections.singletonList(delete)));
            if (!wanted.isEmpty()) {
                insert(wanted);
            }
        });
    }

    private void insert(List<Folded> batch) {
        List<RawBsonDocument> documents = Lists.transform(batch, document -> new RawBsonDocument(document.bytes()));
        BsonDocument insert = Fields.of("insert", collection.name(), "documents", documents, "ordered", false);
        insert.putAll(InsertOptions.asTheyWere(collection));
        run(insert);
    }

    private void run(BsonDocument command) {
        BsonDocument reply = db.runCommand(command, BsonDocument.class);
        if (reply.containsKey("writeErrors")) {
            throw new IllegalStateException(reply.getArray("writeErrors").getFirst().toString());
        }
    }

    private static long hash(ByteBuffer document) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(document.array(), document.arrayOffset() + document.position(), document.remaining())
                .asLong();
    }

    private static ClusterTime time(String value) {
        return new ClusterTime(Long.parseLong(value));
    }
}
