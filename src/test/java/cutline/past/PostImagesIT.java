package cutline.past;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.fold.CatalogEntry;
import cutline.fold.Folded;
import cutline.lab.sandbox.ClusterSpec;
import cutline.lab.sandbox.LocalCluster;
import cutline.run.KeyRange;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose oplog entry is not what the server stored. The fold gives the primary's bytes all the same. */
class PostImagesIT {
    /** A document and an update. PAD makes the server log a diff, and the document under L is stored as an array. */
    private static final String CASES = """
            {_id: 1, a: 1}              | {a: 2, _id: 1}
            {_id: 1, a: 1}              | {a: 2, _id: 1.0}
            {_id: 1, a: 1}              | {a: 2}
            {_id: 1, a: 1}              | [{$replaceWith: {$mergeObjects: [{fee: 0}, '$$ROOT']}}]
            {_id: 1, PAD}               | [{$replaceWith: {$mergeObjects: [{fee: 0}, '$$ROOT']}}]
            {_id: 1, PAD, a: 1}         | [{$replaceWith: {pad: '$pad', _id: '$_id', a: 2}}]
            {_id: 1, PAD, a: 1}         | [{$replaceWith: {pad: '$pad', total: '$a'}}]
            {_id: 1.0, PAD, a: 1}       | [{$project: {_id: 0, pad: 1}}]
            {_id: {b: 2, a: 1}, PAD}    | [{$unset: '_id'}, {$set: {a: 1}}]
            {a: 1, _id: 1, PAD}         | {$inc: {a: 1}}
            {a: 1, _id: 1, PAD}         | {$set: {a: 1}}
            {a: 1, _id: 1, PAD}         | {$v: 2, diff: {u: {a: 2}}}
            {_id: 1, a: 1}              | {$v: 2, diff: {d: {_id: false}, u: {a: 2}}}
            {_id: 1, a: 1}              | {$v: 2, diff: {u: {a: 2}, slock: {u: {by: 1}}}}
            {_id: 1, a: 1, b: {}, c: []} | {$v: 2, diff: {sa: {u: {k: 1}}, sb: {a: true, u0: 1}, sc: {i: {k: 1}}}}
            {_id: 1, c: [1]}            | {$v: 2, diff: {sc: {a: true, s0: {i: {b: 1}}, s3: {a: true, u0: 1}}}}
            {_id: 1, c: [1], a: 1}      | {$v: 2, diff: {d: {x: false}, u: {y: 1}, i: {a: 2}, sc: {a: true, l: 3}}}
            {_id: 1, a: 1, PAD, a: 2}   | {$set: {a: 'x'}}
            {_id: 1, a: 1, PAD, a: 2}   | {$inc: {a: 5}}
            {_id: 1, a: 1, PAD, a: 2}   | [{$set: {z: 5}}]
            {_id: 1, a: {k: 1}, a: {}}  | {$set: {'a.j': 1}}
            {_id: 1, PAD}               | {_id: 1, a: 1, a: 2}
            {_id: 1, L: {x: 1, y: 2}}   | {$push: {L: 3}}
            {_id: 1, L: {x: 1, y: 2}}   | {$set: {'L.0': 'longer'}}
            {_id: 1, L: {x: 1, y: 2}}   | {$set: {'L.0': 3, z: 1}}
            {_id: 1, L: {x: 1, y: 2}}   | {$set: {z: 1}}
            {_id: 1, L: {'00': {k: 1}}} | {$set: {'L.0.j': 3}}
            {_id: 1, PAD, L: {x: 1}}    | [{$set: {z: {$size: '$L'}}}]
            {_id: 1, PAD, L: {x: 1}}    | [{$set: {z: 1, L: {$map: {input: '$L', in: '$$this'}}}}]
            """;

    @ParameterizedTest
    @ValueSource(strings = {"7.0.34", "8.0.23", "8.3.7"})
    void theFoldGivesWhatTheServerStored(String version, @TempDir Path folder) {
        try (LocalCluster server =
                LocalCluster.start(ClusterSpec.replicaSet().members(1).version(version), folder)) {
            MongoClient client = server.client();
            Recording recording = new Recording(client);
            List<String> cases = CASES.lines().toList();
            for (int i = 0; i < cases.size(); i++) {
                write(client, i, cases.get(i).replace("PAD", "pad: '" + "p".repeat(200) + "'"));
            }
            recording.catchUp();
            GroupAt group = recording.at(recording.times().getLast());
            SoftAssertions softly = new SoftAssertions();
            for (int i = 0; i < cases.size(); i++) {
                String name = "c" + i;
                RawBsonDocument held = client.getDatabase("a")
                        .getCollection(name, RawBsonDocument.class)
                        .find()
                        .first();
                CatalogEntry entry = group.catalog().stream()
                        .filter(each -> each.name().equals(name))
                        .findAny()
                        .orElseThrow();
                softly.assertThat(group.documents(KeyRange.of(entry.uuid()))
                                .map(Folded::bytes)
                                .toList())
                        .as(cases.get(i))
                        .containsExactly(RawDocument.of(held).copy());
            }
            softly.assertAll();
        }
    }

    private static void write(MongoClient client, long number, String line) {
        String collection = "c" + number;
        String[] halves = line.split(" +\\| ", 2);
        client.getDatabase("a").createCollection(collection);
        String bytes =
                new String(RawDocument.of(RawBsonDocument.parse(halves[0])).copy(), StandardCharsets.ISO_8859_1);
        RawBsonDocument document =
                new RawBsonDocument(bytes.replace("\3L\0", "\4L\0").getBytes(StandardCharsets.ISO_8859_1));
        applyOps(client, Fields.of("op", "i", "ns", "a." + collection, "o", document));
        if (halves[1].contains("diff")) {
            BsonDocument diff = BsonDocument.parse(halves[1]);
            applyOps(client, Fields.of("op", "u", "ns", "a." + collection, "o2", Fields.of("_id", 1), "o", diff));
            return;
        }
        Object change = halves[1].startsWith("[") ? BsonArray.parse(halves[1]) : RawBsonDocument.parse(halves[1]);
        BsonDocument update = Fields.of("q", new BsonDocument(), "u", change);
        // A retryable write, as drivers send. Without a number, the entry could also be that of applyOps.
        BsonDocument command = Fields.of("update", collection, "updates", List.of(update), "txnNumber", number);
        assertThat(client.getDatabase("a").runCommand(command)).as(line).doesNotContainKey("writeErrors");
    }

    private static void applyOps(MongoClient client, BsonDocument operation) {
        client.getDatabase("admin").runCommand(Fields.of("applyOps", List.of(operation)));
    }
}
