package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.mongodb.client.MongoDatabase;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.bson.SortKey;
import cutline.kit.OddBson;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.restore.files.WitnessEntries;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.StoredIndex;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded documents go into a real server. Its files must then hold our entries, byte for byte, and our multikey paths. */
class ServerKeysIT {
    private static final String DB = "keys";
    private static final int DOCUMENTS = Integer.getInteger("documents", 6_000);
    private static final int DUPLICATE_KEY = 11000;
    private static final BsonDocument PLAIN = new BsonDocument();
    private static final BsonDocument CLUSTERED = BsonDocument.parse("{clusteredIndex: {key: {_id: 1}, unique: true}}");

    /** Each has a collection to itself, as any other document would hide what it does to the multikey paths. */
    private static final List<List<String>> LONE_DOCUMENTS = List.of(
            List.of("key: {a: 1}", "a: []"),
            List.of("key: {a: 1}", "a: [1]"),
            List.of("key: {a: 1}", "a: {b: [1, 2]}"),
            List.of("key: {'a.b': 1}", "a: [[{b: [1]}]]"),
            List.of("key: {'a.b': 1}, sparse: true", "a: []"),
            List.of("key: {'a.b': 1}, sparse: true", "a: [1, 2]"),
            List.of("key: {'a.b.c': 1, 'a.c': 1}", "a: [{b: [], c: 1}]"),
            List.of("key: {'a.0': 1}", "a: [1, 2]"),
            List.of("key: {'a.2': 1}", "a: [1, 2]"),
            List.of("key: {'a.0': 1, a: 1}", "a: [1, 2]"),
            List.of("key: {'a.0': 1}", "a: [[1, 2], 3]"),
            List.of("key: {'a.0': 1}", "a: [[]]"),
            List.of("key: {'a.0': 1, a: 1}", "a: [[1, 2], 3]"),
            List.of("key: {'a.0.1': 1}", "a: [[1, [2, 3]]]"),
            List.of("key: {'a.0.b': 1}", "a: [{b: [1, 2]}, 3]"),
            List.of("key: {'a.0.b': 1}", "a: [{b: []}]"),
            List.of("key: {'a.0.b': 1}", "a: [[]]"),
            List.of("key: {'a.0.b': 1, 'a.0': 1}", "a: [[{b: 1}, {b: [2, 3]}]]"),
            List.of("key: {'a.0.b.c': 1}, sparse: true", "a: [{b: [{c: 1}, 2]}]"),
            List.of("key: {'a.0.b.c': 1}", "a: [{b: []}]"),
            List.of("key: {a: 1}", "a: [1.0, " + numbersTo(22) + "]"),
            List.of("key: {a: 1}, partialFilterExpression: {b: 1}", "a: [1, 2]"));

    private record Case(BsonDocument options, BsonDocument spec, List<byte[]> documents) {}

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void entriesAndMultikeyPathsAreTheServers(String version, @TempDir Path folder) {
        List<Case> cases = cases(Long.getLong("seed", 1));
        try (LocalCluster cluster =
                LocalCluster.start(ClusterSpec.replicaSet().members(1).version(version), folder)) {
            List<Case> stored = IntStream.range(0, cases.size())
                    .parallel()
                    .mapToObj(number -> store(cluster.client().getDatabase(DB), "c" + number, cases.get(number)))
                    .toList();
            Node member = cluster.members().getFirst();
            member.admin(new Document("fsync", 1));
            member.stop();
            try (LockedFolder locked =
                    new MemberFolder(member.dataFolder()).tryLock().orElseThrow()) {
                FolderState files = locked.read();
                SoftAssertions.assertSoftly(softly -> IntStream.range(0, stored.size())
                        .forEach(number -> compare(softly, files, DB + ".c" + number, stored.get(number))));
            }
        }
    }

