package cutline.selfcheck;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.base.Strings;
import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.Base;
import cutline.archive.GroupView;
import cutline.archive.Manifest;
import cutline.archive.Sources;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.selfcheck.CheckProgress.Place;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DamageSearchTest {
    private final List<String> readWhole = new ArrayList<>();
    private Consumer<String> beforeListing = _ -> {};
    private final MemoryStore store = new MemoryStore() {
        @Override
        public synchronized Optional<byte[]> get(String key) {
            readWhole.add(key);
            return super.get(key);
        }

        @Override
        public synchronized List<Listed> list(String prefix, int limit) {
            beforeListing.accept(prefix);
            return super.list(prefix, limit);
        }
    };
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 300);
    private final DamageSearch search = new DamageSearch(archive, ModelGroup.PLAIN, new ManualClock());

    @Test
    void aMissingRunWithdrawsExactlyTheTimesThatReadIt() {
        List<ClusterTime> times = group.storeSomeHours();
        assertThat(search.missing()).isEmpty();

        readers(times).forEach((object, expected) -> {
            byte[] sound = store.require(object);
            store.delete(object);

            assertThat(search.missing()).singleElement().asString().contains(object);
            ArchiveView view = archive.view();
            assertThat(times.stream().filter(time -> !view.window().contains(time)))
                    .as(object)
                    .isEqualTo(expected);
            assertThat(view.imageWantedAfter(view.groups().getFirst()).isPresent())
                    .isEqualTo(expected.contains(times.getLast()));
            assertThat(search.missing()).as("the same damage again").isEmpty();

            store.putIfAbsent(object, sound);
            forgetAll();
        });
    }

    @Test
    void aPassFindsAFlippedBitInAnyRun() {
        for (String object : readers(group.storeSomeHours()).keySet()) {
            if (!object.contains("/log/")) {
                byte[] sound = store.require(object);
                byte[] flipped = sound.clone();
                flipped[flipped.length / 2] ^= 1;
                store.overwrite(object, flipped);

                List<String> suspects = new ArrayList<>();
                pass(_ -> {}, suspects::add);
                assertThat(suspects).containsExactly(object);
                assertThat(search.among(Set.of(object))).hasSize(1);

                store.overwrite(object, sound);
                forgetAll();
            }
        }
    }

    @Test
    void aPassGoesOnFromItsSavedPlaceAndKeepsToItsRate() {
        group.done("first", group.copy("first", 300));
        List<String> runs = view().runsOf(view().bases().getFirst().manifest()).stream()
                .map(RunRef::object)
                .toList();
        assertThat(runs).as("more than a page").hasSizeGreaterThan(128);

        readWhole.clear();
        ManualClock rested = new ManualClock();
        Duration start = rested.uptime();
        assertThat(pass(rested::sleep, object -> fail(object))).isGreaterThan(1);
        assertThat(readWhole).filteredOn(key -> key.contains("/slots/")).isEqualTo(runs);
        assertThat(rested.since(start)).isGreaterThanOrEqualTo(Duration.ofSeconds(runs.size() / 4));
    }

    @Test
    void anObjectThatIsMissingOnlyForAMomentCostsNothing() {
        String object = readers(group.storeSomeHours()).keySet().iterator().next();
        byte[] sound = store.require(object);
        store.delete(object);
        ManualClock clock = new ManualClock();
        beforeListing = _ -> {
            if (clock.uptime().compareTo(new ManualClock().uptime()) > 0) {
                store.putIfAbsent(object, sound);
            }
        };

        assertThat(new DamageSearch(archive, ModelGroup.PLAIN, clock).missing()).isEmpty();
        assertThat(clock.uptime()).as("it did look twice").isGreaterThan(new ManualClock().uptime());
        assertThat(archive.withdrawals().read()).isEmpty();
    }

    @Test
    void aWholeFolderThatIsGoneIsOneWithdrawalForEachImage() {
        group.storeSomeHours();
        store.list("groups/g/").stream()
                .filter(object -> object.key().contains("/slots/"))
                .forEach(object -> store.delete(object.key()));

        assertThat(search.missing()).hasSameSizeAs(view().bases());
        assertThat(archive.view().window().spans()).isEmpty();
    }

    @Test
    void anImageOfAHundredThousandRunsIsCheckedInUnderAThousandRequests() {
        List<RunRef> runs = new ArrayList<>();
        for (int slot = 0; slot < 100_000; slot++) {
            String key = "groups/g/images/huge/slots/" + Strings.padStart(Integer.toString(slot), 12, '0');
            store.putIfAbsent(key, new byte[1]);
            runs.add(new RunRef(key, 1, 0, 1, 1, 1, Runs.key(0, slot), Runs.key(0, slot), group.now(), group.now()));
        }
        store.putIfAbsent("manifest", Manifest.encode(runs));
        Base base = new Base("g", 1, group.now(), group.now(), "manifest", 0, 0);

        store.resetCounts();
        assertThat(search.missingSince(base)).isEmpty();
        assertThat(store.requests()).isLessThan(1_000);

        store.delete(runs.get(54_321).object());
        assertThat(search.missingSince(base)).singleElement().asString().contains("054321");
    }

    @Test
    void aPassAtFullSpeedFindsDamageAndNeverRests() {
        group.storeSomeHours();
        String lost =
                view().runsOf(view().bases().getLast().manifest()).getLast().object();
        store.delete(lost);
        List<String> suspects = new ArrayList<>();
        List<Duration> rests = new ArrayList<>();

        StorePass pass = new StorePass(store, Compactor.WEEK, rests::add, suspects::add);

        assertThat(pass.stepAtFullSpeed(charge(), StorePass.beginning(group.now())))
                .isEmpty();
        assertThat(suspects).containsExactly(lost);
        assertThat(rests).containsOnly(Duration.ZERO);
    }

    /** Each step has a reader of its own, as after a takeover. Returns the number of steps. */
    private int pass(Consumer<Duration> pause, Consumer<String> suspect) {
        int steps = 0;
        for (Optional<Place> place = Optional.of(StorePass.beginning(group.now())); place.isPresent(); steps++) {
            place = new StorePass(store, Compactor.WEEK, pause, suspect).step(charge(), _ -> true, place.get());
        }
        return steps;
    }

    private Charge charge() {
        return Charge.of(archive, ModelGroup.PLAIN, new ManualClock());
    }

    private void forgetAll() {
        archive.withdrawals()
                .forget(archive.withdrawals().read().stream()
                        .map(Withdrawal::cause)
                        .toList());
    }

    private GroupView view() {
        return archive.view().groups().getFirst();
    }

    /** For each run, those of {@code times} that are folded from it. */
    private Map<String, List<ClusterTime>> readers(List<ClusterTime> times) {
        Map<String, List<ClusterTime>> readers = new HashMap<>();
        for (ClusterTime time : times) {
            Sources sources = view().sourcesAt(time);
            Stream.concat(sources.base().all().stream(), sources.log().all().stream())
                    .forEach(run -> readers.computeIfAbsent(run.object(), _ -> new ArrayList<>())
                            .add(time));
        }
        return readers;
    }
}
