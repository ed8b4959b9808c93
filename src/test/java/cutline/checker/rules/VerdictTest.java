package cutline.checker.rules;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.checker.record.AtStandby;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Stall;
import cutline.checker.record.StandbyAnswer;
import cutline.checker.record.StandbyPause;
import cutline.checker.record.Unpromoted;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    @ParameterizedTest
    @CsvSource({"50,0", "150,2"})
    void aPauseOrARefusalNeedsATimeThatHasExpired(int second, int violations, @TempDir Path folder) throws IOException {
        Command list = answer("list", 0, "{restorable: [{from: '100,1', to: '200,1'}]}");
        String paused =
                "{reason: 'no unbroken log', shards: [{time: '%d,1', trouble: 'no unbroken log'}]}".formatted(second);
        try (History history = new History(folder.resolve("history.log"))) {
            history.add(new StandbyPause(BsonDocument.parse(paused), list));
            history.add(new Unpromoted(new BsonTimestamp(second, 1), answer("promote", Command.REFUSED, "{}"), list));

            assertThat(Verdict.of(history, Duration.ofMinutes(1), false).violations())
                    .hasSize(violations);
        }
    }

    private static Command answer(String verb, int status, String json) {
        return new Command(List.of(verb), Instant.EPOCH, Instant.EPOCH, status, BsonDocument.parse(json), "");
    }

    @Test
    void aStandbyIsJudgedToo(@TempDir Path folder) throws IOException {
        Command mute = new Command(List.of("promote"), Instant.EPOCH, Instant.EPOCH, 0, null, "");
        try (History history = new History(folder.resolve("history.log"))) {
            history.add(new AtStandby(new Stall("it never caught up")));
            history.add(new AtStandby(mute));
            history.add(new StandbyAnswer("no copies left", false, mute));

            assertThat(Verdict.of(history, Duration.ofMinutes(1), false).violations())
                    .extracting(Verdict.Violation::promise)
                    .containsExactly(Promise.COMPLETES, Promise.INTERFACE, Promise.INTERFACE);
        }
    }
}
