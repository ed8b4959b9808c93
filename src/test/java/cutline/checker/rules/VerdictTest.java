package cutline.checker.rules;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.checker.record.AtStandby;
import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.Stall;
import cutline.checker.record.StandbyAnswer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerdictTest {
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
