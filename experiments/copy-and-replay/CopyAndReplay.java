import com.mongodb.MongoTimeoutException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import cutline.base.Parallel;
import java.nio.channels.FileChannel;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.bson.RawBsonDocument;

// Restores one member from a copy of its files and the oplog since, and times each step. See README.md.

static final String PRIVATE = "disableLogicalSessionCacheRefresh=true ttlMonitorEnabled=false"
        + " skipShardingConfigurationChecks=true";
static final String SPLICE = " allowDocumentsGreaterThanMaxUserSize=true batchUserMultiDeletes=false maxBSONDepth=220";
static final String REPLAY = " recoverFromOplogAsStandalone=true takeUnstableCheckpointOnShutdown=true"
        + " startupRecoveryForRestore=true";
static final Pattern CHECKPOINT =
        Pattern.compile("\"recoveryTimestamp\":\\{\"\\$timestamp\":\\{\"t\":(\\d+),\"i\":(\\d+)");
static final int BATCH = 2000;

long stepBegan;

void main(String[] args) throws Exception {
    try (MongoClient member = MongoClients.create("mongodb://" + args[1] + "/?directConnection=true")) {
        Path folder = Path.of(args[2]);
        if (args[0].equals("image")) {
            takeImage(member, folder.resolve("image"));
        } else {
            restore(member, folder, args[3], args[4]);
        }
    }
}

void takeImage(MongoClient member, Path image) throws IOException {
    String data = admin(member, "{getCmdLineOpts: 1}").getEmbedded(List.of("parsed", "storage", "dbPath"), "");
    admin(member, "{fsync: 1, lock: true}");
    try {
        copy(Path.of(data), image);
    } finally {
        admin(member, "{fsyncUnlock: 1}");
    }
}

void restore(MongoClient member, Path folder, String mongod, String port) throws Exception {
    Path data = folder.resolve("restored");
    stepBegan = System.nanoTime();
    copy(folder.resolve("image"), data);
    step("copy");
    try (MongoClient copy = MongoClients.create("mongodb://127.0.0.1:" + port + "/?serverSelectionTimeoutMS=50")) {
        Process server = start(mongod, data, port, PRIVATE + SPLICE, copy);
        try {
            IO.println(splice(member, copy, checkpointTime(data)) + " entries");
        } finally {
            stop(server);
        }
        step("splice");
        server = start(mongod, data, port, PRIVATE + REPLAY, copy);
        try {
            step("replay");
            for (String db : member.listDatabaseNames()) {
                if (!Set.of("admin", "config", "local").contains(db)) {
                    IO.println(db + (hash(member, db).equals(hash(copy, db)) ? " is equal" : " DIFFERS"));
                }
            }
            stepBegan = System.nanoTime();
        } finally {
            stop(server);
        }
        step("checkpoint and stop");
    }
}

/** The copy's own entries after its checkpoint may have holes, so they are replaced too. */
long splice(MongoClient member, MongoClient copy, BsonTimestamp checkpoint) {
    oplog(copy).deleteMany(Filters.gt("ts", checkpoint));
    List<RawBsonDocument> entries = oplog(member).find(Filters.gt("ts", checkpoint)).into(new ArrayList<>());
    Parallel.forEach(4, entries.stream().gather(Gatherers.windowFixed(BATCH)).toList(), oplog(copy)::insertMany);
    copy.getDatabase("local")
            .getCollection("replset.oplogTruncateAfterPoint")
            .updateMany(new Document(), new Document("$set", new Document("oplogTruncateAfterPoint", new BsonTimestamp())));
    return entries.size();
}

BsonTimestamp checkpointTime(Path data) throws IOException {
    Matcher found = CHECKPOINT.matcher(Files.readString(data.resolveSibling("mongod.log")));
    if (!found.find()) {
        throw new IOException("the server did not log its recoveryTimestamp");
    }
    return new BsonTimestamp(Integer.parseInt(found.group(1)), Integer.parseInt(found.group(2)));
}

/** The port opens only once any replay is over. */
Process start(String mongod, Path data, String port, String parameters, MongoClient client) throws IOException {
    List<String> command = new ArrayList<>(List.of(mongod, "--dbpath=" + data, "--port=" + port, "--nounixsocket"));
    command.add("--wiredTigerCacheSizeGB=4");
    command.add("--wiredTigerEngineConfigString=eviction=(threads_min=8,threads_max=8),"
            + "eviction_dirty_target=30,eviction_dirty_trigger=70");
    Stream.of(parameters.split(" ")).forEach(parameter -> command.add("--setParameter=" + parameter));
    Process server = new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(data.resolveSibling("mongod.log").toFile())
            .start();
    while (server.isAlive()) {
        try {
            admin(client, "{ping: 1}");
            return server;
        } catch (MongoTimeoutException | com.mongodb.MongoSocketException notYet) {
            // Ask again.
        }
    }
    throw new IOException("the server exited; see mongod.log");
}

void stop(Process server) throws InterruptedException {
    server.destroy();
    server.waitFor();
}

void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
        for (Path path : paths.filter(each -> !each.endsWith("mongod.lock")).toList()) {
            Path target = Files.copy(path, to.resolve(from.relativize(path)));
            try (FileChannel written = FileChannel.open(target)) {
                written.force(true);
            }
        }
    }
}

void step(String name) {
    IO.println("%s: %.1f s".formatted(name, (System.nanoTime() - stepBegan) / 1e9));
    stepBegan = System.nanoTime();
}

Object hash(MongoClient server, String db) {
    return server.getDatabase(db).runCommand(new Document("dbHash", 1)).get("md5");
}

MongoCollection<RawBsonDocument> oplog(MongoClient server) {
    return server.getDatabase("local").getCollection("oplog.rs", RawBsonDocument.class);
}

Document admin(MongoClient server, String command) {
    return server.getDatabase("admin").runCommand(BsonDocument.parse(command));
}
