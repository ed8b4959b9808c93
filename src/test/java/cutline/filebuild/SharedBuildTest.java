package cutline.filebuild;

import static cutline.filebuild.Parcels.INDEXES;
import static cutline.filebuild.Parcels.LEFT;
import static cutline.filebuild.Parcels.parcels;
import static cutline.filebuild.StoredImages.request;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import cutline.archive.Archive;
import cutline.archive.Fill;
import cutline.archive.Group;
import cutline.base.Budget;
import cutline.base.Parallel;
import cutline.base.SystemClock;
import cutline.compaction.SecondFold;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Silence;
import cutline.filebuild.FileBuild.Means;
import cutline.filebuild.peers.Peers;
import cutline.filebuild.share.Changes;
import cutline.lab.sandbox.Await;
import cutline.store.ForwardingStore;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three whole builds with the real schedule. Whatever their peers and links do, each ends with the files of a build alone. */
@Timeout(600)
class SharedBuildTest {
    private static final int MEMBERS = 3;
    private static final long PIECE_BYTES = 64 << 10;

    @TempDir
    Path root;

    private final MemoryStore store = new MemoryStore();
    private final MemoryPeers group = new MemoryPeers(MEMBERS);
    private final List<FileBuild> builds = new CopyOnWriteArrayList<>();

    private static final class Killed extends RuntimeException {}

    /** What befalls all that member 0 sends, from some point on. */
    enum Fault {
        CLOSED_PORT,
        SLOW_LINK,
        FROZEN,
        FROZEN_STRETCHES,
        CUT_OFF,
        CORRUPT
    }

    @AfterEach
    void endGroup() {
        group.close();
        builds.forEach(FileBuild::close);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyKindOfCollectionIsRightOnMembersOfAnySpeed(long seed) {
        Random random = new Random(seed);
        Parcels.EveryKind kinds = Parcels.everyKind(store, random);
        BuildRequest request = planned(kinds.request());
        String alone = buildAlone(request);
        List<ObjectStore> stores = IntStream.range(0, MEMBERS)
                .mapToObj(_ -> slowedBy(Duration.ofMillis(random.nextInt(3) * 10L)))
                .toList();
        int first = random.nextInt(MEMBERS);

        List<BuiltFiles> built = Parallel.map(
                MEMBERS,
                List.of(0, 1, 2),
                member -> build(
                        request,
                        member,
                        stores.get(member),
                        () -> member == first || group.stretchBytesTo(member) > 0));

        for (int member = 0; member < MEMBERS; member++) {
            assertThat(built.get(member).digest()).isEqualTo(alone);
            kinds.check(folderOf(member), built.get(member));
        }
        assertThat(group.doubters()).isEmpty();
        builds.forEach(FileBuild::awaitPeers);
        assertThat(folderOf(first).toFile().list()).noneMatch(name -> name.endsWith(".spill"));
    }

    @ParameterizedTest
    @EnumSource
    void aPeerOrLinkThatFailsCostsOnlyTime(Fault fault) {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        Random random = new Random(fault.name().hashCode());
        AtomicInteger soundWrites = new AtomicInteger(20 + random.nextInt(200));
        group.suffer(write -> {
            if (write.from() == 0
                    && (fault == Fault.CLOSED_PORT
                            || soundWrites.addAndGet(write.stretches().isEmpty() ? 0 : -1) < 0)) {
                inflict(fault, write, random);
            }
        });
        assertThat(build(request, 0, store, () -> true).digest()).isEqualTo(alone);

        List<BuiltFiles> built = Parallel.map(
                2,
                List.of(1, 2),
                member -> build(request, member, store, () -> fault == Fault.CLOSED_PORT || soundWrites.get() < 0));

        for (int member = 1; member < MEMBERS; member++) {
            requireParcels(member, built.get(member - 1), alone);
        }
        assertThat(group.doubters()).isEmpty();
    }

    @Test
    void aPeerWhoseStoreHangsHoldsNobodyBack() {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        Thread hanging = Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, _) -> {})
                .start(() -> build(request, 0, store, () -> false));

        List<BuiltFiles> built =
                Parallel.map(2, List.of(1, 2), member -> build(request, member, store, () -> group.hasQueued(0)));