    private static List<Case> cases(long seed) {
        Set<ByteBuffer> ids = new HashSet<>();
        List<byte[]> documents = KeyCases.writable(KeyCases.ID, KeyCases.documents(seed, DOCUMENTS)).stream()
                .filter(document -> ids.add(ByteBuffer.wrap(SortKey.ofId(document))))
                .toList();
        List<Case> cases = new ArrayList<>();
        for (BsonDocument spec : KeyCases.SPECS) {
            List<byte[]> writable = KeyCases.writable(spec, documents);
            assertThat(writable.size()).as("documents kept for %s", spec).isGreaterThan(DOCUMENTS / 2);
            IndexEntries entries = new IndexEntries(List.of(spec), (_, _) -> {});
            cases.add(new Case(PLAIN, spec, writable));
            cases.add(new Case(
                    PLAIN,
                    spec,
                    writable.stream().filter(each -> entries.add(each, 0, 1)).toList()));
            if (spec.containsKey("unique") || spec.containsKey("hidden")) {
                cases.add(new Case(CLUSTERED, spec, writable));
            }
        }
        Random random = new Random(seed);
        List<byte[]> equalNumbers = IntStream.range(0, DOCUMENTS / 10)
                .mapToObj(number -> KeyCases.withEqualNumbers(random, number))
                .toList();
        for (String key : List.of("{'a.b': 1}", "{c: 1, 'b.a': -1}")) {
            cases.add(new Case(PLAIN, BsonDocument.parse("{v: 2, name: 'other', key: " + key + "}"), equalNumbers));
        }
        for (List<String> lone : LONE_DOCUMENTS) {
            BsonDocument spec = BsonDocument.parse("{v: 2, name: 'other', " + lone.getFirst() + "}");
            cases.add(new Case(PLAIN, spec, List.of(OddBson.bytes("{_id: 1, " + lone.getLast() + "}"))));
        }
        return cases;
    }

    /** The server must take every document that we would index, unless its key is taken. Returns those that it took. */
    private static Case store(MongoDatabase db, String name, Case wanted) {
        BsonDocument create = Fields.of("create", name);
        create.putAll(wanted.options());
        db.runCommand(create);
        db.runCommand(Fields.of("createIndexes", name, "indexes", List.of(wanted.spec())));
        for (List<byte[]> some : Lists.partition(wanted.documents(), 1_000)) {
            BsonDocument insert = Fields.of(
                    "insert", name, "documents", Lists.transform(some, RawBsonDocument::new), "ordered", false);
            BsonDocument reply =
                    RawDocument.of(db.runCommand(insert, RawBsonDocument.class)).decode();
            assertThat(reply.getArray("writeErrors", new BsonArray()))
                    .as("%s", wanted.spec())
                    .allMatch(error -> error.asDocument().getNumber("code").intValue() == DUPLICATE_KEY);
        }
        List<byte[]> taken = db.getCollection(name, RawBsonDocument.class)
                .find()
                .map(document -> RawDocument.of(document).copy())
                .into(new ArrayList<>());
        assertThat(taken.size()).isGreaterThan(wanted.documents().size() / 4);
        return new Case(wanted.options(), wanted.spec(), taken);
    }

    private static void compare(SoftAssertions softly, FolderState files, String namespace, Case stored) {
        String what = stored.options() + " " + stored.spec() + " of "
                + stored.documents().size();
        softly.assertThat(WitnessEntries.difference(files, namespace)).as(what).isEmpty();

        IndexEntries ours = new IndexEntries(List.of(stored.spec()), (_, _) -> {});
        stored.documents().forEach(document -> ours.add(document, 0, 1));
        StoredIndex theirs = files.collection(namespace).orElseThrow().indexes().getLast();
        softly.assertThat(ours.isMultikey(0)).as(what).isEqualTo(theirs.multikey());
        softly.assertThat(ours.multikeyPaths(0)).as(what).isEqualTo(theirs.multikeyPaths());
    }

    private static String numbersTo(int last) {
        return IntStream.rangeClosed(1, last).mapToObj(Integer::toString).collect(Collectors.joining(", "));
    }
}
