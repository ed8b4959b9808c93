package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.store.Fixture;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LogStillnessTest {
    @Test
    void aLogThatEndedMinutesAgoShowsThatItsClusterIsGone() {
        ArchiveView view = new Archive(Fixture.named("0.1.0-every-kind").open()).view();
        Instant end = view.window().spans().getLast().to().instant();

        assertThat(LogStillness.isLongPast(view, end.plusSeconds(60))).isFalse();
        assertThat(LogStillness.isLongPast(view, end.plusSeconds(180))).isTrue();
    }
}
