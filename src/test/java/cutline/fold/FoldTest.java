package cutline.fold;

import static cutline.run.Runs.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.bson.RawDocument;
import cutline.run.Cursor;
import cutline.run.Key;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoldTest {
    private static final int IDS = 12;
    private static final int END = 80;

    /** A database changes while each id is copied once or twice, at its own time between from and the base's time. */
    @Property(tries = 500, seed = "1")
    void aFuzzyBaseAndItsLogGiveTheDatabaseAtEveryLaterTime(@ForAll long seed) {
        Random random = new Random(seed);
        List<Version> versions = new ArrayList<>();
        List<Map<Key, BsonDocument>> databaseAt = new ArrayList<>(List.of(Map.of()));
        for (int time = 1; time <= END; time++) {
            Map<Key, BsonDocument> database = new TreeMap<>(databaseAt.getLast());
            for (int ordinal = 0; ordinal < 1 + time % 3; ordinal++) {
                versions.add(write(database, random, time, ordinal));
            }
            databaseAt.add(database);
        }
        int from = random.nextInt(END / 2);
        int baseTime = from + random.nextInt(END / 2);
        for (int copy = 0; copy < IDS + random.nextInt(IDS); copy++) {
            int time = random.nextInt(from, baseTime + 1);
            BsonDocument document = databaseAt.get(time).get(key(0, copy % IDS));
            if (document != null) {
                versions.add(new Version(key(0, copy % IDS), new ClusterTime(time), 0, Kind.IMAGE, bytes(document)));
            }
        }
        for (int time = baseTime; time <= END; time++) {
            assertThat(documents(from, time, versions).stream()
                            .map(each -> each.key() + new RawBsonDocument(each.bytes()).toJson()))
                    .containsExactlyElementsOf(databaseAt.get(time).entrySet().stream()
                            .map(each -> each.getKey() + each.getValue().toJson())
                            .toList());
        }
    }

    /** The field L is stored as an array. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    {_id: 1, a: 1, a: 2}         | {d: {a: false}}         | false | true
                    {_id: 1, n: {a: 1, a: 2}}    | {sn: {d: {a: false}}}   | false | true
                    {_id: 1, a: 1, a: 2}         | {u: {a: 5}}             | true  | true
                    {_id: 1, L: {'0': 1, y: 2}}  | {sL: {a: true, u0: 3}}  | false | true
                    {_id: 1, a: 1, a: 2}         | {u: {a: 5}}             | false | false
                    {_id: 1, a: 1, a: 2, b: 1}   | {d: {b: false}}         | true  | false
                    {_id: 1, L: {'0': 1, y: 2}}  | {sL: {a: true, u2: 3}}  | true  | false
                    {_id: 1, L: {'0': 1, '1': 2}} | {sL: {a: true, u0: 3}} | true  | false
                    """)
    void aDiffThatDoesNotSayWhatWasStoredIsRefusedUntilTheNextWholeVersion(
            String document, String diff, boolean replayable, boolean refused) {
        String text = new String(RawDocument.of(RawBsonDocument.parse(document)).copy(), ISO_8859_1);
        byte[] stored = text.replace("\3L\0", "\4L\0").getBytes(ISO_8859_1);
        long ordinal = replayable ? Version.REPLAYABLE : 0;
        List<Version> versions = List.of(
                new Version(key(0, 1), new ClusterTime(4), 0, Kind.INSERT, stored),
                new Version(key(0, 1), new ClusterTime(5), ordinal, Kind.DIFF, bytes(BsonDocument.parse(diff))),
                version(1, 6, Kind.DIFF, "{i: {z: 1}}"),
                version(1, 7, Kind.REPLACE, "{_id: 1}"));

        assertThat(documents(0, 4, versions)).hasSize(1);
        if (refused) {
            assertThatThrownBy(() -> documents(0, 6, versions))
                    .isInstanceOf(Unfoldable.class)
                    .hasMessageContaining("does not say what its update at 1970-01-01T00:00:00Z (0,5) left");
        } else {
            assertThat(documents(0, 6, versions)).hasSize(1);
        }
        assertThat(documents(0, 7, versions)).hasSize(1);
    }

    @Test
    void aSurvivorWithNoWholeVersionIsAnError() {
        List<Version> versions = List.of(version(1, 5, Kind.DIFF, "{u: {a: 1}}"), version(1, 6, Kind.DELETE, "{}"));
        assertThatThrownBy(() -> documents(0, 5, versions))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("no whole version");
        assertThat(documents(0, 6, versions)).isEmpty();
    }

    /** Applied a second time, this diff would move the field. */
    @Test
    void anImageAlreadyHoldsTheChangesOfItsOwnTime() {
        List<Version> versions = List.of(
                version(1, 5, Kind.IMAGE, "{a: 1, b: 2}"),
                new Version(key(0, 1), new ClusterTime(5), 1, Kind.DIFF, bytes(BsonDocument.parse("{i: {a: 1}}"))));
        assertThat(documents(4, 5, versions))
                .extracting(Folded::bytes)
                .containsExactly(bytes(BsonDocument.parse("{a: 1, b: 2}")));
    }

    @Test
    void whatWasLoggedBeforeTheBaseIsIgnored() {
        assertThat(documents(5, 9, List.of(version(1, 5, Kind.INSERT, "{a: 1}"))))
                .isEmpty();
    }

    @Test
    void aLoggedInsertGivesThePositionEvenIfAnImageFollows() {
        List<Version> versions = List.of(
                version(1, 7, Kind.INSERT, "{}"),
                new Version(key(0, 1), new ClusterTime(8), 2, Kind.IMAGE, bytes(new BsonDocument())),
                new Version(key(0, 2), new ClusterTime(8), 1, Kind.IMAGE, bytes(new BsonDocument())),
                version(2, 9, Kind.REPLACE, "{a: 1}"));
        assertThat(documents(5, 9, versions))
                .extracting(Folded::position)
                .containsExactly(new Position(7, 0), Position.ofImage(1));
    }

    @Test
    void anInsertBeforeTheBaseGivesOnlyTheOrdinalOfTheImageThatNamesItsTime() {
        List<Version> versions = List.of(
                new Version(key(0, 1), new ClusterTime(3), 6, Kind.INSERT, new byte[0]),
                new Version(key(0, 1), new ClusterTime(5), 3, Kind.IMAGE, bytes(BsonDocument.parse("{_id: 1}"))),
                new Version(key(0, 2), new ClusterTime(3), 7, Kind.INSERT, new byte[0]),
                new Version(key(0, 2), new ClusterTime(5), 4, Kind.IMAGE, bytes(BsonDocument.parse("{_id: 2}"))));
        assertThat(documents(5, 9, versions))
                .extracting(Folded::position)
                .containsExactly(new Position(3, 6), Position.ofImage(4));
        assertThat(new Fold(new ClusterTime(5), new ClusterTime(9))
                        .states(Cursor.of(versions))
                        .toList())
                .extracting(state -> state.cause().kind())
                .containsExactly(Kind.IMAGE, Kind.IMAGE);
    }

    @Test
    void statesStartAtTheFirstWholeVersion() {
        List<Version> versions = List.of(
                version(1, 2, Kind.DIFF, "{u: {a: 1}}"),
                version(1, 3, Kind.IMAGE, "{a: 1}"),
                version(1, 4, Kind.DIFF, "{u: {a: 2}}"),
                version(1, 5, Kind.DELETE, "{}"),
                version(1, 6, Kind.INSERT, "{a: 3}"));
        assertThat(new Fold(new ClusterTime(1), new ClusterTime(5))
                        .states(Cursor.of(versions))
                        .toList())
                .extracting(state -> state.document() == null ? "gone" : new RawBsonDocument(state.document()).toJson())
                .containsExactly("{\"a\": 1}", "{\"a\": 2}", "gone");
    }

    private static Version write(Map<Key, BsonDocument> database, Random random, int time, int ordinal) {
        Key key = key(0, random.nextInt(IDS));
        BsonDocument old = database.remove(key);
        BsonDocument field = new BsonDocument("f" + random.nextInt(4), new BsonInt32(random.nextInt()));
        Kind kind = old == null
                ? Kind.INSERT
                : List.of(Kind.DIFF, Kind.DIFF, Kind.REPLACE, Kind.DELETE).get(random.nextInt(4));
        byte[] body = new byte[0];
        if (kind == Kind.DIFF) {
            body = bytes(new BsonDocument(old.containsKey(field.getFirstKey()) ? "u" : "i", field));
            database.put(key, old.clone());
            database.get(key).putAll(field);
        } else if (kind != Kind.DELETE) {
            body = bytes(field);
            database.put(key, field);
        }
        return new Version(key, new ClusterTime(time), ordinal, kind, body);
    }

    private static List<Folded> documents(long from, long time, List<Version> versions) {
        return new Fold(new ClusterTime(from), new ClusterTime(time))
                .documents(Cursor.of(versions.stream().sorted().toList()))
                .toList();
    }

    private static Version version(int id, long time, Kind kind, String json) {
        return new Version(key(0, id), new ClusterTime(time), 0, kind, bytes(BsonDocument.parse(json)));
    }

    private static byte[] bytes(BsonDocument document) {
        RawBsonDocument raw = new RawBsonDocument(document, new BsonDocumentCodec());
        return Arrays.copyOf(raw.getByteBuffer().array(), raw.getByteBuffer().remaining());
    }
}
