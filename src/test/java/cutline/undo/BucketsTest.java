package cutline.undo;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.diff.Write;
import cutline.run.Key;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BucketsTest {
    private static final Buckets BUCKETS = new Buckets("t", "sensor");
    private static final byte[] BUCKET = compressed(5);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'sensor.tenant': 7}                        | true
            {$or: [{tenant: 7}, {'sensor.tenant': 7}]}  | true
            {'sensor.tenant': 7, t: {$gt: 1}}           | false
            {$nor: [{'heat.max': 7}]}                   | false
            {$expr: {$eq: ['$heat', 7]}}                | false
            """)
    void aFilterJudgesABucketWholeUnlessItMayReadAColumn(String filter, boolean whole) {
        assertThat(BUCKETS.isJudgedWhole(write(BUCKET, null), BsonDocument.parse(filter)))
                .isEqualTo(whole);
    }

    @Test
    void theMetaValueGetsTheNameThatQueriesUse() {
        assertThat(RawDocument.of(BUCKETS.common(BUCKET)).decode())
                .isEqualTo(BsonDocument.parse("{sensor: {tenant: 7}}"));
    }

    @Test
    void aCompressedBucketIsCountedByItsControlField() {
        assertThat(BUCKETS.losesMeasurements(write(BUCKET, compressed(4)))).isTrue();
        assertThat(BUCKETS.losesMeasurements(write(BUCKET, compressed(6)))).isFalse();
    }

    private static Write write(byte[] before, byte @Nullable [] after) {
        return new Write(Key.first(new UUID(1, 1)), ClusterTime.MIN, "s", before, after, false);
    }

    private static byte[] compressed(int count) {
        BsonBinary column = new BsonBinary(new byte[1]);
        return RawDocument.of(Fields.of(
                        "_id",
                        1,
                        "control",
                        Fields.of("count", count),
                        "meta",
                        Fields.of("tenant", 7),
                        "data",
                        Fields.of("t", column, "heat", column)))
                .copy();
    }
}
