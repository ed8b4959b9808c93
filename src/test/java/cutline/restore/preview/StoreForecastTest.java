package cutline.restore.preview;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.control.AgentInfo;
import cutline.control.LiveAgents;
import cutline.control.Machines;
import cutline.lab.generated.GeneratedStore;
import cutline.lab.generated.StoreShape;
import cutline.past.ClusterAt;
import cutline.past.Name;
import cutline.restore.plan.DesiredState;
import cutline.restore.plan.Placement;
import cutline.restore.plan.Scope;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Three members write 5 TB in ten minutes, from a store of which a small one is the sample. */
class StoreForecastTest {
    @Test
    void aStoreOfSmallChunksIsTheBound() {
        assertThat(whyBound("40000-1-copied-tiny")).get().asString().contains("5,000 reads a second", "built together");
    }

    @Test
    void oneOfLargeRunsKeepsUp() {
        assertThat(whyBound("40000-1")).isEmpty();
    }

    private static Optional<String> whyBound(String shape) {
        GeneratedStore generated = new GeneratedStore(StoreShape.parse(shape));
        MemoryStore store = new MemoryStore();
        generated.writeTo(store);
        String shard = GeneratedStore.GROUP.shard();
        ClusterAt past = ClusterAt.of(new Archive(store).view(), generated.end());
        Placement inPlace = new Placement(List.of(shard), List.of(new Placement.Move(shard, shard)));
        AgentInfo agent = new AgentInfo("localhost:1", GeneratedStore.GROUP, "SECONDARY", Duration.ZERO, "1.0", null);
        Forecast.Line line = new Forecast.Line(
                new Name(GeneratedStore.COLLECTION.db(), GeneratedStore.COLLECTION.name()),
                Forecast.Action.WRITE,
                1,
                5_000_000_000_000L,
                "");
        return new StoreForecast(
                        DesiredState.of(past, Scope.EVERYTHING, inPlace, false),
                        new LiveAgents(Collections.nCopies(3, agent)),
                        new Machines(List.of(), List.of()))
                .whyBound(List.of(line), Duration.ofMinutes(10));
    }
}
