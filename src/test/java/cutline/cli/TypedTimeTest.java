package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.cli.output.Output;
import cutline.store.MemoryStore;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class TypedTimeTest {
    private final Archive archive = new Archive(new MemoryStore());

    @Test
    void onlyATimeOfDayThatClusterTimeJumpedOverIsRefused() {
        archive.wrongTimes().add(List.of(new Span(ClusterTime.of(100, 0), endOf(200))));

        assertThatThrownBy(() -> settle(endOf(150))).isInstanceOf(Refused.class).hasMessageContaining("no one meaning");
        assertThat(settle(endOf(99))).isEqualTo(endOf(99));
        assertThat(settle(ClusterTime.of(150, 3))).isEqualTo(ClusterTime.of(150, 3));
    }

    private ClusterTime settle(ClusterTime typed) {
        return TypedTime.settle(archive, typed, new Output());
    }

    private static ClusterTime endOf(long second) {
        return ClusterTime.endOfSecond(Instant.ofEpochSecond(second));
    }
}