        hanging.interrupt();
        requireParcels(1, built.getFirst(), alone);
        requireParcels(2, built.getLast(), alone);
    }

    @Test
    void aMemberWhoseStoreHangsEndsWithWhatItsPeersHaveBuiltAndChecked() {
        BuildRequest request = storedParcels(store, SharedBuildTest::addNoise);
        String alone = buildAlone(request);

        List<BuiltFiles> built = Parallel.map(
                MEMBERS,
                List.of(0, 1, 2),
                member -> build(
                        request,
                        member,
                        store,
                        () -> member == 1 ? group.hasQueued(0) : member == 2 && group.offeredBy(2) > 0));

        assertThat(built).map(BuiltFiles::digest).containsOnly(alone);
        FileContents.checked(folderOf(0), built.getFirst().collections().getFirst());
    }

    @Test
    void aMemberWhoseStoreHangsWaitsForItIfNobodyHasMadeARepeat() {
        BuildRequest request = storedParcels(store, SharedBuildTest::addNoise);
        String alone = build(request, 0, store, () -> true).digest();
        AtomicBoolean isBack = new AtomicBoolean();

        CompletableFuture<BuiltFiles> built = CompletableFuture.supplyAsync(
                () -> build(request, 1, store, isBack::get), Thread.ofPlatform().daemon()::start);

        assertThatThrownBy(() -> built.get(7, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        isBack.set(true);
        assertThat(built.join().digest()).isEqualTo(alone);
    }

    @Test
    void aFinishedMemberIsServingWhileAPeerLacksItsStretches() {
        BuildRequest request = storedParcels(store, SharedBuildTest::addNoise);
        build(request, 0, store, () -> true);
        FileBuild finished = builds.getFirst();
        assertThat(finished.isServingPeer()).isFalse();
        CountDownLatch mayTake = new CountDownLatch(1);
        group.suffer(write -> {
            if (!write.stretches().isEmpty()) {
                Uninterruptibles.awaitUninterruptibly(mayTake);
            }
        });

        Thread taking =
                Thread.ofPlatform().daemon().start(() -> build(request, 1, store, () -> mayTake.getCount() == 0));
        Await.until("it to be serving", finished::isServingPeer);
        mayTake.countDown();
        Uninterruptibles.joinUninterruptibly(taking);

        Await.until("it to be free", () -> !finished.isServingPeer());
    }

    @Test
    void aMemberThatWasKilledGoesOnFromItsFilesAndThoseOfPeersThatHaveFinished() {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        BuildSchedule killed = (_, builder, receiver) -> {
            builder.build(receiver.stretches().subList(2, 5), receiver);
            throw new Killed();
        };
        assertThatThrownBy(new FileBuild(
                        request, store, folderOf(1), means(), new BuildMeter(), Peers.NONE, _ -> killed)::run)
                .isInstanceOf(Killed.class);
        Parallel.forEach(2, List.of(0, 2), member -> build(request, member, store, () -> true));

        requireParcels(1, build(request, 1, store, () -> group.stretchBytesTo(1) > 0), alone);
    }

    @Test
    void noTableIsFinishedWhileTheThreadThatBroughtTheLastStretchIsSaving() {
        BuildRequest request = storedParcels(store, _ -> {});
        CountDownLatch isSaving = new CountDownLatch(1);
        CountDownLatch maySave = new CountDownLatch(1);
        AtomicReference<Thread.State> finisher = new AtomicReference<>();
        BuildSchedule schedule = (context, builder, usual) -> {
            List<PlannedStretch> last = List.of(usual.stretches().getLast());
            try (Receiver receiver =
                    new Receiver(context, Map.of(0, usual.layoutOf(0)), last, new Offers(1 << 20, new Changes()), _ -> {
                        isSaving.countDown();
                        Uninterruptibles.awaitUninterruptibly(maySave);
                    })) {
                Thread bringing = Thread.ofPlatform().start(() -> builder.build(last, receiver));
                Uninterruptibles.awaitUninterruptibly(isSaving);
                Thread finishing = Thread.ofPlatform().start(receiver::complete);
                do {
                    finisher.set(finishing.getState());
                } while (finisher.get() != Thread.State.BLOCKED && finisher.get() != Thread.State.TERMINATED);
                maySave.countDown();
                List.of(bringing, finishing).forEach(Uninterruptibles::joinUninterruptibly);
            }
            throw new Killed();
        };

        assertThatThrownBy(new FileBuild(
                        request, store, folderOf(1), means(), new BuildMeter(), Peers.NONE, _ -> schedule)::run)
                .isInstanceOf(Killed.class);

        assertThat(finisher.get()).isEqualTo(Thread.State.BLOCKED);
    }

    /** Its store stands for a fold that goes wrong: one document in a hundred differs, and all checksums are sound. */
    @Test
    void aMemberThatErrsOftenIsFoundByARepeatAndThenAllBuildAlone() {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        MemoryStore wrong = new MemoryStore();
        storedParcels(
                wrong,
                all -> IntStream.range(0, all.size() / 100)
                        .forEach(place -> all.get(100 * place).put("note", new BsonString("y".repeat(200)))));
        assertThat(build(request, 0, wrong, () -> true).digest()).isNotEqualTo(alone);

        BuiltFiles second = build(
                request,
                1,
                store,
                () -> group.offeredBy(1) > 0 || group.doubters().contains(1));
        requireParcels(1, second, alone);
        BuiltFiles third = build(request, 2, store, () -> group.doubters().contains(1));

        requireParcels(2, third, alone);
    }

    /** Member 1 errs as member 0 does, so its own repeat agrees. */
    @Test
    void aMemberThatHasFinishedDiscardsItsFilesWhenAPeersRepeatDisagrees() {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        MemoryStore wrong = new MemoryStore();
        storedParcels(wrong, all -> all.forEach(each -> each.put("note", new BsonString("y".repeat(200)))));
        build(request, 0, wrong, () -> true);
        assertThat(build(request, 1, wrong, () -> group.offeredBy(1) > 0).digest())
                .isNotEqualTo(alone);
        FileBuild finished = builds.getLast();
        Thread serving = Thread.ofPlatform().daemon().start(finished::awaitPeers);

        build(
                request,
                2,
                store,
                () -> group.offeredBy(2) > 0 || group.doubters().contains(2));
        Uninterruptibles.joinUninterruptibly(serving);

        assertThat(BuiltFiles.existIn(folderOf(1))).isFalse();
        finished.close();
        builds.getLast().close();
        requireParcels(1, build(request, 1, store, () -> true), alone);
    }

    /** One bit of member 0's last document flips. Its peers repeat other stretches, and take that one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFlipThatTheRepeatsMissIsFoundByTheSecondFold(boolean flips) {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        MemoryStore wrong = new MemoryStore();
        storedParcels(wrong, all -> all.getLast().put("note", new BsonString("x".repeat(199) + (flips ? "y" : "x"))));
        int stretches = requireNonNull(request.plan()).stretches().size();

        List<BuiltFiles> built = new ArrayList<>(List.of(build(request, 0, wrong, () -> true)));
        for (int member : List.of(1, 2)) {
            built.add(build(request, member, store, () -> group.offeredBy(member) == stretches));
        }

        assertThat(group.doubters()).isEmpty();
        assertThat(built.stream().map(BuiltFiles::digest).distinct())
                .singleElement()
                .matches(digest -> digest.equals(alone) != flips);
        assertThat(differingInSecondFold(built.getLast().collections().getFirst()))
                .isEqualTo(flips ? List.of("shop.parcels") : List.of());
    }

    /** In member 0 the first and the last document swap their codes, and its first stretch reaches nobody. */
    @Test
    void aDuplicateKeyThatOneMembersMistakeMadeFailsNobody() {
        BuildRequest request = storedParcels(store, _ -> {});
        String alone = buildAlone(request);
        MemoryStore wrong = new MemoryStore();
        storedParcels(
                wrong,
                all -> all.getFirst()
                        .put("code", all.getLast().put("code", all.getFirst().get("code"))));
        build(request, 0, wrong, () -> true);
        group.suffer(write -> {
            if (write.stretches().contains(0)) {
                throw new IOException("connection reset");
            }
        });
        int others = requireNonNull(request.plan()).stretches().size() - 1;

        requireParcels(
                1,
                build(
                        request,
                        1,
                        store,
                        () -> group.offeredBy(1) >= others || group.doubters().contains(1)),
                alone);
    }

    @Test
    void aTrueDuplicateKeyFailsEveryMember() {
        BuildRequest request = storedParcels(
                store, all -> all.getLast().put("code", all.getFirst().get("code")));

        Parallel.forEach(
                MEMBERS,
                List.of(0, 1, 2),
                member -> assertThatThrownBy(() -> build(request, member, store, () -> true))
                        .hasMessageContaining("E11000 duplicate key error collection: shop.parcels index: code"));
    }

    @Test
    void aMemberWithAnotherPlanIsAskedForNothing() {
        BuildRequest request = storedParcels(store, _ -> {});
        String digest = build(request.following(Parcels.plan(store, request, 4 * PIECE_BYTES)), 0, store, () -> true)
                .digest();

        requireParcels(1, build(request, 1, store, () -> group.offeredBy(0) > 0), digest);

        assertThat(group.stretchBytesTo(1)).isZero();
    }

    private List<String> differingInSecondFold(BuiltCollection built) {
        ManualClock clock = new ManualClock();
        Control control = new Control(new MemoryTable(clock), new Silence());
        BuildChecks checks = new BuildChecks(control);
        Group shard = StoredImages.groupOf(LEFT.getFirst());
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "one",
                new UUID(1, 1),
                Parcels.ADDRESS,
                StoredImages.TIME,
                StoredImages.uuidOf(built.name()),
                List.of(shard),
                null,
                null);
        checks.begin(
                new BuildCheck(Operation.Kind.RESTORE, "one", shard, StoredImages.TIME, StoredImages.TIME.next()),
                List.of(new BuildChecks.Built(built.name(), fill, built.sum().orElseThrow())));
        SecondFold fold = new SecondFold(control, shard, _ -> new Archive(store), clock, Runnable::run);
        clock.sleep(Duration.ofMinutes(2));
        fold.look();
        fold.look();
        assertThat(checks.openOf(shard)).isEmpty();
        return checks.needingOperator().stream()
                .flatMap(check -> check.differing().stream())
                .toList();
    }

    private void inflict(Fault fault, MemoryPeers.Write write, Random random) throws IOException {
        boolean isStretch = !write.stretches().isEmpty();
        switch (fault) {
            case CLOSED_PORT, CUT_OFF -> throw new IOException("connection reset");
            case SLOW_LINK -> new SystemClock().sleep(Duration.ofMillis(write.bytes().length / 20));
            case FROZEN -> group.freeze();
            case FROZEN_STRETCHES -> {
                if (isStretch) {
                    group.freeze();
                }
            }
            case CORRUPT -> {
                if (write.bytes().length > 0 && random.nextInt(isStretch ? 40 : 100) == 0) {
                    write.bytes()[random.nextInt(write.bytes().length)] ^= (byte) (1 << random.nextInt(8));
                }
            }
        }
    }

    private void requireParcels(int member, BuiltFiles files, String digest) {
        assertThat(files.digest()).isEqualTo(digest);
        assertThat(FileContents.checked(folderOf(member), files.collections().getFirst())
                        .documents())
                .isEqualTo(Parcels.fingerprint(parcels(12_000), false));
    }

    private static BuildRequest storedParcels(ObjectStore into, Consumer<List<BsonDocument>> change) {
        List<BsonDocument> all = new ArrayList<>(parcels(12_000));
        change.accept(all);
        new StoredImages().unsharded("parcels", all).writeTo(into);
        BuildRequest request =
                new BuildRequest(Parcels.ADDRESS, StoredImages.TIME, null, List.of(request("parcels", LEFT, INDEXES)));
        return request.following(Parcels.plan(into, request, PIECE_BYTES));
    }

    /** Runs that pack very small are read whole with the catalog, and their stretches then need no store. */
    private static void addNoise(List<BsonDocument> all) {
        List<BsonDocument> noise = StoredImages.noise(all.size());
        IntStream.range(0, all.size()).forEach(place -> all.get(place).put("note", noise.get(place)));
    }

    private BuildRequest planned(BuildRequest request) {
        return request.following(Parcels.plan(store, request, PIECE_BYTES));
    }

    private String buildAlone(BuildRequest request) {
        return new FileBuild(request, store, root.resolve("alone"), means(), new BuildMeter())
                .run()
                .digest();
    }

    /** Once the member has its plan, its store is silent until {@code mayBuild}. */
    private BuiltFiles build(BuildRequest request, int member, ObjectStore from, BooleanSupplier mayBuild) {
        BuildMeter meter = new BuildMeter();
        FileBuild build = new FileBuild(
                request, gated(from, meter, mayBuild), folderOf(member), means(), meter, group.of(member));
        builds.add(build);
        return build.run();
    }

    private static ObjectStore gated(ObjectStore inner, BuildMeter meter, BooleanSupplier isOpen) {
        AtomicBoolean hasOpened = new AtomicBoolean();
        return before(inner, () -> {
            while (meter.progress().bytesTotal() > 0 && !hasOpened.get()) {
                hasOpened.compareAndSet(false, isOpen.getAsBoolean());
                new SystemClock().sleep(Duration.ofMillis(5));
            }
        });
    }

    private ObjectStore slowedBy(Duration delay) {
        return before(store, () -> new SystemClock().sleep(delay));
    }

    private static ObjectStore before(ObjectStore inner, Runnable step) {
        return new ForwardingStore(inner) {
            @Override
            protected <T> T forward(Verb verb, String key, Supplier<T> call) {
                step.run();
                return call.get();
            }
        };
    }

    private Path folderOf(int member) {
        return root.resolve("member" + member);
    }

    /** Progress is saved after every stretch. */
    private static Means means() {
        return new Means("snappy", new Budget(256 << 20, 2), PIECE_BYTES, Duration.ZERO, 0);
    }
}
