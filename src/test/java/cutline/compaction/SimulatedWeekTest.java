package cutline.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Sources;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.chain.Chain;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.run.RunRef;
import cutline.store.MissingObject;
import cutline.store.ObjectStore.Listed;
import cutline.store.StoreUnavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nine days at the default settings, on one thread, with holders that crash, lose replies and come back stale. */
class SimulatedWeekTest {
    private static final int HOURS = 9 * 24;
    private static final int SLICES_AN_HOUR = 15;
    private static final int SLICE_SECONDS = 3600 / SLICES_AN_HOUR;
    private static final int DOCUMENTS = 2000;
    private static final int MAX_SEAL_BYTES = 5450;
    private static final int MEAN_SEAL_BYTES = 3160;

    private final List<Compactor> stale = new ArrayList<>();
    private Random random;
    private FlakyStore store;
    private Archive archive;
    private ModelGroup group;
    private Compactor holder;
    private long token = 1;
    private int writes;

    @Test
    void everySecondOfTheWindowStaysExactAndCheap() {
        assertThat(liveThroughTheWeek(2, 10)).isNegative();
    }

    @Tag("soak")
    @Test
    void soItDoesWithFewWrites() {
        assertThat(liveThroughTheWeek(1, 3)).isNegative();
    }

    @Tag("soak")
    @Test
    @ExpectedFailure("such a group's excess over twice the log and three images has passed 1.4 MB")
    void withManyWritesEachBaseCostsAtMostOneLayerMore() {
        long excess = Given.value(() -> {
            long found = liveThroughTheWeek(3, 25);
            long layer = group.logBytesSince(window().from()) / 168;
            assertThat(found)
                    .isLessThan(layer
                            * archive.view().groups().getFirst().storedBases().size());
            return found;
        });

        assertThat(excess).isLessThan(1_400_000);
    }

    @Tag("soak")
    @Test
    @ExpectedFailure("a group whose hour of log is a fifth of its data stores more than twice the log and three images")
    void withManyWritesItIsAsCheap() {
        assertThat(Given.value(() -> liveThroughTheWeek(3, 25))).isNegative();
    }

    /** Returns the bytes that the store holds beyond twice the log and three images. */
    private long liveThroughTheWeek(long seed, int writesASlice) {
        writes = writesASlice;
        random = new Random(seed);
        store = new FlakyStore(random);
        archive = new Archive(store);
        group = new ModelGroup(archive, ModelGroup.PLAIN, random, DOCUMENTS);
        holder = new Compactor(archive, ModelGroup.PLAIN, token);
        Base image = group.copy("first", 40);
        group.done("first", image);
        for (int hour = 1; hour <= HOURS; hour++) {
            passAnHour(hour);
            Span window = window();
            group.assertExact(group.sourcesAt(hour % 2 == 0 ? window.from() : randomTime(window)));
        }
        holder.settle();

        Span window = window();
        assertThat(window.to().seconds() - window.from().seconds()).isEqualTo(Compactor.WEEK.toSeconds());
        assertThatThrownBy(() -> archive.view().groupsAt(window.from().previous()))
                .isInstanceOf(Refused.class)
                .hasMessageContaining(window.from().describe());
        long log = group.logBytesSince(window.from());
        // Seals are permanent and do not grow with the data. A thousand takeovers' worth would outweigh this one
        // megabyte.
        List<Listed> seals = store.list(archive.layers("g").folder() + Chain.LINKS).stream()
                .filter(link -> Chain.isSeal(store, link.key()))
                .toList();
        assertThat(seals).hasSize((int) token).allMatch(seal -> seal.size() < MAX_SEAL_BYTES);
        assertThat(bytes(seals)).isLessThan(token * MEAN_SEAL_BYTES);
        for (int i = 0; i < 50; i++) {
            Sources sources = group.sourcesAt(i == 0 ? window.to() : randomTime(window));
            group.assertExact(sources);
            assertThat(RunRef.storedBytes(sources.base().all())
                            + RunRef.storedBytes(sources.log().all()))
                    .isLessThan(2 * image.storedBytes() + log / 168);
            assertThat(RunRef.overlap(sources.base().all())).isOne();
        }
        return bytes(store.list("")) - bytes(seals) - (2 * log + 3 * image.storedBytes());
    }

    private void passAnHour(int hour) {
        for (int slice = 0; slice < SLICES_AN_HOUR; slice++) {
            group.advance(SLICE_SECONDS, writes);
            for (int step = 0; step < 3; step++) {
                disturbed(Compactor::mergeLog, Compactor::writeBase);
            }
            disturbed(Compactor::writeBase, Compactor::mergeLog);
        }
        disturbed(Compactor::retain, Compactor::mergeLog);
        String backup = "hour" + hour;
        if (hour % 50 == 0) {
            group.copy(backup, 3);
            group.fail(backup);
        } else if (hour == 168) {
            group.done(backup, group.copy(backup, 40));
        } else {
            group.done(backup);
        }
    }

    /** Takes a step. In the middle of it another thread of the holder runs, or a stale holder, or a new one. */
    private void disturbed(Consumer<Compactor> step, Consumer<Compactor> otherThread) {
        Compactor running = holder;
        try {
            store.disturb(() -> step.accept(running), () -> {
                switch (random.nextInt(6)) {
                    case 0 -> replaceHolder();
                    case 1 -> wakeAStaleHolder();
                    default -> {
                        // The threads of one holder take turns to append, so they cannot meet inside an append.
                        if (holder != running || !isAppending()) {
                            otherThread.accept(holder);
                        }
                    }
                }
            });
        } catch (StoreUnavailable | Fenced lostTurn) {
            replaceHolder();
        }
    }

    private static boolean isAppending() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("commit")));
    }

    private void replaceHolder() {
        stale.add(holder);
        holder = new Compactor(archive, ModelGroup.PLAIN, ++token);
    }

    private void wakeAStaleHolder() {
        if (stale.size() > 1) {
            // Not the last one, which may be the one whose step is being interrupted.
            Compactor woken = stale.remove(random.nextInt(stale.size() - 1));
            long before = archive.layers("g").tail().index();
            try {
                woken.retain();
                woken.mergeLog();
                woken.writeBase();
            } catch (Fenced | MissingObject stopped) {
                assertThat(stopped).hasMessageMatching(".*(refused|missing).*");
            }
            assertThat(archive.layers("g").tail().index()).isEqualTo(before);
        }
    }

    private static long bytes(List<Listed> objects) {
        return objects.stream().mapToLong(Listed::size).sum();
    }

    private Span window() {
        List<Span> spans = archive.view().window().spans();
        assertThat(spans).hasSize(1);
        return spans.getFirst();
    }

    private ClusterTime randomTime(Span window) {
        return ClusterTime.of(
                random.nextLong(window.from().seconds(), window.to().seconds()), random.nextInt(1, 30));
    }
}
