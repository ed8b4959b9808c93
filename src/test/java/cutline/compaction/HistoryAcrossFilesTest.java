package cutline.compaction;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.Base;
import cutline.archive.DirtySpan;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Span;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.compaction.ModelGroup.Snapshot;
import cutline.control.ManualClock;
import cutline.diff.ClusterLog;
import cutline.diff.CollectionHistory;
import cutline.diff.DocumentWrites;
import cutline.fold.Folded;
import cutline.inspect.History;
import cutline.inspect.ObjectCheck;
import cutline.inspect.Revision;
import cutline.past.ClusterAt;
import cutline.past.DocumentPiece;
import cutline.past.DocumentPieces;
import cutline.past.GroupAt;
import cutline.run.Key;
import cutline.run.KeyRange;
import cutline.run.RunReader;
import cutline.run.RunRef;
import cutline.run.Runs;
import cutline.selfcheck.FillSourceCheck;
import cutline.store.MemoryStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every time that is offered across a restore by files is exact, before and after its source has gone. */
class HistoryAcrossFilesTest {
    private static final StoreAddress OTHER = new StoreAddress("other", "", null);
    private static final int DAY = 86_400;

    private final Set<String> underLackingKey = new HashSet<>();
    private final MemoryStore store = new MemoryStore() {
        @Override
        public synchronized Optional<byte[]> get(String key) {
            requireKeyOf(key);
            return super.get(key);
        }

        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            requireKeyOf(key);
            return super.getRange(key, offset, length);
        }

