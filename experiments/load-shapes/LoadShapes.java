import com.google.common.collect.Lists;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import cutline.base.Parallel;
import cutline.lab.load.Seeder;
import cutline.lab.load.Tollmere;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;

/** Loads the same documents into one replica set of three in several ways. Arguments: a folder, a count, the rounds, and perhaps `large` or `ranges`. */
public final class LoadShapes {
    private static final String TRACKING = "{key: {tracking: 1}, name: 'a'}";
    private static final String CUSTOMER = "{key: {customer: 1, bookedAt: 1}, name: 'b'}";
    private static final String HASHED = "{key: {_id: 'hashed'}, name: 'h'}";
    private static final String MAJORITY = "writeConcern: {w: 'majority'}";

    private final LocalCluster cluster;
    private final MongoClient client;
    private final MongoDatabase db;
    private final List<RawBsonDocument> documents;

    private LoadShapes(LocalCluster cluster, int count) {
        this.cluster = cluster;
        this.client = cluster.client();
        Seeder.seed(client, Tollmere.of(1, count));
        this.documents = client.getDatabase(Tollmere.DATABASE)
                .getCollection(Tollmere.SHIPMENTS, RawBsonDocument.class)
                .find()
                .hint(BsonDocument.parse("{_id: 1}"))
                .into(new ArrayList<>());
        client.getDatabase(Tollmere.DATABASE).drop();
        this.db = client.getDatabase("load");
    }

    public static void main(String[] args) {
        ClusterSpec spec = ClusterSpec.replicaSet().cacheMb(1024).oplogMb(500).fullSizeJournal();
        try (LocalCluster cluster = LocalCluster.start(spec, Path.of(args[0]))) {
            LoadShapes shapes = new LoadShapes(cluster, Integer.parseInt(args[1]));
            for (int round = 0; round < Integer.parseInt(args[2]); round++) {
                if (args.length > 3 && args[3].equals("ranges")) {
                    shapes.ranges();
                } else if (args.length > 3) {
                    shapes.contention();
                } else {
                    shapes.round();
                }
            }
        }
    }

    private void round() {
        fresh("insert 8 x 2 MB, majority", () -> insert(8, 2000, MAJORITY));
        time("  two indexes, one command", () -> index(TRACKING + "," + CUSTOMER));
        run("{dropIndexes: 'c', index: '*'}");
        time("  two indexes, a command each", () -> Parallel.forEach(2, List.of(TRACKING, CUSTOMER), this::index));
        time("  hashed index afterwards", () -> index(HASHED));
        time("  read back", () -> db.getCollection("c", RawBsonDocument.class).find().batchSize(4000).forEach(_ -> {}));
        time("  dbHash", () -> run("{dbHash: 1}"));
        fresh("insert 4 x 2 MB, majority", () -> insert(4, 2000, MAJORITY));
        fresh("insert 16 x 2 MB, majority", () -> insert(16, 2000, MAJORITY));
        fresh("insert 16 x 0.25 MB, majority", () -> insert(16, 250, MAJORITY));
        fresh("insert 4 x 8 MB, majority", () -> insert(4, 8000, MAJORITY));
        fresh("insert 4 x 2 MB, w:1, then a barrier", () -> insert(4, 2000, "writeConcern: {w: 1}"));
        fresh("insert 8 x 2 MB, a transaction each", this::insertInTransactions);
        fresh("two indexes first, then insert", () -> {
            index(TRACKING + "," + CUSTOMER);
            insert(8, 2000, MAJORITY);
        });
        fresh("hashed index first, then insert", () -> {
            index(HASHED);
            insert(8, 2000, MAJORITY);
        });
    }

    private void contention() {
        fresh("insert 8 x 2 MB, majority", () -> insert(8, 2000, MAJORITY));
        fresh("insert 2 x 8 MB, majority", () -> insert(2, 8000, MAJORITY));
        fresh("insert 4 x 8 MB, majority", () -> insert(4, 8000, MAJORITY));
        fresh("insert 8 x 6 MB, majority", () -> insert(8, 6000, MAJORITY));
        fresh("insert 1 x 8 MB, w:1, then a barrier", () -> insert(1, 8000, "writeConcern: {w: 1}"));
        fresh("insert 2 x 2 MB, w:1, then a barrier", () -> insert(2, 2000, "writeConcern: {w: 1}"));
    }

    /** Writers that all append to one page of the _id index wait for each other. Dealing from 16 ranges spreads them. */
    private void ranges() {
        List<RawBsonDocument> sorted = List.copyOf(documents);
        fresh("insert 6 x 1 MB, w:1, in order", () -> insert(6, 1000, "writeConcern: {w: 1}"));
        List<List<RawBsonDocument>> ranges = Lists.partition(sorted, Math.ceilDiv(sorted.size(), 16));
        documents.clear();
        for (int i = 0; i < ranges.getFirst().size(); i++) {
            for (List<RawBsonDocument> range : ranges) {
                if (i < range.size()) {
                    documents.add(range.get(i));
                }
            }
        }
        fresh("insert 6 x 1 MB, w:1, from 16 ranges", () -> insert(6, 1000, "writeConcern: {w: 1}"));
        documents.clear();
        documents.addAll(sorted);
    }

    private void insert(int threads, int batch, String concern) {
        Parallel.forEach(threads, Lists.partition(documents, batch), some -> db.runCommand(insertOf(some, concern)));
    }

    private void insertInTransactions() {
        Parallel.forEach(8, Lists.partition(documents, 2000), some -> {
            try (ClientSession session = client.startSession()) {
                session.withTransaction(() -> db.runCommand(session, insertOf(some, "comment: ''")));
            }
        });
    }

    private static BsonDocument insertOf(List<RawBsonDocument> some, String more) {
        return BsonDocument.parse("{insert: 'c', ordered: false, bypassDocumentValidation: true, " + more + "}")
                .append("documents", new BsonArray(some));
    }

    private void index(String specs) {
        run("{createIndexes: 'c', commitQuorum: 'majority', indexes: [" + specs + "], " + MAJORITY + "}");
    }

    private void fresh(String name, Runnable work) {
        db.drop();
        db.createCollection("c");
        time(name, work);
    }

    /** Wall time runs until a majority has it. CPU is all three members', up to the end of a checkpoint on each. */
    private void time(String name, Runnable work) {
        settle();
        double cpu = cpu();
        long start = System.nanoTime();
        work.run();
        run("{insert: 'barrier', documents: [{}], " + MAJORITY + "}");
        double wall = (System.nanoTime() - start) / 1e9;
        settle();
        System.out.printf("%-42s %6.2f s wall %6.1f s CPU%n", name, wall, cpu() - cpu);
    }

    private void settle() {
        run("{insert: 'barrier', documents: [{}], writeConcern: {w: 3}}");
        Parallel.forEach(3, cluster.members(), member -> member.admin(new Document("fsync", 1)));
    }

    private double cpu() {
        return ProcessHandle.current()
                .descendants()
                .filter(process -> process.info().command().orElse("").endsWith("mongod"))
                .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private void run(String command) {
        db.runCommand(BsonDocument.parse(command));
    }
}
