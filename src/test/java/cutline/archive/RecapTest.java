package cutline.archive;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecapTest {
    private final AtomicInteger linksRead = new AtomicInteger();
    private final MemoryStore store = new MemoryStore() {
        @Override
        public synchronized Optional<byte[]> get(String key) {
            linksRead.addAndGet(key.contains("/log" + Chain.LINKS) ? 1 : 0);
            return super.get(key);
        }
    };
    private final Archive archive = new Archive(store);
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 100);

    @Test
    void hundredsOfUnmergedSlicesAreFoundInAFewRequests() {
        model.done("first", model.copy("first", 1));
        for (int slice = 0; slice < 600; slice++) {
            model.advance(2, 3);
        }
        linksRead.set(0);

        model.assertExact(model.sourcesAt(model.now()));

        assertThat(linksRead).hasValueLessThan(60);
    }

    @Test
    void whoeverChecksOrCopiesTheStoreStillMeetsLostLinks() {
        model.done("first", model.copy("first", 1));
        for (int slice = 0; slice < 200; slice++) {
            model.advance(2, 3);
        }
        List.of(40, 41, 42).forEach(link -> store.delete(archive.log(PLAIN.id()).linkKey(link)));

        GroupView view = archive.view().groups().getFirst();

        assertThat(view.unmergedSlices()).anyMatch(RunRef::isUnread);
        assertThat(view.logRuns(ClusterTime.MIN, model.now()).all()).noneMatch(RunRef::isUnread);
        model.assertExact(view.sourcesAt(model.now()));
    }

    /** Some holders are of an older release, which writes none. */
    @Property(tries = 20, seed = "1")
    void recapsGiveTheLinksThemselvesAcrossTakeovers(@ForAll long seed) {
        Random random = new Random(seed);
        Archive fresh = new Archive(new MemoryStore());
        new ModelGroup(fresh, PLAIN, random, 10).advance(2, 3);
        Chain<LogState, RunRef> log = fresh.log(PLAIN.id());
        Chain<LogState, RunRef> older = new Chain<>(fresh.store(), log.folder(), LogState.EMPTY, RunRef.class);
        List<RunRef> entries = log.tail().entries();
        for (int holder = 0; holder < 5; holder++) {
            ChainWriter<LogState, RunRef> writer =
                    (random.nextInt(3) == 0 ? older : log).takeOver(log.tail().token() + 1, "holder " + holder);
            for (int link = random.nextInt(80); link > 0; link--) {
                writer.commit(writer.state(), random.nextBoolean() ? entries : List.of(), List.of());
            }
        }
        long from = random.nextLong(log.tail().index());

        assertThat(log.recappedBetween(from, log.tail()))
                .isEqualTo(log.readableBetween(from, log.tail(), LogState::onlyItsEnd));
    }
}
