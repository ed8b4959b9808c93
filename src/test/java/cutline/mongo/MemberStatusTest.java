package cutline.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberStatusTest {
    private static final int COMMITTED = 1000;

    @ParameterizedTest
    @CsvSource({
        "SECONDARY, 100, true",
        "RECOVERING, 1, true",
        "RECOVERING, 100, false",
        "STARTUP2, 0, false",
        "ROLLBACK, 0, false"
    })
    void onlyAMemberThatReplicatesMakesAMajority(String state, int secondsBehind, boolean hasMajority) {
        BsonDocument status = BsonDocument.parse("""
                {writeMajorityCount: 2, optimes: {lastCommittedOpTime: {ts: Timestamp(%d, 1)}}, members: [
                  {name: 'a', health: 1, stateStr: 'PRIMARY', self: true, optime: {ts: Timestamp(2000, 1)}},
                  {name: 'b', health: 1, stateStr: '%s', optime: {ts: Timestamp(%d, 1)}},
                  {name: 'c', health: 0, stateStr: '(not reachable/healthy)'}]}
                """.formatted(COMMITTED, state, COMMITTED - secondsBehind));
        List<MemberSettings> settings = Stream.of("a", "b", "c")
                .map(host -> new MemberSettings(host, false, 0, true, true, true, Map.of()))
                .toList();

        assertThat(MemberStatus.parse(status, settings).majorityApplied() != null)
                .isEqualTo(hasMajority);
    }
}
