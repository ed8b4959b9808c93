package cutline.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.mongodb.ConnectionString;
import com.mongodb.client.MongoDatabase;
import cutline.base.SystemClock;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.kit.OddBson;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.lab.sandbox.Node;
import cutline.mongo.Connector;
import cutline.mongo.OtherMembers;
import cutline.restore.files.WitnessEntries;
import cutline.restore.files.member.GroupKeyServer;
import cutline.wiredtiger.swap.FolderState;
import cutline.wiredtiger.swap.LockedFolder;
import cutline.wiredtiger.swap.MemberFolder;
import cutline.wiredtiger.swap.StoredIndex;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.bson.BsonDocument;
import org.bson.Document;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link ServerKeysIT}, for text, geo, wildcard and collated indexes. The witnesses alone must give the same multikey flags. */
class IndexKindsIT {
    private static final String DB = "kinds";
    private static final int DOCUMENTS = Integer.getInteger("documents", 150);
    private static final String CLUSTERED = "hidden: true";

    private static final List<String> SPECS = List.of(
            "key: {a: 1}, collation: {locale: 'fr', strength: 2, numericOrdering: true}",
            "key: {'a.b': -1, c: 1}, sparse: true, collation: {locale: 'de'}, " + CLUSTERED,
            "key: {c: 1, _id: -1}, unique: true, collation: {locale: 'en', strength: 5}",
            "key: {a: 'text', 'a.b': 'text'}, weights: {a: 7}, default_language: 'french'",
            "key: {'$**': 'text'}, " + CLUSTERED,
            "key: {term: 1, c: 'text', weight: -1}, language_override: 'tongue'",
            "key: {c: 'text'}, partialFilterExpression: {weight: {$gt: 1}}",
            "key: {p: '2d'}",
            "key: {p: '2d', c: -1}, bits: 20, min: -500, max: 500, " + CLUSTERED,
            "key: {g: '2dsphere'}",
            "key: {g: '2dsphere'}, '2dsphereIndexVersion': 2, " + CLUSTERED,
            "key: {g: '2dsphere'}, '2dsphereIndexVersion': 3, coarsestIndexedLevel: 2, finestIndexedLevel: 9",
            "key: {'a.b': -1, g: '2dsphere', c: 1}",
            "key: {'h.g': '2dsphere', c: 1}, collation: {locale: 'fr'}",
            "key: {g: '2dsphere', 'h.g': '2dsphere'}",
            "key: {'$**': 1}",
            "key: {'$**': -1}",
            "key: {'$**': 1}, " + CLUSTERED,
            "key: {'a.$**': 1}, partialFilterExpression: {c: {$exists: true}}",
            "key: {'a.b.$**': 1}",
            "key: {'_id.$**': 1}",
            "key: {'$**': 1}, wildcardProjection: {_id: 1, 'a.b.c': 1, 'a.0': 1, b: {a: true}}",
            "key: {'$**': 1}, wildcardProjection: {'a.b': 0, c: 0}",
            "key: {'$**': 1}, wildcardProjection: {_id: 1, 'b.a.c': 0}",
            "key: {'$**': 1}, wildcardProjection: {_id: 1}",
            "key: {c: 1, 'a.$**': 1}",
            "key: {c: -1, 'a.$**': -1, 'b.a': -1}",
            "key: {'$**': 1, c: 1}, wildcardProjection: {c: 0}",
            "key: {'$**': 1}, collation: {locale: 'fr', strength: 1}",
            "key: {c: 1, 'a.$**': -1}, collation: {locale: 'de'}",
            "key: {a: 1}, collation: {locale: 'en', strength: 1}, partialFilterExpression: {c: {$type: 'string'}}",
            "key: {a: 1}, collation: {locale: 'en', strength: 1}, partialFilterExpression: {c: {$gte: 'RUNS'}}",
            "key: {p: '2d', weight: 1}, bits: 32");

    private static final List<String> WORDS = List.of(
            "the",
            "Running",
            "runs",
            "cats",
            "Zo\u00e9",
            "chevaux",
            "\u043a\u043e\u0448\u043a\u0438",
            "a10",
            "x".repeat(300));

    private static final String TWO_POINTS = "{type: 'MultiPoint', coordinates: [[1, 2], [3, 4]]}";

    /** Each has a collection to itself, under each 2dsphere index of several fields. */
    private static final List<String> LONE_DOCUMENTS = List.of(
            "c: [], a: []",
            "c: [1], a: [{b: 1}], g: [1, 2], h: [{g: [1, 2]}]",
            "a: {b: []}, g: [1, 2], h: [{g: [1, 2]}, {g: [3, 4]}]",
            "a: [[{b: [1]}]], g: [], h: {g: [1, 2]}",
            "g: [1, 2], h: [{g: " + TWO_POINTS + "}, {g: " + TWO_POINTS + "}]",
            "g: [1, 2], h: [{g: {type: 'MultiPoint', coordinates: [[1, 2]]}}, {g: [3, 4]}]");

