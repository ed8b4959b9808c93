package cutline.filter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.mongodb.ConnectionString;
import com.mongodb.MongoQueryException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import cutline.base.Lossless;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.bson.MetadataNames;
import cutline.bson.RandomDocuments;
import cutline.bson.RawDocument;
import cutline.kit.OddBson;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.mongo.Cluster;
import cutline.mongo.FilterJudge;
import cutline.mongo.Server;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded filters choose the documents that each real server's {@code find} does. */
class FilterIT {
    private static final int DOCUMENTS = 500;
    private static final int FILTERS = Integer.getInteger("filters", 3000);
    private static final BsonDocument ONLY_ID = BsonDocument.parse("{_id: 1}");

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void filtersChooseWhatTheServerFinds(String version, @TempDir Path folder) {
        Random random = new Random(Long.getLong("seed", 1));
        RandomDocuments source = new RandomDocuments(random);
        List<byte[]> documents = IntStream.range(0, DOCUMENTS)
                .mapToObj(id -> source.document(new BsonInt32(id)))
                .toList();
        RandomFilters filters = new RandomFilters(random);
        List<String> wrong = new ArrayList<>();
        int telling = 0;
        try (LocalCluster server =
                LocalCluster.start(ClusterSpec.replicaSet().members(1).version(version), folder)) {
            MongoCollection<RawBsonDocument> collection =
                    server.client().getDatabase("a").getCollection("b", RawBsonDocument.class);
            collection.insertMany(documents.stream().map(RawBsonDocument::new).toList());
            for (int i = 0; i < FILTERS; i++) {
                BsonDocument filter = filters.filter(2);
                Set<Integer> ours;
                try {
                    ours = chosen(Filter.of(filter, version), documents);
                } catch (UnknownFilter unknown) {
                    assertThat(unknown.what()).isIn("a regular expression", "a comparison with undefined");
                    continue;
                }
                Set<Integer> theirs = collection
                        .find(Lossless.forDriver(filter))
                        .projection(ONLY_ID)
                        .batchSize(DOCUMENTS + 1)
                        .map(found -> found.getInt32("_id").getValue())
                        .into(new HashSet<>());
                telling += theirs.isEmpty() || theirs.size() == DOCUMENTS ? 0 : 1;
                Sets.symmetricDifference(ours, theirs).stream()
                        .map(id -> "%s is %s for %s".formatted(filter, theirs.contains(id), text(documents.get(id))))
                        .min((one, other) -> one.length() - other.length())
                        .ifPresent(wrong::add);
            }
        }
        wrong.sort((one, other) -> one.length() - other.length());
        assertThat(wrong.stream().limit(10).collect(Collectors.joining("\n")))
                .as("%d wrong filters", wrong.size())
                .isEmpty();
        assertThat(telling).as("filters that choose some, but not all").isGreaterThan(FILTERS / 3);
    }

