package cutline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import cutline.restore.preview.Forecast;
import cutline.restore.preview.Timing;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestorePlanTest {
    @Test
    void itSaysWhenWhatIsDiscardedCannotBeHadBack() {
        long now = Instant.now().getEpochSecond();

        assertThat(plan(Optional.empty())).contains("No undo");
        assertThat(plan(Optional.of(ClusterTime.of(now - 60, 1)))).contains("Undo in doubt");
        assertThat(plan(Optional.of(ClusterTime.of(now + 3600, 1)))).doesNotContainIgnoringCase("undo");
    }

    private static String plan(Optional<ClusterTime> stored) {
        Request request = new Request(
                ClusterTime.of(1_800_000_000, 1),
                null,
                Scope.EVERYTHING,
                Request.Method.LOAD,
                List.of(),
                false,
                false,
                true,
                List.of());
        Forecast forecast = new Forecast(
                Request.Method.LOAD,
                "asked",
                List.of(),
                0,
                List.of(),
                0,
                Timing.NONE,
                Timing.NONE,
                false,
                List.of(),
                null);
        return new RestorePlan(request, "cluster", forecast, Map.of(), stored, false).text();
    }
}
