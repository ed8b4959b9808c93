package cutline.fold;

import static cutline.run.Runs.key;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.FittingDiffs;
import cutline.bson.RawDocument;
import cutline.run.Version;
import cutline.run.Version.Kind;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class PostImageTest {
    /** They change {@code _id}, do not fit, or make and then meet a repeated name. */
    private static final List<String> ODD_DIFFS = List.of(
            "{d: {_id: false}}",
            "{i: {_id: 1}}",
            "{sn0: {a: true, s90: {u: {x: 1}}}}",
            "{smissing: {u: {x: 1}}}",
            "{u: {n1: 1}, i: {n1: 2}}",
            "{u: {twice: 1}, i: {twice: 2}}",
            "{d: {twice: false}}");

    @Property(tries = 100, seed = "1")
    void aLongSeriesOfDiffsGivesWhatEachGivesAlone(@ForAll long seed) {
        Random random = new Random(seed);
        FittingDiffs diffs = new FittingDiffs(random);
        byte[] expected = diffs.document(random.nextInt(100));
        boolean isAmbiguous = false;
        PostImage series = new PostImage();
        apply(series, Kind.IMAGE, expected);
        for (int step = 0; step < 1500; step++) {
            int chance = random.nextInt(1000);
            Kind kind = chance == 0 ? Kind.REPLACE : Kind.DIFF;
            byte[] body = kind == Kind.REPLACE
                    ? diffs.document(random.nextInt(100))
                    : chance <= ODD_DIFFS.size()
                            ? bytes(BsonDocument.parse(ODD_DIFFS.get(chance - 1)))
                            : diffs.diffOf(expected);
            PostImage alone = PostImage.after(expected, new Version(key(0, 1), ClusterTime.MIN, 0, kind, body));
            expected = requireNonNull(alone.copy());
            isAmbiguous = alone.isAmbiguous() || (isAmbiguous && kind == Kind.DIFF);

            apply(series, kind, body);

            assertThat(series.isAmbiguous()).isEqualTo(isAmbiguous);
            if (random.nextInt(300) == 0) {
                assertThat(series.copy()).isEqualTo(expected);
            }
        }
        assertThat(series.copy()).isEqualTo(expected);
    }

    /** With a walk for each diff, this would pass over 300,000,000,000 fields. */
    @Test
    void aDocumentTakesHalfAMillionPushesAndNewCounters() {
        int count = 500_000;
        PostImage series = new PostImage();
        BsonDocument counters = new BsonDocument();
        apply(series, Kind.INSERT, bytes(BsonDocument.parse("{_id: 1, scans: [], by: {}}")));

        for (int n = 0; n < count; n++) {
            counters.put("k" + n, new BsonInt32(n));
            BsonDocument push = Fields.of("a", true, "u" + n, n);
            apply(series, Kind.DIFF, bytes(Fields.of("sscans", push, "sby", Fields.of("i", Fields.of("k" + n, n)))));
        }

        BsonArray scans =
                new BsonArray(IntStream.range(0, count).mapToObj(BsonInt32::new).toList());
        assertThat(series.copy()).isEqualTo(bytes(Fields.of("_id", 1, "scans", scans, "by", counters)));
    }

    private static void apply(PostImage image, Kind kind, byte[] body) {
        image.apply(kind, 0, body, 0, body.length);
    }

    private static byte[] bytes(BsonDocument document) {
        return RawDocument.of(document).copy();
    }
}
