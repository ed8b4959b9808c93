package cutline.rebuild;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Refused;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostShardTest {
    private static final LogEnd END = new LogEnd(ClusterTime.of(10, 1), ClusterTime.of(10, 1));

    /** The first is an empty member that has heard from the arbiter. An arbiter's last write is only what it has heard of. */
    @ParameterizedTest
    @ValueSource(strings = {"{}", "{arbiterOnly: true, lastWrite: {opTime: {ts: {$timestamp: {t: 20, i: 1}}}}}"})
    void aSurvivingArbiterIsNamedAsWhatMustBeEmptiedFirst(String fields) {
        BsonDocument hello = BsonDocument.parse("{setName: 'east', arbiters: ['127.0.0.1:3']}");
        hello.putAll(BsonDocument.parse(fields));

        assertThatThrownBy(() -> LostShard.requireEmpty("east", "127.0.0.1:3", hello, END))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("first for each arbiter (127.0.0.1:3)");
    }
}