    /** The judge hands the server what the matcher does not know, and everything under a collation. */
    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void theJudgeChoosesWhatARouterFinds(String version, @TempDir Path folder) {
        Random random = new Random(Long.getLong("seed", 1));
        RandomDocuments source = new RandomDocuments(random);
        List<byte[]> documents = IntStream.range(0, DOCUMENTS)
                .mapToObj(id -> source.document(new BsonInt32(id)))
                .toList();
        RandomFilters filters = new RandomFilters(random);
        List<BsonDocument> beyondTheMatcher = Stream.of(
                        "{a: /a/i}", "{$expr: {$gt: ['$a', '$b']}}", "{b: {$mod: [2, 1]}}", "{a: {$bitsAnySet: 3}}")
                .map(BsonDocument::parse)
                .toList();
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterSpec.sharded(1).members(1).version(version), folder);
                Cluster connected = Cluster.connect(new ConnectionString(cluster.uri()))) {
            Server router =
                    connected.router(List.of(cluster.routers().getFirst().address()));
            MongoDatabase db = cluster.client().getDatabase("a");
            for (String locale : List.of("simple", "en")) {
                BsonDocument options =
                        BsonDocument.parse(locale.equals("simple") ? "{}" : "{collation: {locale: 'en', strength: 1}}");
                BsonDocument create = Fields.of("create", locale);
                create.putAll(options);
                db.runCommand(create);
                MongoCollection<RawBsonDocument> collection = db.getCollection(locale, RawBsonDocument.class);
                collection.insertMany(
                        documents.stream().map(RawBsonDocument::new).toList());
                for (int i = 0; i < FILTERS / 15; i++) {
                    BsonDocument filter = i % 2 == 0
                            ? filters.filter(2)
                            : Fields.of("$or", List.of(filters.filter(1), beyondTheMatcher.get(random.nextInt(4))));
                    Set<Integer> theirs;
                    try {
                        theirs = collection
                                .find(Lossless.forDriver(filter))
                                .projection(ONLY_ID)
                                .map(found -> found.getInt32("_id").getValue())
                                .into(new TreeSet<>());
                    } catch (MongoQueryException invalid) {
                        assertThatThrownBy(() -> FilterJudge.of(filter, options, router))
                                .isInstanceOf(InvalidFilter.class);
                        continue;
                    }
                    Set<Integer> ours = FilterJudge.of(filter, options, router).matching(documents).stream()
                            .boxed()
                            .collect(Collectors.toSet());
                    assertThat(Sets.symmetricDifference(ours, theirs))
                            .map(id -> theirs.contains(id) + " for " + text(documents.get(id)))
                            .as("%s under %s", filter, options)
                            .isEmpty();
                }
            }
            assertThatThrownBy(() -> FilterJudge.of(BsonDocument.parse("{a: {$gtt: 1}}"), new BsonDocument(), router))
                    .isInstanceOf(InvalidFilter.class)
                    .hasMessageContaining("$gtt");
            assertThatThrownBy(() -> FilterJudge.of(beyondTheMatcher.get(1), new BsonDocument(), null))
                    .isInstanceOf(Refused.class)
                    .hasMessageContaining("$expr");
            metadataNamesAreFieldsLikeAnyOther(db, router);
        }
    }

    private static void metadataNamesAreFieldsLikeAnyOther(MongoDatabase db, Server router) {
        List<byte[]> documents = new ArrayList<>();
        for (String name : Sets.union(new TreeSet<>(MetadataNames.ALL), Set.of("$price"))) {
            for (String fields : List.of("n: 'abc', '%s': 1.5", "n: 'ABC'", "'%s': 'x', 'a.b': [{c: 1}], n: 'x'")) {
                documents.add(OddBson.bytes("{_id: %d, %s}".formatted(documents.size(), fields.replace("%s", name))));
            }
        }
        String large = "{_id: %d, n: 'abc', '$pt': 1.5, pad: '%s'}";
        int room = (16 << 20) - OddBson.bytes(large.formatted(0, "")).length;
        documents.add(OddBson.bytes(large.formatted(documents.size(), "x".repeat(room))));
        BsonDocument options = BsonDocument.parse("{collation: {locale: 'en', strength: 1}}");
        db.runCommand(Fields.of("create", "metadata", "collation", options.get("collation")));
        MongoCollection<RawBsonDocument> collection = db.getCollection("metadata", RawBsonDocument.class);
        collection.insertMany(documents.stream().map(RawBsonDocument::new).toList());
        for (String json : List.of(
                "{n: /b/}",
                "{n: 'ABC'}",
                "{$expr: {$eq: [{$getField: {$literal: '$pt'}}, 'X']}}",
                "{$expr: {$eq: [{$size: {$objectToArray: '$$ROOT'}}, 3]}}",
                "{$jsonSchema: {required: ['$sortKey']}}")) {
            BsonDocument filter = BsonDocument.parse(json);
            List<Integer> theirs = collection
                    .find(filter)
                    .projection(ONLY_ID)
                    .map(found -> found.getInt32("_id").getValue())
                    .into(new ArrayList<>());
            assertThat(FilterJudge.of(filter, options, router).matching(documents).stream()
                            .boxed())
                    .as(json)
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(theirs);
        }
        FilterJudge judge = FilterJudge.of(BsonDocument.parse("{e: 1}"), options, router);
        assertThatThrownBy(() -> judge.matches(OddBson.bytes("{_id: 77, '$pt': 1, e: 1, '^': 2}")))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("the field $pt");
    }

    private static Set<Integer> chosen(Filter filter, List<byte[]> documents) {
        return IntStream.range(0, documents.size())
                .filter(id -> filter.matches(RawDocument.of(documents.get(id))))
                .boxed()
                .collect(Collectors.toSet());
    }

    private static String text(byte[] document) {
        return RawDocument.of(document).decode().toJson();
    }
}
