package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.KeptList;
import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore.Listed;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ErasureDeadlineTest {
    private static final int HALF_A_DAY = (int) Duration.ofHours(12).toSeconds();

    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);

    /** A group that is idle afterwards has no other reason ever to write a base. */
    @Test
    void nothingThatHeldADeletedDocumentIsLeftAtTheDeadline() {
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 2000);
        Compactor compactor = new Compactor(archive, ModelGroup.PLAIN, 1);
        group.done("first", group.copy("first", 1));
        group.advance(3600, 5);
        compactor.settle();
        List<String> holding = runsAndManifests();
        Instant deadline = ErasureDeadline.after(group.now(), Compactor.WEEK, KeptList.EMPTY, List.of());

        for (int backup = 0; !group.now().instant().plusSeconds(HALF_A_DAY).isAfter(deadline); backup++) {
            group.advance(HALF_A_DAY, 0);
            group.done("hourly" + backup);
            compactor.settle();
        }

        assertThat(holding).isNotEmpty();
        assertThat(runsAndManifests()).doesNotContainAnyElementsOf(holding);
        assertThat(archive.view().groups().getFirst().bases()).hasSize(1);
        group.assertExact(group.sourcesAt(archive.ledger().read().floor()));
        group.assertExact(group.sourcesAt(group.now()));
    }

    @Test
    void anErasureGoesOnceNoneOfItsTimesCanBeRestored() {
        ClusterTime through = ClusterTime.of(20, 0);
        archive.erasures().add(new Erasure(List.of(), List.of(), List.of(), ClusterTime.MIN, through, Instant.EPOCH));

        archive.erasures().expire(through, KeptList.EMPTY);
        assertThat(archive.erasures().from(ClusterTime.MIN)).hasSize(1);
        archive.erasures().expire(through.next(), KeptList.EMPTY);
        assertThat(archive.erasures().from(ClusterTime.MIN)).isEmpty();
    }

    private List<String> runsAndManifests() {
        return store.list("groups/").stream()
                .filter(object -> object.size() > 0 && !object.key().contains(Chain.LINKS))
                .map(Listed::key)
                .toList();
    }
}