    private static final List<String> ODD_NAMES = List.of(
            "'': 1",
            "'': [1, {'': 2, x: [3]}], z: 1",
            "'': {'': {'': 1, y: 2}, x: []}, z: 1",
            "a: {'': 1, b: {'': [{'': {c: 1}}], c: {'': {}}}, z: 2}",
            "a: [{'': {b: [1]}}, {b: {'': 1}}], b: {'': {'': [1]}, z: 1}",
            "'$x': [1], a: {'$y': 1}, '$': {'$z': [2]}",
            "'$pt': [1.5], '$textScore': 2, '$sortKey': {a: 1}, a: {b: 1}");

    private record Stored(String name, BsonDocument spec, IndexEntries ours) {}

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void entriesAndMultikeyFlagsAreTheServers(String version, @TempDir Path folder) {
        long seed = Long.getLong("seed", 1);
        Random random = new Random(seed);
        List<byte[]> documents = new ArrayList<>(KeyCases.writable(KeyCases.ID, KeyCases.documents(seed, DOCUMENTS)));
        IntStream.range(0, DOCUMENTS).forEach(number -> documents.add(document(random, number)));
        IntStream.range(0, DOCUMENTS / 5).forEach(number -> documents.add(KeyCases.withEqualNumbers(random, number)));
        ODD_NAMES.forEach(
                fields -> documents.add(OddBson.bytes("{_id: 'o%d', odd: 1, %s}".formatted(documents.size(), fields))));
        ClusterSpec shape = ClusterSpec.replicaSet().members(1).version(version).leastRolesByDefault();
        // The files are compared when their server has stopped, so another lists the keys.
        try (LocalCluster cluster = LocalCluster.start(shape, folder.resolve("stores"));
                LocalCluster listing = LocalCluster.start(shape, folder.resolve("lists"));
                Connector connector = new Connector(new ConnectionString(listing.uri()))) {
            KeyServer server = GroupKeyServer.of(
                    connector.asGiven(), connector::asGiven, new OtherMembers(List::of), new SystemClock());
            UsualCases.assertAllAreTheServers(server, seed);
            MongoDatabase db = cluster.client().getDatabase(DB);
            List<Stored> stored = SPECS.parallelStream()
                    .flatMap(spec -> store(db, spec, documents, server).stream())
                    .toList();
            Node member = cluster.members().getFirst();
            member.admin(new Document("fsync", 1));
            member.stop();
            try (LockedFolder locked =
                    new MemberFolder(member.dataFolder()).tryLock().orElseThrow()) {
                FolderState files = locked.read();
                SoftAssertions.assertSoftly(softly -> stored.forEach(each -> compare(softly, files, each, server)));
            }
        }
    }

    private static List<Stored> store(MongoDatabase db, String given, List<byte[]> documents, KeyServer server) {
        String name = "c" + SPECS.indexOf(given);
        BsonDocument spec = create(db, name, given);
        List<byte[]> taken = insertWritable(db, name, spec, documents, server);
        assertThat(taken.size()).as("documents kept for %s", spec).isGreaterThan(documents.size() / 3);
        if (given.contains("$**") && !given.contains("text") && !given.contains("'b.a'")) {
            assertThat(taken)
                    .filteredOn(each -> RawDocument.of(each).find("equal") != null)
                    .hasSize(DOCUMENTS / 5);
            assertThat(taken)
                    .filteredOn(each -> RawDocument.of(each).find("odd") != null)
                    .hasSameSizeAs(ODD_NAMES);
        }
        IndexEntries ours = new IndexEntries(List.of(spec), server, (_, _) -> {});
        ours.askAhead(taken);
        List<byte[]> witnesses =
                taken.stream().filter(each -> ours.add(each, 0, 1)).toList();
        insertWritable(db, name + "w", create(db, name + "w", given), witnesses, server);
        List<Stored> stored = Lists.newArrayList(new Stored(name, spec, ours), new Stored(name + "w", spec, ours));
        if (given.contains("2dsphere") && spec.getDocument("key").size() > 1) {
            for (String fields : LONE_DOCUMENTS) {
                String lone = name + "_" + stored.size();
                byte[] document = OddBson.bytes("{_id: 1, " + fields + "}");
                IndexEntries alone = new IndexEntries(List.of(spec), server, (_, _) -> {});
                List<byte[]> inserted = insertWritable(db, lone, create(db, lone, given), List.of(document), server);
                inserted.forEach(each -> alone.add(each, 0, 1));
                assertThat(inserted.isEmpty() && fields.contains("MultiPoint"))
                        .as(fields)
                        .isFalse();
                stored.add(new Stored(lone, spec, alone));
            }
        }
        return stored;
    }

