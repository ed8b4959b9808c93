package cutline.bson;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.MongoBulkWriteException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.InsertManyOptions;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key order, equality of ids and shard-key hashing, against the real server. */
class ServerAgreementIT {
    private static final int VALUES = 20_000;
    private static final List<BsonType> NEVER_AN_ID =
            List.of(BsonType.ARRAY, BsonType.REGULAR_EXPRESSION, BsonType.UNDEFINED);

    private final RandomValues values = new RandomValues(new Random(1));

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void keysAndHashesAreTheServers(String version, @TempDir Path folder) {
        try (LocalCluster server =
                LocalCluster.start(ClusterSpec.replicaSet().members(1).version(version), folder)) {
            checkIds(server.client().getDatabase("a").getCollection("ids", BsonDocument.class));
            checkHashes(server.client().getDatabase("a").getCollection("hashes", BsonDocument.class));
        }
    }

    /** The server keeps the first of equal ids, and its index gives their order. */
    private void checkIds(MongoCollection<BsonDocument> collection) {
        List<BsonDocument> documents = IntStream.range(0, VALUES)
                .mapToObj(n -> new BsonDocument("_id", id()).append("n", new BsonInt32(n)))
                .toList();
        TreeMap<byte[], BsonDocument> expected = new TreeMap<>(Arrays::compareUnsigned);
        documents.forEach(document -> expected.putIfAbsent(SortKey.of(document.get("_id")), document));
        try {
            collection.insertMany(documents, new InsertManyOptions().ordered(false));
        } catch (MongoBulkWriteException duplicates) {
            assertThat(duplicates.getWriteErrors()).allMatch(error -> error.getCode() == 11000);
        }
        List<BsonDocument> stored = collection.find().hintString("_id_").into(new ArrayList<>());
        List<BsonDocument> sorted = List.copyOf(expected.values());
        for (int i = 0; i < sorted.size(); i++) {
            assertThat(sorted.get(i).get("n"))
                    .as("%s, not %s", stored.get(i), sorted.get(i))
                    .isEqualTo(stored.get(i).get("n"));
        }
        assertThat(stored.size()).isEqualTo(sorted.size()).isBetween(VALUES / 4, VALUES * 9 / 10);
        assertThat(expected.keySet().stream().filter(key -> isPrefix(key, expected.higherKey(key))))
                .isEmpty();
    }

    private void checkHashes(MongoCollection<BsonDocument> collection) {
        collection.insertMany(IntStream.range(0, VALUES)
                .mapToObj(n -> new BsonDocument("a", new BsonDocument("b", id())).append("n", new BsonInt32(n)))
                .toList());
        collection.insertMany(List.of(BsonDocument.parse("{a: 1, n: -1}"), BsonDocument.parse("{n: -2}")));
        BsonDocument pattern = BsonDocument.parse("{n: 1, 'a.b': 'hashed', absent: 1}");
        collection.createIndex(pattern);
        ShardKey key = ShardKey.of(pattern);
        BsonDocument byNumber = BsonDocument.parse("{n: 1}");
        List<BsonDocument> documents = collection.find().sort(byNumber).into(new ArrayList<>());
        List<BsonDocument> indexed =
                collection.find().hint(pattern).returnKey(true).into(new ArrayList<>());
        assertThat(indexed.size()).isEqualTo(VALUES + 2);
        for (int i = 0; i < indexed.size(); i++) {
            assertThat(key.ofDocument(RawDocument.of(documents.get(i)).copy()))
                    .as("%s", documents.get(i))
                    .isEqualTo(ShardKey.ofBound(indexed.get(i)));
        }
    }

    private BsonValue id() {
        BsonValue value = values.value();
        return NEVER_AN_ID.contains(value.getBsonType()) ? new BsonDocument("in", value) : value;
    }

    private static boolean isPrefix(byte[] key, byte[] next) {
        return next != null && Arrays.mismatch(key, next) == key.length;
    }
}
