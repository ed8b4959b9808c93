package cutline.lab.judge;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.MongoCommandException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Says what "exactly T" means: a snapshot read through mongos at that cluster time. Take the snapshot within the
 * cluster's snapshot history, and before any later drop or rename, after which mongos refuses to look back.
 */
public final class Judge {
    private static final int SNAPSHOT_UNAVAILABLE = 246;
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_SECONDS_AHEAD = 60;

    private final MongoClient client;

    /** A client of a mongos, or of a plain replica set. */
    public Judge(MongoClient client) {
        this.client = client;
    }

    /** A cluster time that follows every write acknowledged so far, those sent straight to a shard included. */
    public BsonTimestamp time() {
        try (ClientSession session = client.startSession()) {
            client.getDatabase("config").getCollection("shards").find(session).first();
            client.getDatabase("admin")
                    .runCommand(session, BsonDocument.parse("{appendOplogNote: 1, data: {judge: 1}}"));
            return session.getClusterTime().getTimestamp("clusterTime");
        }
    }

    /** Waits for {@code time} to pass, if it is the end of this second or a little later. */
    public Snapshot at(BsonTimestamp time) {
        for (BsonTimestamp now = time(); now.compareTo(time) < 0; now = time()) {
            if (Integer.toUnsignedLong(time.getTime()) - now.getTime() > MOST_SECONDS_AHEAD) {
                throw new IllegalArgumentException("that time is in the future");
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
        return capture(time, _ -> true, Judge::digest);
    }

    /** MongoDB 7.0 has no snapshot reads of capped collections, so there they must be at rest. */
    public Snapshot now() {
        return now(_ -> true);
    }

    /** It reads no other namespace, so those may be changing. */
    public Snapshot now(Predicate<String> chosen) {
        return capture(time(), chosen, (reader, entry) -> {
            try {
                return digest(reader, entry);
            } catch (MongoCommandException e) {
                if (entry.capped() && e.getCode() == SNAPSHOT_UNAVAILABLE) {
                    return digest(reader.latest(), entry);
                }
                throw e;
            }
        });
    }

    /** The cluster's users and roles now. They stand apart because a restore brings them back only on request. */
    public Snapshot accounts() {
        BsonTimestamp time = time();
        Map<String, Contents> tables = new HashMap<>();
        for (String table : List.of("system.users", "system.roles")) {
            SnapshotCatalog.Entry entry =
                    new SnapshotCatalog.Entry("admin", table, false, false, false, new TreeMap<>());
            tables.put(entry.namespace(), digest(Reader.at(client, time), entry));
        }
        return new Snapshot(time, tables);
    }

    /** {@code expected}, with the documents that a server at rest has under its names. It takes no more than a login that reads. */
    public Snapshot documentsOf(Snapshot expected) {
        Reader reader = Reader.at(client, expected.time()).latest();
        Map<String, Contents> namespaces = new HashMap<>();
        expected.namespaces().forEach((namespace, contents) -> {
            int dot = namespace.indexOf('.');
            SnapshotCatalog.Entry entry = new SnapshotCatalog.Entry(
                    namespace.substring(0, dot),
                    namespace.substring(dot + 1),
                    contents.facts().containsKey("view"),
                    !contents.order().isEmpty(),
                    false,
                    new TreeMap<>(contents.facts()));
            namespaces.put(namespace, digest(reader, entry));
        });
        return new Snapshot(expected.time(), namespaces);
    }

    /** How the cluster now differs from {@code expected}. Empty means equal. */
    public List<String> compare(Snapshot expected) {
        return expected.differencesTo(now());
    }

    private Snapshot capture(
            BsonTimestamp time, Predicate<String> chosen, BiFunction<Reader, SnapshotCatalog.Entry, Contents> digest) {
        Reader reader = Reader.at(client, time);
        Map<String, Contents> namespaces = new ConcurrentHashMap<>();
        SnapshotCatalog.read(reader).parallelStream()
                .filter(entry -> chosen.test(entry.namespace()))
                .forEach(entry -> namespaces.put(entry.namespace(), digest.apply(reader, entry)));
        return new Snapshot(time, namespaces);
    }

    private static Contents digest(Reader reader, SnapshotCatalog.Entry entry) {
        Digester digester = new Digester();
        if (!entry.view()) {
            reader.scan(entry, digester::add);
        }
        return digester.finish(entry);
    }
}
