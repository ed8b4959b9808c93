package cutline.wiredtiger.swap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import cutline.base.Lossless;
import cutline.base.Parallel;
import cutline.wiredtiger.*;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.bson.*;

/** Gives a stopped standalone server N copies of one collection, by writing its catalog and metadata. Arguments: MONGOD FOLDER PORT N. */
public class WriteCatalog {
    static String[] args;
    static Path data;
    static long began;

    public static void main(String[] given) throws Exception {
        args = given;
        data = Files.createDirectories(Path.of(args[1]));
        List<Integer> numbers = IntStream.range(0, Integer.parseInt(args[3])).boxed().toList();
        serve(client -> fill(client.getDatabase("t").getCollection("model")));

        lap(null);
        write(numbers);
        lap("writing the files, the catalog and the metadata");
        serve(client -> {
            lap("the server's start");
            Parallel.forEach(16, numbers, n -> require(client.getDatabase("t").getCollection("c" + n).countDocuments() == 10));
            lap("first reads");
            numbers.stream().limit(50).forEach(n -> require(client.getDatabase("t").runCommand(new Document("validate", "c" + n).append("full", true)).getBoolean("valid")));
            lap(null);
            Parallel.forEach(16, numbers.subList(0, numbers.size() / 2), n -> fill(client.getDatabase("u").getCollection("c" + n)));
            lap("half as many, created by the server");
        });
    }

    static void write(List<Integer> numbers) throws IOException {
        FolderState state = FolderState.read(data);
        NavigableMap<byte[], byte[]> catalog = entries(state, ServerFiles.CATALOG), sizes = entries(state, ServerFiles.SIZES);
        NavigableMap<String, String> rows = new TreeMap<>(state.metadata());
        byte[] model = catalog.values().stream().filter(entry -> new BsonString("t.model").equals(new RawBsonDocument(entry).get("ns"))).findAny().orElseThrow();
        Map<String, String> copies = new HashMap<>();
        for (int n : numbers) {
            BsonDocument entry = Lossless.decode(model, 0, model.length);
            String records = entry.getString("ident").getValue();
            sizes.put(Lossless.bytes("table:" + records + "-" + n), sizes.get(Lossless.bytes("table:" + records)));
            java.util.function.UnaryOperator<BsonValue> copy = value -> {
                String from = value.asString().getValue(), to = from + "-" + n;
                copies.put(to + ".wt", from + ".wt");
                rows.put("file:" + to + ".wt", state.config(from + ".wt").with("id", "" + (1000 + copies.size())).toString());
                rows.put("table:" + to, rows.get("table:" + from));
                rows.put("colgroup:" + to, rows.get("colgroup:" + from).replace(from, to));
                return new BsonString(to);
            };
            entry.put("ident", copy.apply(entry.get("ident")));
            entry.getDocument("idxIdent").replaceAll((_, ident) -> copy.apply(ident));
            entry.append("ns", new BsonString("t.c" + n)).getDocument("md").append("ns", new BsonString("t.c" + n)).getDocument("options").put("uuid", new BsonBinary(UUID.randomUUID()));
            // WiredTiger's packing of the record ids from 64 to 8,255.
            catalog.put(new byte[] {(byte) (0xc0 | n >> 8), (byte) n}, Lossless.encode(entry));
        }
        Parallel.forEach(32, copies.entrySet(), each -> {
            try (FileChannel file = FileChannel.open(Files.copy(data.resolve(each.getValue()), data.resolve(each.getKey())), StandardOpenOption.WRITE)) {
                file.force(true);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        for (Map.Entry<String, NavigableMap<byte[], byte[]>> table : Map.of(ServerFiles.CATALOG, catalog, ServerFiles.SIZES, sizes).entrySet()) {
            Files.delete(data.resolve(table.getKey()));
            TableConfig config = state.config(table.getKey());
            try (TableDisk disk = new TableDisk(1, 1 << 18);
                    TableFile file = TableFile.create(data.resolve(table.getKey()), TableFormat.records(Compressor.named(config.compressor())), disk)) {
                PartWriter writer = new PartWriter();
                writer.begin(file);
                table.getValue().forEach((key, value) -> writer.add(key, 0, key.length, value, 0, value.length));
                writer.end();
                rows.put("file:" + table.getKey(), config.with("checkpoint", file.finish().checkpoint()).toString());
            }
        }
        Files.write(data.resolve(ServerFiles.BACKUP), rows.entrySet().stream().map(row -> row.getKey() + "\n" + row.getValue()).toList(), ISO_8859_1);
    }

    static NavigableMap<byte[], byte[]> entries(FolderState state, String file) {
        NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        state.scan(file, (k, kAt, kLength, v, vAt, vLength) -> entries.put(Arrays.copyOfRange(k, kAt, kAt + kLength), Arrays.copyOfRange(v, vAt, vAt + vLength)));
        return entries;
    }

    static void fill(MongoCollection<Document> collection) {
        List.of("a", "b", "c").forEach(field -> collection.createIndex(new Document(field, 1)));
        collection.insertMany(IntStream.range(0, 10).mapToObj(i -> new Document("a", i)).toList());
    }

    static void serve(Consumer<MongoClient> work) throws Exception {
        Process server = new ProcessBuilder(args[0], "--dbpath", args[1], "--port", args[2], "--bind_ip", "127.0.0.1", "--nounixsocket", "--logpath", args[1] + ".log").start();
        try (MongoClient client = MongoClients.create("mongodb://127.0.0.1:" + args[2] + "/?serverSelectionTimeoutMS=90000")) {
            client.getDatabase("admin").runCommand(new Document("ping", 1));
            work.accept(client);
        } finally {
            server.destroy();
            server.waitFor();
        }
    }

    static void lap(String what) {
        if (what != null) {
            System.out.printf("%s: %.1f s%n", what, (System.nanoTime() - began) / 1e9);
        }
        began = System.nanoTime();
    }

    static void require(boolean holds) {
        if (!holds) {
            throw new AssertionError();
        }
    }
}