        private void requireKeyOf(String object) {
            if (underLackingKey.contains(object)) {
                throw Refused.forLackOfKey("wrong key");
            }
        }
    };
    private final Archive archive = new Archive(store);
    private final ModelGroup model = new ModelGroup(archive, PLAIN, new Random(1), 600);
    private final MemoryStore otherStore = new MemoryStore();
    private final Compactor compactor = new Compactor(archive, PLAIN, 1, 50_000, 3, _ -> openOther());
    private final List<ClusterTime> times = new ArrayList<>();
    private boolean otherIsAway;

    @BeforeEach
    void backUp() {
        model.done("first", model.copy("first", 2));
        write();
    }

    @Test
    void everyTimeIsOfferedAtOnceAndOutlivesItsSource() {
        Snapshot source = model.snapshot();
        write();
        ClusterTime clean = restore("one", source);
        write();
        assertAllExact();

        compactor.settle();

        assertThat(archive.ledger().read().pins()).isEmpty();
        assertThat(group().layers().bases()).extracting(Base::time).contains(clean);
        assertAllExact();

        model.advance(7 * DAY - 1_200, 0);
        model.done("late");
        compactor.settle();
        assertThat(group().storedBases()).noneMatch(base -> base.time().isBefore(clean));
        times.removeIf(time -> time.isBefore(archive.ledger().read().floor()));
        assertAllExact();
    }

    @Test
    void thePinKeepsTheSourceUntilTheBaseIsWritten() {
        Snapshot source = model.snapshot();
        write();
        model.done("second", model.copy("second", 1));
        restore("one", source);
        model.advance(8 * DAY, 10);
        model.done("late");
        times.add(model.now());

        for (int round = 0; round < 3; round++) {
            compactor.retain();
        }

        assertThat(archive.ledger().read().floor()).isEqualTo(source.time());
        assertAllExact();
    }

    @Test
    void aPinThatComesBeforeItsFillIsKept() {
        ClusterTime restored = model.now();
        archive.ledger().pin(new AwaitedBase("one", AwaitedBase.Kind.SOURCE, PLAIN.id(), restored).name(), restored);

        compactor.settle();
        assertThat(archive.ledger().read().pins()).hasSize(1);

        for (int link = 0; link < 20; link++) {
            model.advance(2, 1);
        }
        compactor.settle();
        assertThat(archive.ledger().read().pins())
                .as("once it is clear that none comes")
                .isEmpty();
    }

    @Test
    void aSourceThatThisStoreHasAsExcludedIsNotReadAsEmpty() {
        model.markExcluded();
        ClusterTime clean = restore("one", model.snapshot());
        write();

        assertThatThrownBy(() -> model.assertExact(model.sourcesAt(clean))).isInstanceOf(Refused.class);
        assertThat(new FillSourceCheck(archive, PLAIN, new ManualClock())
                        .run(group().bases().getFirst()))
                .singleElement()
                .asString()
                .contains("as it was excluded");
        assertThat(archive.view().window().contains(clean)).isFalse();
        assertThat(archive.view().imageWantedAfter(group())).contains(clean);
    }

    @Test
    void aSecondRestoreReadsThroughTheFirst() {
        Snapshot first = model.snapshot();
        write();
        restore("one", first);
        write();
        Snapshot second = model.snapshot();
        write();
        restore("two", second);
        write();
        assertAllExact();

        GroupAt state = new GroupAt(store, model.sourcesAt(model.now()));
        KeyRange range = KeyRange.of(Runs.collection(2));
        List<Folded> all = state.documents(range).toList();
        List<KeyRange> pieces = range.cutAt(state.splitPoints(range, 40_000));
        assertThat(pieces).hasSizeGreaterThan(4);
        assertThat(pieces.stream()
                        .flatMap(piece -> state.documents(piece).toList().stream())
                        .map(Folded::key))
                .containsExactlyElementsOf(all.stream().map(Folded::key).toList());
        assertThat(state.lookup(all.stream().map(Folded::key).toList()).toList())
                .extracting(Folded::bytes)
                .containsExactlyElementsOf(all.stream().map(Folded::bytes).toList());
        assertThat(state.estimateBytes(range)).isGreaterThan(500L * all.size());

        compactor.settle();
        assertThat(archive.ledger().read().pins()).isEmpty();
        assertAllExact();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLaterRestoreByFilesFetchesEachRunOnceAndCanResumeAtAnyPiece(int earlierRestores) {
        for (int number = 0; number < earlierRestores; number++) {
            Snapshot source = model.snapshot();
            write();
            restore("restore" + number, source);
            model.advance(1_800, 1_000);
        }
        ClusterAt cluster = ClusterAt.of(archive.view(), model.now());
        KeyRange range = KeyRange.of(cluster.collections().getFirst().uuid());
        long stored = RunRef.storedBytes(cluster.group(PLAIN.shard()).runsFor(range));
        long before = store.bytesRead();
        List<byte[]> documents = new ArrayList<>();

        List<KeyRange> cuts = foldInPieces(cluster, range.from(), documents);

        assertThat(store.bytesRead() - before).isLessThanOrEqualTo(stored);
        assertThat(documents)
                .containsExactlyElementsOf(model.snapshot().documents().values());
        assertThat(cuts).hasSizeGreaterThan(8);
        for (int first = 1; first < cuts.size(); first++) {
            assertThat(foldInPieces(cluster, cuts.get(first).from(), new ArrayList<>()))
                    .isEqualTo(cuts.subList(first, cuts.size()));
        }
    }

    @Test
    void soManySlicesThatTheyNeedLocalFilesGiveTheSameDocuments() {
        restore("one", model.snapshot());
        for (int slice = 0; slice < 200; slice++) {
            model.advance(10, 10);
        }
        List<byte[]> documents = new ArrayList<>();

        assertThat(foldInPieces(ClusterAt.of(archive.view(), model.now()), KeyRange.ALL.from(), documents))
                .hasSize(1);

        assertThat(documents)
                .containsExactlyElementsOf(model.snapshot().documents().values());
    }

    private static List<KeyRange> foldInPieces(ClusterAt cluster, Key from, List<byte[]> documents) {
        List<KeyRange> cuts = new ArrayList<>();
        DocumentPieces.Options options = new DocumentPieces.Options(from, 40_000, new Budget(64 << 20, 1));
        try (DocumentPieces pieces = new DocumentPieces(cluster, PLAIN.shard(), cluster.collections(), options)) {
            for (DocumentPiece piece = pieces.take(); piece != null; piece = pieces.take()) {
                cuts.add(piece.range());
                piece.fold(
                        (bytes, offset, length) -> documents.add(Arrays.copyOfRange(bytes, offset, offset + length)));
            }
        }
        return cuts;
    }

    @Test
    void aLongImportReportsItsProgressNeverRestsAndSurvivesATakeover() {
        restoreFromOther(true, 5_000);
        BaseWriter first = baseWriterOfSmallPieces();

        first.step();
        long done = first.importProgress().bytesDone();
        first.step();

        assertThat(first.importProgress().bytesDone())
                .isStrictlyBetween(done, first.importProgress().bytesTotal());
        assertThat(first.canRest()).isFalse();
        new Compactor(archive, PLAIN, 3, 10_000, 1, _ -> openOther()).settle();
        otherStore.list("").forEach(object -> otherStore.delete(object.key()));
        assertAllExact();
    }

    @Test
    void theBaseAfterARestoreFromThisStoreCanRest() {
        restore("one", model.snapshot());
        write();
        BaseWriter writer = baseWriterOfSmallPieces();

        writer.step();

        assertThat(writer.canRest()).isTrue();
    }

    private BaseWriter baseWriterOfSmallPieces() {
        LayersWriter layers = new LayersWriter(archive.layers(PLAIN.id()).takeOver(2, "test"), () -> {});
        return new BaseWriter(archive, PLAIN, layers, 10_000, 1, _ -> openOther(), _ -> {});
    }

    @Test
    void aRestoreThatFailsAfterItsArmHoldsUpNoLaterBase() {
        Snapshot source = model.snapshot();
        model.done("second", model.copy("second", 1));
        model.arm("one", source, null, true);
        for (int hour = 0; hour < 4; hour++) {
            model.advance(3_600, 400);
        }
        ClusterTime dropped = model.now().next();
        model.dropStaging();
        for (int hour = 0; hour < 4; hour++) {
            model.advance(3_600, 400);
            times.add(model.now());
        }

        compactor.settle();

        assertThat(group().layers().bases())
                .isNotEmpty()
                .noneMatch(base -> base.time().isBefore(dropped));
        assertAllExact();
    }

    @Test
    void aLostSourceSpoilsTheTimesAfterTheSwitchAndAsksForAnImage() {
        Snapshot source = model.snapshot();
        write();
        Base second = model.copy("second", 1);
        model.done("second", second);
        ClusterTime clean = restore("one", source);
        write();
        String lost =
                group().runsOf(group().bases().getFirst().manifest()).getFirst().object();
        store.delete(lost);

        assertThat(new ObjectCheck((_, _) -> {}).check(archive.view(), List.of(new Span(model.now(), model.now()))))
                .extracting(ObjectCheck.Damage::object)
                .containsExactly(lost);
        assertThat(new FillSourceCheck(archive, PLAIN, new ManualClock()).run(second))
                .containsExactly(lost + " is gone");

        assertThat(archive.view().window().contains(clean)).isFalse();
        assertThat(archive.view().imageWantedAfter(group())).contains(clean);
        assertThat(archive.ledger().read().pins()).isEmpty();
    }

    @Test
    void aSourceUnderAKeyThatThisHostLacksIsNotGivenUp() {
        Snapshot source = model.snapshot();
        write();
        Base second = model.copy("second", 1);
        model.done("second", second);
        restore("one", source);
        write();
        underLackingKey.add(group().bases().getFirst().manifest());

        assertThatThrownBy(() -> new FillSourceCheck(archive, PLAIN, new ManualClock()).run(second))
                .hasMessage("wrong key");
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThatThrownBy(compactor::settle).hasMessage("wrong key");
        }

        assertThat(archive.withdrawals().read()).isEmpty();
        assertThat(archive.ledger().read().pins()).hasSize(1);
    }

    @Test
    void timesAfterARestoreFromAnotherStoreAreOfferedOnceThisOneHasTheDocuments() {
        ClusterTime clean = restoreFromOther(true);
        assertThatThrownBy(() -> archive.view().groupsAt(clean)).hasMessageContaining("copied from the other store");
        assertThatThrownBy(() -> model.assertExact(model.sourcesAt(clean))).isInstanceOf(Refused.class);
        assertThat(archive.view().awaitingImport()).singleElement().matches(each -> each.contains(clean));

        compactor.settle();
        otherStore.list("").forEach(object -> otherStore.delete(object.key()));

        assertAllExact();
        assertThat(archive.view().withdrawn()).isEmpty();

        model.advance(9 * DAY, 10);
        model.done("late");
        compactor.settle();
        assertThat(archive.ledger().read().dirty()).isEmpty();
    }

    /** A real switch goes on for a moment after its renames. */
    @Test
    void theWritesAcrossARestoreFromAnotherStoreAreReadWithoutThatStore() {
        ClusterTime before = model.now();
        ClusterTime renamed = restoreFromOther(true);
        archive.ledger()
                .update(ledger -> ledger.withDirty(ledger.dirty().stream()
                        .map(span -> span.operation().equals("one")
                                ? new DirtySpan("one", span.after(), renamed.next())
                                : span)
                        .toList()));
        compactor.settle();

        CollectionHistory history = new CollectionHistory(
                ClusterLog.of(archive.view(), new RunReader(store), new Span(before, model.now())), "db", "c");
        DocumentWrites writes = history.writes(history.generations().getLast()).orElseThrow();

        assertThat(writes.read(writes.range()).toList()).isNotEmpty();
    }

    @Test
    void aHistoryAcrossAPartialOneNamesOnlyTimesThatCanBeReadWithoutThatStore() {
        ClusterTime renamed = restoreFromOther(true);
        makePartialAndEndAt(renamed.next());
        compactor.settle();

        assertThat(revisionsSince(renamed.previous()))
                .extracting(Revision::time)
                .contains(renamed.next())
                .doesNotContain(renamed);
    }

    @Test
    void aHistoryHasTheWritesBetweenAPartialRestoresRenameAndItsEnd() {
        ClusterTime renamed = restore("one", model.snapshot());
        write();
        List<Revision> written =
                revisionsSince(renamed).stream().filter(Revision::exact).toList();
        makePartialAndEndAt(model.now());
        write();
        compactor.settle();

        assertThat(written).isNotEmpty();
        assertThat(revisionsSince(renamed.previous())).containsAll(written);
    }

    private void makePartialAndEndAt(ClusterTime end) {
        archive.ledger()
                .update(ledger -> ledger.withDirty(ledger.dirty().stream()
                        .flatMap(span -> span.operation().equals("one")
                                ? Stream.of(new DirtySpan("one", span.after(), end), span.partialMark())
                                : Stream.of(span))
                        .toList()));
    }

    private List<Revision> revisionsSince(ClusterTime since) {
        List<BsonValue> ids =
                IntStream.range(0, 100).<BsonValue>mapToObj(BsonInt32::new).toList();
        List<Revision> revisions = new ArrayList<>();
        new History(archive.view().amidPartialRestores(), "db", "c", ids)
                .replay(new Span(since, ClusterTime.MAX), revisions::add);
        return revisions;
    }

    @Test
    void aBackupThatOvertakesTheImportLeavesNoHole() {
        restoreFromOther(true);
        model.done("overtaking", model.copy("overtaking", 1));
        write();
        compactor.retain();
        compactor.retain();
        assertThat(archive.view().awaitingImport()).hasSize(1);

        compactor.settle();

        assertAllExact();
        assertThat(archive.view().withdrawn()).isEmpty();
    }

    @Test
    void anOutageOfTheOtherStoreLeavesNoHole() {
        restoreFromOther(true);
        otherIsAway = true;
        for (int attempt = 0; attempt < 50; attempt++) {
            assertThatThrownBy(compactor::writeBase).hasMessageContaining("does not answer");
            model.advance(60, 1);
        }

        otherIsAway = false;
        compactor.settle();

        assertAllExact();
    }

    @Test
    void oneThatLastsForHoursLeavesAHoleUntilTheNextImage() {
        ClusterTime clean = restoreFromOther(true);
        otherIsAway = true;
        assertThatThrownBy(compactor::writeBase).isInstanceOf(Failure.class);
        model.advance(2 * 3_600, 10);
        assertThatThrownBy(compactor::writeBase).isInstanceOf(Failure.class);

        assertHoleUntilTheNextImage(clean);
    }

    @Test
    void anOtherStoreThatHasGoneLeavesAHoleUntilTheNextImage() {
        ClusterTime clean = restoreFromOther(true);
        otherStore.list("").forEach(object -> otherStore.delete(object.key()));

        for (int attempt = 0; attempt < 5; attempt++) {
            assertThatThrownBy(compactor::writeBase).isInstanceOf(Failure.class);
        }

        assertHoleUntilTheNextImage(clean);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOtherStoreWhoseObjectsComeBackLeavesNoHole(boolean afterTheNextImage) {
        ClusterTime clean = restoreFromOther(true);
        List<Runnable> putBack = new ArrayList<>();
        otherStore.list("").forEach(object -> {
            byte[] bytes = otherStore.require(object.key());
            putBack.add(() -> otherStore.putIfAbsent(object.key(), bytes));
            otherStore.delete(object.key());
        });
        for (int attempt = 0; attempt < 5; attempt++) {
            assertThatThrownBy(compactor::writeBase).isInstanceOf(Failure.class);
        }

        if (afterTheNextImage) {
            compactor.settle();
            write();
            model.done("mending", model.copy("mending", 1));
            write();
            compactor.settle();
            assertThat(archive.view().window().contains(clean)).isFalse();
            write();
        }

        putBack.forEach(Runnable::run);
        compactor.settle();

        assertThat(archive.view().withdrawn()).isEmpty();
        assertThat(archive.view().window().contains(clean)).isTrue();
        assertAllExact();
    }

    @Test
    void soDoesALogThatLacksTheFill() {
        ClusterTime clean = restoreFromOther(false);

        compactor.settle();

        assertHoleUntilTheNextImage(clean);
    }

    private void assertHoleUntilTheNextImage(ClusterTime clean) {
        assertThat(archive.view().imageWantedAfter(group())).contains(clean);
        ClusterTime last = model.now();
        write();
        model.done("mending", model.copy("mending", 1));
        compactor.settle();
        times.removeIf(time -> !time.isBefore(clean) && time.isBefore(model.now()));
        write();
        assertThat(archive.view().awaitingImport()).isEmpty();
        assertThat(List.of(clean, last)).noneMatch(archive.view().window()::contains);
        assertAllExact();
    }

    private ClusterTime restoreFromOther(boolean logsFill) {
        return restoreFromOther(logsFill, 500);
    }

    private ClusterTime restoreFromOther(boolean logsFill, int documents) {
        ModelGroup other = new ModelGroup(
                new Archive(otherStore),
                new Group("h", "far", "far", Group.Role.REPLICA_SET),
                new Random(2),
                documents);
        other.done("theirs", other.copy("theirs", 1));
        other.advance(DAY, 100);
        model.arm("one", other.snapshot(), OTHER, logsFill);
        write();
        String name = new AwaitedBase("one", AwaitedBase.Kind.IMPORT, PLAIN.id(), model.now()).name();
        DirtySpan mark = new DirtySpan(name, model.now(), model.now().next());
        archive.ledger().update(ledger -> ledger.withDirty(List.of(mark)));
        model.switchTo("one", other.snapshot());
        ClusterTime clean = model.now();
        times.add(clean);
        write();
        return clean;
    }

    private ClusterTime restore(String operation, Snapshot source) {
        times.add(model.restore(operation, source, this::write));
        return model.now();
    }

    private Archive openOther() {
        if (otherIsAway) {
            throw new StoreUnavailable("connection refused", null);
        }
        return new Archive(otherStore);
    }

    private void write() {
        model.advance(1_800, 100);
        times.add(model.now());
    }

    private void assertAllExact() {
        assertThat(times).isNotEmpty().allMatch(archive.view().window()::contains);
        times.forEach(time -> model.assertExact(model.sourcesAt(time)));
    }

    private GroupView group() {
        return archive.view().group(PLAIN.id()).orElseThrow();
    }
}
