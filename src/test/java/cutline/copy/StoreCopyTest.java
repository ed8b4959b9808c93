package cutline.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import cutline.archive.Archive;
import cutline.archive.ArchiveView;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Erasure;
import cutline.archive.GroupView;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptBackup;
import cutline.archive.LogState;
import cutline.archive.Manifest;
import cutline.archive.Span;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.chain.Link;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.owner.CopyFence;
import cutline.run.RunRef;
import cutline.selfcheck.KeptBaseSearch;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.ObjectStore.Listed;
import cutline.store.RotatedKeys;
import cutline.store.StoreUnavailable;
import cutline.store.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreCopyTest {
    private static final int STEP_SECONDS = 8 * 3600;

    private final MemoryStore sourceStore = new MemoryStore();
    private final WatchedCopy copyStore = new WatchedCopy();
    private final Archive source = new Archive(sourceStore);
    private final Archive copy = new Archive(copyStore);
    private final ModelGroup group = new ModelGroup(source, ModelGroup.PLAIN, new Random(1), 200);
    private final Compactor compactor = new Compactor(source, ModelGroup.PLAIN, 1, 40_000);
    private final List<String> warnings = new ArrayList<>();
    /** Times in a dirty span or withdrawn, from before the source's log reached them. */
    private final List<ClusterTime> neverOffered = new ArrayList<>();

    private boolean mayReplace;
    private int backups;

    /** Writes take turns, so that {@code afterChange} sees every state that a kill could leave. */
    private static final class WatchedCopy extends MemoryStore {
        Consumer<String> afterChange = _ -> {};
        final MemoryStore mirror = new MemoryStore();

        @Override
        public synchronized boolean putIfAbsent(String key, byte[] bytes) {
            boolean created = super.putIfAbsent(key, bytes);
            mirror.putIfAbsent(key, bytes);
            afterChange.accept(key);
            return created;
        }

        @Override
        public synchronized void delete(String key) {
            super.delete(key);
            mirror.delete(key);
            afterChange.accept(key);
        }

        /** {@code afterChange} may use the store, and holds its monitor. */
        @Override
        public <T, R> List<R> each(Collection<T> items, Function<T, R> call) {
            return Thread.holdsLock(this) ? items.stream().map(call).toList() : super.each(items, call);
        }
    }

    @Test
    void theCopyIsExactAfterEveryWriteThroughKillsCompactionAndExpiry() {
        Random random = new Random(1);
        fullBackup();
        run();
        for (int round = 0; round < 10; round++) {
            live(random, 2 + random.nextInt(6));
            ClusterTime had = newest(copy);
            copyStore.afterChange = key -> {
                if (!key.contains(Chain.SLOTS) || random.nextInt(20) == 0) {
                    assertExactAndReaches(had);
                }
                if (random.nextInt(12) == 0) {
                    throw new StoreUnavailable("killed", null);
                }
            };
            runUntilNotKilled();
            assertThat(copy.view().window().spans())
                    .isEqualTo(source.view().window().spans());
        }
        copyStore.afterChange = _ -> {};
        assertThat(source.ledger().read().floor().seconds()).isGreaterThan(ModelGroup.START);
        backup();
        run();

        assertThat(slots(copyStore)).isEqualTo(slots(sourceStore));
        assertExactAndReaches(newest(source));
    }

    @Test
    void anImageThatCompactionHasReplacedStaysListedUntilItsHeirIsThere() {
        Base overlapping = group.copy("first", 40);
        group.done("first", overlapping);
        run();
        ClusterTime had = newest(copy);
        group.advance(STEP_SECONDS, 10);
        compactor.settle();
        assertThat(source.ledger().read().backups().getFirst().bases()).isEmpty();

        copyStore.afterChange = _ -> assertExactAndReaches(had);
        run();
    }

    @Test
    void whatCompactionRemovesDuringAPassIsReplacedByAnother() {
        fullBackup();
        for (int slice = 0; slice < 100; slice++) {
            group.advance(120, 10);
        }
        AtomicBoolean first = new AtomicBoolean(true);
        copyStore.afterChange = _ -> {
            if (first.getAndSet(false)) {
                compactor.settle();
            }
        };
        run();

        assertExactAndReaches(group.now());
        assertThat(warnings).isEmpty();
    }

    @Test
    void aRunCostsOnlyWhatIsNew() {
        fullBackup();
        live(new Random(1), 6);
        run();
        assertThat(run().objects()).isZero();

        group.advance(2, 5);
        sourceStore.resetCounts();
        assertThat(run().objects()).isOne();
        assertThat(sourceStore.bytesRead()).isLessThan(15_000);
    }

    @Test
    void keptBackupsAndErasuresGoAlong() {
        KeepPolicy daily = new KeepPolicy(Duration.ofDays(30), Duration.ZERO, Duration.ZERO);
        source.keptBackups().update(list -> list.withPolicy(daily, null));
        fullBackup();
        live(new Random(1), 28);
        run();
        ArchiveView view = copy.view();
        assertThat(view.keptBelowFloor()).isNotEmpty().isEqualTo(source.view().keptBelowFloor());
        for (KeptBackup kept : view.keptBelowFloor()) {
            group.assertExact(copyStore, view.groupsAt(kept.time()).getFirst().sourcesAt(kept.time()));
        }

        Erasure erasure = new Erasure(
                List.of("db.c"),
                List.of(),
                List.of(BsonDocument.parse("{_id: 1}")),
                ClusterTime.MIN,
                group.now(),
                group.now().instant());
        source.erasures().add(erasure);
        run();
        assertThat(copy.erasures().from(ClusterTime.MIN)).containsExactly(erasure);
    }

    @Test
    void aWipeDoesNotSpreadAndAnotherHistoryIsNotMixedIn() {
        fullBackup();
        live(new Random(1), 6);
        run();
        List<Listed> before = copyStore.list("");
        sourceStore.list("").forEach(object -> sourceStore.delete(object.key()));
        assertThatThrownBy(this::run).isInstanceOf(Refused.class).hasMessageContaining("not from this store's history");

        ModelGroup again = new ModelGroup(source, ModelGroup.PLAIN, new Random(2), 40);
        again.storeSomeHours();
        again.advance(2, 1);
        again.done("later");
        assertThatThrownBy(this::run).isInstanceOf(Refused.class).hasMessageContaining("not from this store's history");
        assertThat(copyStore.list("")).isEqualTo(before);
    }

    @Test
    void aStoreThatWasPutBackIsKnownOnceTheLinkOnWhichTheCopyEndsIsGone() {
        fullBackup();
        List<Listed> earlier = sourceStore.list("");
        group.advance(2, 5);
        group.advance(2, 5);
        run();
        List<Listed> before = copyStore.list("");
        Chain<LogState, RunRef> log = source.log(ModelGroup.PLAIN.id());
        Link<LogState, RunRef> copied = log.tail();

        sourceStore.list("").stream()
                .filter(object -> !earlier.contains(object))
                .map(Listed::key)
                .forEach(sourceStore::delete);
        ChainWriter<LogState, RunRef> successor = log.takeOver(2, "successor");
        for (int link = 0; link < 4; link++) {
            successor.commit(successor.state(), List.of(), List.of());
        }
        sourceStore.delete(log.linkKey(copied.index()));

        assertThatThrownBy(this::run).isInstanceOf(Refused.class).hasMessageContaining("not from this store's history");
        assertThat(copyStore.list("")).isEqualTo(before);
    }

    @Test
    void aStoreThatWentBackWithItsTokensIsAnotherHistory() {
        fullBackup();
        Archive putBack = new Archive(snapshotOf(sourceStore));
        takeTurn(source, 9, 2);
        run();
        List<Listed> before = copyStore.list("");
        takeTurn(putBack, 2, 6);
        deleteLinkOnWhichTheCopyEnds(putBack);

        assertThatThrownBy(() -> run(putBack, copy))
                .isInstanceOf(Refused.class)
                .hasMessageContaining("not from this store's history");
        assertThat(copyStore.list("")).isEqualTo(before);
    }

    @Test
    void aStoreThatBeganAsACopyShowsThatAnOlderCopyHasItsHistory() {
        fullBackup();
        group.advance(2, 5);
        run();
        group.advance(60, 5);
        takeTurn(source, 2, 2);
        compactor.settle();
        deleteLinkOnWhichTheCopyEnds(source);

        run(movedFrom(source), copy);

        assertExactAndReaches(group.now());
    }

    private static void takeTurn(Archive archive, long token, int links) {
        ChainWriter<LogState, RunRef> holder =
                archive.log(ModelGroup.PLAIN.id()).takeOver(token, "holder " + token);
        for (int link = 0; link < links; link++) {
            holder.commit(holder.state(), List.of(), List.of());
        }
    }

    private void deleteLinkOnWhichTheCopyEnds(Archive archive) {
        archive.store().delete(tailsOf(copy).getFirst());
    }

    @Test
    void aTakeoverAfterTheCopysEndIsNoOtherHistory() {
        fullBackup();
        group.advance(2, 5);
        run();
        Chain<LogState, RunRef> log = source.log(ModelGroup.PLAIN.id());
        long copied = log.tail().index();
        group.advance(60, 5);
        log.takeOver(2, "successor");
        compactor.settle();
        sourceStore.delete(log.linkKey(copied));

        run();

        assertExactAndReaches(group.now());
    }

    @Test
    void aCopyThatWouldLoseEveryTimeAsksFirst() {
        fullBackup();
        run();
        ClusterTime had = newest(copy);
        live(new Random(1), 24);
        assertThatThrownBy(this::run).hasMessage("kept");
        assertExactAndReaches(had);

        mayReplace = true;
        run();
        assertExactAndReaches(group.now());
    }

    @Test
    void damageIsNotCopiedAndStopsTheCopyUntilItsTimesAreWithdrawn() {
        fullBackup();
        run();
        ClusterTime had = newest(copy);
        group.advance(2, 5);
        Base image = fullBackup();
        String run =
                new Manifest(sourceStore, image.manifest()).runs().getFirst().object();
        byte[] bytes = sourceStore.require(run);
        bytes[10] ^= 1;
        sourceStore.overwrite(run, bytes);

        assertThatThrownBy(this::run).isInstanceOf(Failure.class).hasMessageContaining(run);
        assertThat(newest(copy)).isEqualTo(had);

        BadHistory bad = new BadHistory(ModelGroup.PLAIN.id(), BadHistory.Kind.DAMAGED, had, image.time());
        source.withdrawals().report(bad, null, "damaged", had.instant());
        group.advance(2, 5);
        fullBackup();
        run();
        assertThat(warnings).singleElement().asString().contains(run);
        assertThat(copyStore.get(run)).isEmpty();
        assertExactAndReaches(group.now());
    }

    @Test
    void whatTheCopyHasLostIsCopiedAgain() {
        Base image = fullBackup();
        run();
        List<String> runs = new Manifest(sourceStore, image.manifest())
                .runs().stream().map(run -> run.object()).toList();
        copyStore.delete(runs.getFirst());
        copyStore.overwrite(runs.getLast(), new byte[3]);
        backup();

        assertThat(run().objects()).isEqualTo(2);
        assertExactAndReaches(group.now());
    }

    @Test
    void aCopyWhoseRunWasKilledAtAnyWriteCanBeMovedTo() {
        fullBackup();
        run();
        ClusterTime had = newest(copy);
        live(new Random(1), 2);
        List<MemoryStore> leftByAKill = new ArrayList<>();
        copyStore.afterChange = _ -> leftByAKill.add(snapshotOf(copyStore.mirror));
        run();

        for (MemoryStore store : leftByAKill) {
            new CopyFence(store).takeOver();
            Archive moved = new Archive(store);
            GroupView held = moved.view().groups().getFirst();
            assertThat(newest(moved)).isIn(had, newest(source));
            assertThat(held.layers().nextLogLink())
                    .isLessThanOrEqualTo(held.logTail().index() + 1);
            group.assertExact(store, held.sourcesAt(newest(moved)));
            assertThatCode(() -> writeAsAgents(moved)).doesNotThrowAnyException();
        }
    }

    @Test
    void aRunThatIsPausedAtAnyWriteSpoilsNothingOfAClusterThatMovesIn() {
        fullBackup();
        run();
        MemoryStore before = snapshotOf(copyStore);
        // Far enough for the run to bring slots and links under the numbers that the agents would use next.
        live(new Random(1), 2);
        for (int slice = 0; slice < 12; slice++) {
            group.advance(2, 3);
        }

        for (int pauseAt = 1; ; pauseAt++) {
            WatchedCopy store = new WatchedCopy();
            before.list("").forEach(object -> store.putIfAbsent(object.key(), before.require(object.key())));
            Archive moved = new Archive(store);
            Map<String, byte[]> written = new HashMap<>();
            List<String> tails = new ArrayList<>();
            AtomicInteger writesLeft = new AtomicInteger(pauseAt);
            store.afterChange = _ -> {
                if (writesLeft.decrementAndGet() == 0) {
                    new CopyFence(moved.store()).takeOver();
                    writeAsAgents(moved).forEach(key -> written.put(key, store.require(key)));
                    tails.addAll(tailsOf(moved));
                }
            };
            Throwable end = catchThrowable(() -> run(new Archive(store)));
            if (writesLeft.get() > 0) {
                return;
            }

            assertThat(Optional.ofNullable(end).stream()).allMatch(Refused.class::isInstance);
            assertThat(tailsOf(moved)).isEqualTo(tails);
            written.forEach((key, bytes) -> assertThat(store.get(key)).as(key).contains(bytes));
            assertThatThrownBy(() -> run(new Archive(store))).hasMessageContaining("a cluster has moved to this copy");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timesThatANewLedgerAddsAreWithdrawnBeforeItComes(boolean anotherIsPutBack) {
        fullBackup();
        ClusterTime early = group.now();
        group.advance(5, 3);
        source.withdrawals().withdraw(new Withdrawal(early, early.next(), null, "wrong", early.instant(), null));
        source.ledger().beginDirty("restore", group.now());
        group.advance(5, 3);
        ClusterTime clean = group.now();
        group.advance(5, 3);
        ClusterTime bad = group.now();
        group.advance(5, 3);
        run();
        source.withdrawals().withdraw(new Withdrawal(clean, bad, null, "wrong", bad.instant(), null));
        source.ledger().endDirty(clean);
        if (anotherIsPutBack) {
            source.withdrawals().reverse(early, early.next(), null);
        }
        neverOffered.add(bad);

        copyStore.afterChange = _ -> assertExactAndReaches(early);
        run();
        run();

        assertThat(copy.withdrawals().read()).isEqualTo(source.withdrawals().read());
    }

    @Test
    void aCopyGoesOnFromTheStoreThatItsClusterHasMovedToButNotFromAnothersCopy() {
        fullBackup();
        run();
        group.advance(5, 3);
        backup();
        Archive stranger = new Archive(new MemoryStore());
        ModelGroup other = new ModelGroup(stranger, ModelGroup.PLAIN, new Random(2), 40);
        other.storeSomeHours();
        Stream.of("a", "b", "c").forEach(other::done);

        assertThatThrownBy(() -> run(movedFrom(stranger), copy)).hasMessageContaining("the copy's ledger/");
        run(movedFrom(source), copy);

        assertExactAndReaches(group.now());
    }

    private Archive movedFrom(Archive left) {
        Archive moved = new Archive(new MemoryStore());
        run(left, moved);
        new CopyFence(moved.store()).takeOver();
        return moved;
    }

    @Test
    void aStoreIsNoCopyOfItself() {
        fullBackup();
        List<Listed> before = sourceStore.list("");

        assertThatThrownBy(() -> run(source)).hasMessageContaining("is the store itself");
        assertThat(sourceStore.list("")).isEqualTo(before);
    }

    @Test
    void aRunThatHasChangedInTheCopyIsCopiedAgain() {
        Base image = fullBackup();
        run();
        String run =
                new Manifest(sourceStore, image.manifest()).runs().getFirst().object();
        List<String> keys = List.of(run, image.manifest(), Stores.FIRST_LEDGER);
        keys.forEach(this::flipInCopy);

        run();

        assertThat(keys).allSatisfy(key -> assertThat(copyStore.require(key)).isEqualTo(sourceStore.require(key)));
        assertThat(warnings).singleElement().asString().contains("damaged in the copy");
    }

    @Test
    void runsThatEachReadOneObjectBackReachAllOfThem() {
        fullBackup();
        run();
        long objects =
                copyStore.list("").stream().filter(object -> object.size() > 0).count();

        for (int round = 0; round < 2; round++) {
            List<String> slots = slots(copyStore);
            slots.forEach(this::flipInCopy);
            List<String> mended = new ArrayList<>();
            try (Transfers transfers = new Transfers(sourceStore, copyStore, (_, _) -> {})) {
                for (int runs = 0; runs < objects; runs++) {
                    List<String> some = new Scrub(sourceStore, copyStore, transfers, 1).run();
                    assertThat(some).hasSizeLessThan(2);
                    mended.addAll(some);
                }
            }
            assertThat(mended).containsExactlyInAnyOrderElementsOf(slots);
        }
    }

    @Test
    void anObjectUnderAKeyThatThisHostLacksIsNotReplaced(@TempDir Path folder) throws IOException {
        String object = fullBackup().manifest();
        MemoryStore raw = new MemoryStore();
        RotatedKeys keys = RotatedKeys.over(raw, folder);
        keys.ahead().create(object, sourceStore.require(object));
        byte[] sealed = raw.require(object);

        try (Transfers transfers = new Transfers(sourceStore, keys.behind(), (_, _) -> {})) {
            assertThatThrownBy(() -> new Scrub(sourceStore, keys.behind(), transfers, Long.MAX_VALUE).run())
                    .hasMessageContaining("wrong key");
        }
        assertThat(raw.require(object)).isEqualTo(sealed);
    }

    @Test
    void anOldWithdrawalDoesNotExcuseNewDamage() {
        Base first = fullBackup();
        BadHistory bad = new BadHistory(
                ModelGroup.PLAIN.id(), BadHistory.Kind.DAMAGED, first.time().previous(), first.time());
        source.withdrawals().report(bad, null, "lost", first.time().instant());
        group.advance(2, 5);
        fullBackup();
        run();
        ClusterTime had = newest(copy);
        group.advance(2, 5);
        String lost = new Manifest(sourceStore, fullBackup().manifest())
                .runs()
                .getFirst()
                .object();
        sourceStore.delete(lost);

        assertThatThrownBy(this::run).isInstanceOf(Failure.class).hasMessageContaining(lost);
        assertThat(newest(copy)).isEqualTo(had);
    }

    @Test
    void aLostKeptBackupStopsTheCopyOnlyUntilItIsWithdrawn() {
        KeepPolicy daily = new KeepPolicy(Duration.ofDays(30), Duration.ZERO, Duration.ZERO);
        source.keptBackups().update(list -> list.withPolicy(daily, null));
        fullBackup();
        live(new Random(1), 28);
        String manifest = source.view()
                .keptBelowFloor()
                .getFirst()
                .outcome()
                .bases()
                .getFirst()
                .manifest();
        sourceStore.delete(manifest);
        assertThatThrownBy(this::run).isInstanceOf(Failure.class).hasMessageContaining(manifest);

        new KeptBaseSearch(source, ModelGroup.PLAIN, new SystemClock()).missing();
        run();

        assertThat(warnings).singleElement().asString().contains(manifest);
        assertThat(copy.view().restorable()).isEqualTo(source.view().restorable());
    }

    @Test
    void theCopyOutlastsDamageToTheNewestLinksAndHasTheFirstLedger() {
        fullBackup();
        live(new Random(1), 2);
        run();
        tailsOf(copy).forEach(key -> copyStore.overwrite(key, new byte[30]));

        assertThat(newest(copy)).isEqualTo(newest(source));
        assertThat(copyStore.get(Stores.FIRST_LEDGER)).contains(sourceStore.require(Stores.FIRST_LEDGER));
        live(new Random(2), 2);
        run();
        assertExactAndReaches(group.now());
    }

    /** Takes both chains over, and commits more slots than a run brings. Returns their keys. */
    private static List<String> writeAsAgents(Archive archive) {
        String id = ModelGroup.PLAIN.id();
        return Stream.concat(fill(archive.log(id)).stream(), fill(archive.layers(id)).stream())
                .toList();
    }

    private static <S extends Record> List<String> fill(Chain<S, RunRef> chain) {
        ChainWriter<S, RunRef> writer = chain.takeOver(chain.tail().token() + 1, "agent");
        List<String> slots =
                Stream.generate(() -> writer.put(new byte[] {1})).limit(50).toList();
        writer.commit(writer.state(), List.of(), slots);
        return slots;
    }

    private static List<String> tailsOf(Archive archive) {
        String id = ModelGroup.PLAIN.id();
        return Stream.of(archive.log(id), archive.layers(id))
                .map(chain -> chain.linkKey(chain.tail().index()))
                .toList();
    }

    private static MemoryStore snapshotOf(ObjectStore store) {
        MemoryStore snapshot = new MemoryStore();
        store.list("").forEach(object -> snapshot.putIfAbsent(object.key(), store.require(object.key())));
        return snapshot;
    }

    private void live(Random random, int steps) {
        for (int step = 0; step < steps; step++) {
            group.advance(STEP_SECONDS, 10);
            switch (random.nextInt(6)) {
                case 0 -> fullBackup();
                case 1 -> {
                    source.ledger().beginDirty("restore-" + group.now(), group.now());
                    neverOffered.add(group.now().next());
                    group.advance(5, 3);
                    source.ledger().endDirty(group.now());
                }
                case 2 -> {
                    ClusterTime bad = group.now().next();
                    source.withdrawals().withdraw(new Withdrawal(group.now(), bad, null, "wrong", bad.instant(), null));
                    neverOffered.add(bad);
                    group.advance(5, 3);
                }
                default -> {}
            }
            if (step % 2 == 1) {
                backup();
                compactor.settle();
            }
        }
        group.advance(2, 3);
        group.advance(2, 3);
    }

    private void flipInCopy(String key) {
        byte[] changed = copyStore.require(key).clone();
        changed[changed.length / 2] ^= 1;
        copyStore.overwrite(key, changed);
    }

    private Base fullBackup() {
        String id = "backup-" + backups++;
        Base image = group.copy(id, 3);
        group.done(id, image);
        return image;
    }

    private void backup() {
        group.done("backup-" + backups++);
    }

    private void assertExactAndReaches(ClusterTime time) {
        ArchiveView view = new Archive(copyStore.mirror).view();
        assertThat(view.window().contains(time))
                .as("%s is still restorable", time)
                .isTrue();
        assertThat(neverOffered).noneMatch(view.window()::contains);
        List<Span> spans = view.window().spans();
        for (ClusterTime each :
                List.of(spans.getFirst().from(), time, spans.getLast().to())) {
            group.assertExact(copyStore.mirror, view.groupsAt(each).getFirst().sourcesAt(each));
        }
    }

    @Test
    void theTailOfAnEarlierRunIsNotKeptAsAStandIn() {
        fullBackup();
        group.advance(1, 5);
        run();
        Chain<LogState, RunRef> log = copy.log(ModelGroup.PLAIN.id());
        String namingIds = log.linkKey(log.tail().index());
        for (int step = 0; step < 4; step++) {
            group.advance(STEP_SECONDS, 5);
        }
        compactor.settle();

        for (int round = 0; round < 3; round++) {
            group.done("with the log at rest " + round);
            run();
        }

        assertThat(copyStore.list(namingIds)).isEmpty();
    }

    private void runUntilNotKilled() {
        for (int runs = 0; runs < 200; runs++) {
            try {
                run();
                return;
            } catch (StoreUnavailable killed) {
                // The next run goes on from there.
            }
        }
        throw new AssertionError("no run finished");
    }

    private StoreCopy.Copied run() {
        return run(copy);
    }

    private StoreCopy.Copied run(Archive into) {
        return run(source, into);
    }

    private StoreCopy.Copied run(Archive from, Archive into) {
        return new StoreCopy(from, into, new StoreCopy.Watcher() {
                    @Override
                    public void progress(long bytesDone, long bytesFound) {}

                    @Override
                    public void warn(String message) {
                        warnings.add(message);
                    }

                    @Override
                    public void beforeReplacing(ClusterTime copyEnd, ClusterTime sourceFloor) {
                        if (!mayReplace) {
                            throw new Refused("kept");
                        }
                    }
                })
                .run();
    }

    private static ClusterTime newest(Archive archive) {
        return archive.view().window().spans().getLast().to();
    }

    private static List<String> slots(ObjectStore store) {
        return store.list("").stream()
                .filter(object -> object.key().contains(Chain.SLOTS) && object.size() > 0)
                .map(Listed::key)
                .toList();
    }
}
