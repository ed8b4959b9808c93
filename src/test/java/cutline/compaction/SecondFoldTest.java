package cutline.compaction;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.archive.Archive;
import cutline.archive.Base;
import cutline.archive.Fill;
import cutline.archive.GroupView;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup.Snapshot;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Schedule;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.past.DocumentSum;
import cutline.past.FillSums;
import cutline.run.Runs;
import cutline.run.Version;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import cutline.wiredtiger.EntrySum;
import cutline.wiredtiger.TableSum;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecondFoldTest {
    private static final StoreAddress STORE = new StoreAddress("backups", "", "http://127.0.0.1:1");

    private final ManualClock clock = new ManualClock();
    private final MemoryTable table = new MemoryTable(clock);
    private final Control control = new Control(table, new Silence());
    private final BuildChecks checks = new BuildChecks(control);
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 600);
    private final SecondFold alone = new SecondFold(control, PLAIN, _ -> archive, clock, Runnable::run);
    private Snapshot source;
    private long token;
    private Operation.Kind kind = Operation.Kind.RESTORE;

    @BeforeEach
    void backUp() {
        model.done("first", model.copy("first", 2));
        model.advance(1_800, 100);
        source = model.snapshot();
        model.advance(1_800, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFoldOfTheNextBaseJudgesTheBuild(boolean flipped) {
        ClusterTime clean = restoreInPlace(flipped);
        lookAfter(SecondFold.PAUSE);
        assertThat(checks.openOf(PLAIN))
                .singleElement()
                .matches(row -> row.value().tries() == 0);

        BaseWriter writer = newHolder();
        while (writer.step()) {}

        assertJudged(flipped);
        assertThat(archive.view().withdrawn().stream()
                        .anyMatch(each -> each.contains(clean) && "db.c".equals(each.only())))
                .isEqualTo(flipped);
        assertThat(archive.view().imageWantedAfter(group()).isPresent()).isEqualTo(flipped);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBaseThatChangedHandsLeavesItToAFoldOfItsOwn(boolean flipped) {
        restoreInPlace(flipped);
        while (newHolder().step()) {}
        assertThat(checks.openOf(PLAIN)).hasSize(1);

        lookAfter(SecondFold.PAUSE);

        assertJudged(flipped);
        assertThat(archive.view().withdrawn().isEmpty()).isEqualTo(!flipped);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesAClusterWithNoStore(boolean flipped) {
        build(STORE, flipped);

        lookAfter(SecondFold.PAUSE);

        assertJudged(flipped);
        checks.needingOperator().forEach(checks::accept);
        assertThat(table.list(List.of(""))).isEmpty();
    }

    @Test
    void theAlarmAboutARebuildCallsItOne() {
        kind = Operation.Kind.REBUILD;
        restoreInPlace(true);
        BaseWriter writer = newHolder();
        while (writer.step()) {}

        assertThat(checks.needingOperator().getFirst().describe()).contains("(rebuild one, ");
        assertThat(archive.view().withdrawn().getFirst().reason()).contains("that rebuild one wrote");
    }

    @Test
    void anotherAgentTakesOverOnlyFromOneThatHasStopped() {
        build(STORE, false);
        SecondFold slow = new SecondFold(control, PLAIN, _ -> archive, clock, _ -> {});
        clock.sleep(SecondFold.PAUSE.plusSeconds(1));
        for (int look = 0; look < 10; look++) {
            slow.look();
            clock.sleep(Duration.ofSeconds(15));
            alone.look();
        }
        assertThat(checks.openOf(PLAIN))
                .singleElement()
                .matches(row -> row.value().tries() == 1);

        lookAfter(SecondFold.PAUSE);

        assertJudged(false);
    }

    @Test
    void aSourceThatStaysUnreadableIsReportedAndNotTriedForEver() {
        build(STORE, false);
        store.list("").forEach(object -> store.delete(object.key()));

        for (int look = 0; look < 2 * BuildCheck.MOST_TRIES; look++) {
            lookAfter(SecondFold.AFTER_A_FAILURE);
        }

        assertThat(checks.needingOperator())
                .singleElement()
                .matches(check -> check.isGivenUp() && check.tries() == BuildCheck.MOST_TRIES);
    }

    @Test
    void aLargeCollectionIsSummedInPiecesThatFetchItOnce() {
        Version[] images = new Bystander(700, 100_000).images(model.now());
        Base base = model.copy("large", 1, images);
        model.done("large", base);
        EntrySum built = new EntrySum();
        Arrays.stream(images).skip(1).map(Version::body).forEach(body -> built.add(body, 0, 1, body, 0, body.length));
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "one",
                Runs.collection(1),
                null,
                model.now(),
                Bystander.ENTRY.uuid(),
                List.of(PLAIN),
                null,
                null);
        long read = store.bytesRead();

        assertThat(FillSums.fold(List.of(fill), archive, 3).values())
                .containsExactly(new DocumentSum(
                        700, built.total().valueBytes(), built.total().valueHash()));
        assertThat(store.bytesRead() - read).isLessThan(base.storedBytes() * 11 / 10);
    }

    private void lookAfter(Duration pause) {
        clock.sleep(pause.plusSeconds(1));
        alone.look();
        alone.look();
    }

    private void assertJudged(boolean flipped) {
        assertThat(checks.openOf(PLAIN)).isEmpty();
        assertThat(checks.needingOperator().stream().flatMap(check -> check.differing().stream()))
                .containsExactlyElementsOf(flipped ? List.of("db.c") : List.of());
    }

    private ClusterTime restoreInPlace(boolean flipped) {
        control.settings().put(Rows.ONLY, new Settings(STORE, Schedule.HOURLY, Compactor.WEEK, true, null));
        ClusterTime clean = model.restore("one", source, () -> build(null, flipped));
        model.advance(1_800, 100);
        return clean;
    }

    /** Sums the documents as a table's writer does, with one bit of one changed if {@code flipped}. */
    private void build(StoreAddress from, boolean flipped) {
        List<byte[]> documents = new ArrayList<>(source.documents().values());
        if (flipped) {
            documents.set(77, documents.get(77).clone());
            documents.get(77)[40] ^= 4;
        }
        EntrySum table = new EntrySum();
        documents.forEach(document -> table.add(document, 0, 1, document, 0, document.length));
        TableSum sum = table.total();
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "one",
                Runs.collection(1),
                from,
                source.time(),
                source.collection(),
                List.of(PLAIN),
                null,
                null);
        checks.begin(
                new BuildCheck(kind, "one", PLAIN, source.time(), model.now()),
                List.of(new BuildChecks.Built(
                        "db.c", fill, new DocumentSum(sum.entries(), sum.valueBytes(), sum.valueHash()))));
    }

    private BaseWriter newHolder() {
        LayersWriter layers =
                new LayersWriter(archive.layers(PLAIN.id()).takeOver(++token, "holder " + token), () -> {});
        BuildJudge judge = new BuildJudge(control, Optional.of(archive), clock);
        return new BaseWriter(archive, PLAIN, layers, 50_000, 3, _ -> archive, sums -> judge.judge(PLAIN, sums));
    }

    private GroupView group() {
        return archive.view().group(PLAIN.id()).orElseThrow();
    }
}