    /** Returns the spec as the server lists it. */
    private static BsonDocument create(MongoDatabase db, String name, String given) {
        String options = given.contains(CLUSTERED) ? ", clusteredIndex: {key: {_id: 1}, unique: true}" : "";
        db.runCommand(BsonDocument.parse("{create: '%s'%s}".formatted(name, options)));
        db.runCommand(
                BsonDocument.parse("{createIndexes: '%s', indexes: [{name: 'other', %s}]}".formatted(name, given)));
        return db.getCollection(name).listIndexes(BsonDocument.class).into(new ArrayList<>()).stream()
                .filter(spec -> Fields.text(spec, "name").equals("other"))
                .findAny()
                .orElseThrow();
    }

    /** Returns those that the server took. */
    private static List<byte[]> insertWritable(
            MongoDatabase db, String name, BsonDocument spec, List<byte[]> documents, KeyServer server) {
        List<RawBsonDocument> writable = new ArrayList<>();
        for (byte[] document : documents) {
            IndexEntries entries = new IndexEntries(List.of(spec), server, (_, _) -> {});
            entries.add(document, 0, 1);
            if (entries.givenUp(0).isEmpty()) {
                writable.add(new RawBsonDocument(document));
            }
        }
        for (List<RawBsonDocument> some : Lists.partition(writable, 1_000)) {
            db.runCommand(Fields.of("insert", name, "documents", some, "ordered", false), RawBsonDocument.class);
        }
        return db.getCollection(name, RawBsonDocument.class)
                .find()
                .map(document -> RawDocument.of(document).copy())
                .into(new ArrayList<>());
    }

    private static void compare(SoftAssertions softly, FolderState files, Stored stored, KeyServer server) {
        String namespace = DB + "." + stored.name();
        String what = namespace + " " + stored.spec().get("key");
        softly.assertThat(WitnessEntries.difference(files, namespace, server))
                .as(what)
                .isEmpty();
        softly.assertThat(files.whyNotIndex(
                        namespace, "other", IndexSpec.of(stored.spec()).formatVersion()))
                .as(what)
                .isEmpty();
        StoredIndex theirs = files.collection(namespace).orElseThrow().indexes().getLast();
        softly.assertThat(stored.ours().isMultikey(0)).as(what).isEqualTo(theirs.multikey());
        softly.assertThat(stored.ours().multikeyPaths(0)).as(what).isEqualTo(theirs.multikeyPaths());
    }

    private static byte[] document(Random random, int number) {
        String json = "{_id: 'n%d', a: %s, c: %s, g: %s, h: %s, p: %s, term: %s, weight: %s, %s}"
                .formatted(
                        number,
                        oneOf(
                                random,
                                text(random),
                                "[{b: %s, language: 'russian'}, {b: [%s, 2]}]".formatted(text(random), text(random))),
                        oneOf(
                                random,
                                text(random),
                                text(random),
                                text(random),
                                "[%s, %s]".formatted(text(random), text(random))),
                        oneOf(random, place(random), place(random), "null"),
                        oneOf(
                                random,
                                "{g: %s}".formatted(place(random)),
                                "[{g: %s}, {g: %s}]".formatted(place(random), pair(random)),
                                "1"),
                        oneOf(random, pair(random), "[%s, %s]".formatted(pair(random), pair(random)), "{x: 1, y: 2}"),
                        oneOf(random, "1", "2.5", "'t'"),
                        oneOf(random, "1", "2.0", "{$numberLong: '3'}", "null"),
                        oneOf(
                                random,
                                "language: 'none'",
                                "tongue: 'french'",
                                "'a.b': 'dotted names'",
                                "z: 1",
                                "z: {}"));
        return RawDocument.of(BsonDocument.parse(json)).copy();
    }

    private static String text(Random random) {
        return Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
                .limit(random.nextInt(8))
                .collect(Collectors.joining(" ", "'", "'"));
    }

    private static String place(Random random) {
        int x = random.nextInt(-170, 170);
        int y = random.nextInt(-80, 80);
        String corners = "[%d, %d], [%d, %d], [%d, %d]".formatted(x, y, x + 1, y, x, y + 1);
        return oneOf(
                random,
                pair(random),
                "{type: 'Point', coordinates: %s}".formatted(pair(random)),
                "{type: 'MultiPoint', coordinates: [%s]}".formatted(corners),
                "{type: 'Polygon', coordinates: [[%s, [%d, %d]]]}".formatted(corners, x, y));
    }

    private static String pair(Random random) {
        return "[%s, %d]".formatted(random.nextDouble(-179, 179), random.nextInt(-89, 89));
    }

    private static String oneOf(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
