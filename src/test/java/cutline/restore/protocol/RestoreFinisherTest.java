package cutline.restore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.past.Name;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Request;
import cutline.restore.plan.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoreFinisherTest {
    @Test
    void aFailedRestoreByFilesDropsItsTripwireBeforeItsStaging() {
        ManualClock clock = new ManualClock();
        Control control = new Control(new MemoryTable(clock), new Silence());
        Request files = new Request(
                ClusterTime.MIN,
                null,
                Scope.EVERYTHING,
                Request.Method.FILES,
                List.of(),
                false,
                false,
                true,
                List.of());
        Name staging = new Name("db", Name.stagingPrefix("r1") + "c");
        List<String> calls = new ArrayList<>();
        Target target = Reflection.newProxy(Target.class, (_, method, _) -> {
            calls.add(method.getName());
            return switch (method.getName()) {
                case "collections" -> Map.of(staging, UUID.randomUUID());
                case "parallelism" -> 1;
                case "finishRenames" -> Set.of();
                default -> null;
            };
        });

        new RestoreFinisher(target, new TargetArchive(control, Optional.empty(), clock))
                .dropStaging(State.begin("r1", files, Placement.NONE, null).failed("cancelled", null));

        assertThat(calls).containsSubsequence("dropTripwire", "drop");
    }
}
