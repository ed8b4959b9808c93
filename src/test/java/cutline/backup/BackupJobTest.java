package cutline.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.archive.AwaitedBase;
import cutline.archive.BadHistory;
import cutline.archive.Base;
import cutline.archive.Group;
import cutline.archive.GroupView;
import cutline.archive.Manifest;
import cutline.archive.Outcome;
import cutline.base.ClusterTime;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.fold.Unfoldable;
import cutline.image.ImageRequest;
import cutline.job.HeldLease;
import cutline.job.JobAttempt;
import cutline.kit.ExpectedFailure;
import cutline.kit.Given;
import cutline.owner.UnprovenCopies;
import cutline.selfcheck.AmbiguityCheck;
import cutline.selfcheck.DamageSearch;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupJobTest {
    private static final String ID = "b1";
    private static final UUID UNSTORED = new UUID(7, 7);

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Archive archive = new Archive(new MemoryStore());
    private final ModelGroup model = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);

    @Test
    void aCollectionThatIsIncludedAfterItsGroupWasDoneIsCopiedByThatBackup() {
        archive.exclusions().set(List.of("shop.orders"));
        model.done("first", model.copy("first", 1));

        Outcome outcome = backUp(new IncludingLate());

        assertThat(outcome.isDone()).isTrue();
        assertThat(outcome.bases()).hasSize(1);
        assertThat(outcome.reason()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAmbiguousUpdateThatTheLogPassedOverHasItsGroupCopiedByThatBackup(boolean justBeforeTheCut) {
        model.done("first", model.copy("first", 1));
        ClusterTime before = model.now();
        Runnable update = ambiguousUpdateOnce();
        if (!justBeforeTheCut) {
            update.run();
        }

        Outcome outcome = backUp(new ModelSource(update));

        model.assertExact(model.sourcesAt(outcome.time()));
        assertThat(archive.view().withdrawn()).singleElement().satisfies(withdrawal -> {
            assertThat(withdrawal.only()).isEqualTo("db.c");
            assertThat(withdrawal.after()).isGreaterThanOrEqualTo(before);
            assertThat(withdrawal.through()).isLessThan(outcome.time());
        });
    }

    @Test
    void itCostsNoEarlierSecondAndNoReaderOfAnotherDocument() {
        model.done("first", model.copy("first", 1));
        model.unsetUnexamined(21, "a: 1");
        model.advance(2, 1);
        ClusterTime before = model.now();
        model.unsetUnexamined(22, "a: 1, a: 2");
        ClusterTime between = model.now();
        model.unsetUnexamined(20, "a: 1, a: 2");

        backUp(new ModelSource(() -> {}));

        List<String> names = List.of("db.c");
        assertThat(archive.view().window().contains(before)).isTrue();
        assertThat(archive.view().about(names).window().contains(between)).isFalse();
        assertThat(archive.view().aboutDocumentsOf(names).window().contains(between))
                .isTrue();
        assertThatThrownBy(() -> model.assertExact(model.sourcesAt(between))).isInstanceOf(Unfoldable.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "delete", "copy"})
    void itsTimesAreWithdrawnWhateverHasHiddenItSince(String next) {
        model.done("first", model.copy("first", 1));
        model.unsetUnexamined(20, "a: 1, a: 2");
        ClusterTime inDoubt = model.now();
        switch (next) {
            case "drop" -> model.dropAndCreate();
            case "delete" -> model.deleteAllBut(0);
            default -> model.advance(1, 1);
        }

        Outcome outcome = backUp(new ModelSource(() -> {}), next.equals("copy"));

        assertThat(archive.view().window().contains(inDoubt)).isFalse();
        assertThat(archive.view().window().contains(outcome.time())).isTrue();
        model.assertExact(model.sourcesAt(outcome.time()));
    }

    @Test
    @ExpectedFailure("An ambiguous update that the log passed over costs its collection every time until the next copy")
    void itCostsNoTimeAtWhichItsDocumentIsGone() {
        model.done("first", model.copy("first", 1));
        model.unsetUnexamined(20, "a: 1, a: 2");
        model.deleteAllBut(0);
        ClusterTime gone = model.now();
        model.advance(2, 1);
        Verify.verify(archive.view().window().contains(gone));

        Given.that(() -> backUp(new ModelSource(() -> {})));

        Given.that(() -> model.assertExact(model.sourcesAt(gone)));
        assertThat(archive.view().window().contains(gone)).isTrue();
    }

    @Test
    void aCatalogThatDiffersOnlyAtTheCutHasItsGroupCopiedBeforeTheBackupIsDone() {
        model.done("first", model.copy("first", 1));
        ClusterTime lastGood = model.now();
        List<ClusterTime> cuts = new ArrayList<>();

        Outcome outcome = backUp(new ModelSource(() -> {}) {
            @Override
            public boolean catalogsAgree(ClusterTime cut, Supplier<List<CutShare>> shares, HeldLease heldLease) {
                cuts.add(cut);
                BadHistory bad = new BadHistory(group().id(), BadHistory.Kind.WRONG, lastGood, cut);
                return shares.get().getFirst().copied()
                        || !archive.withdrawals().report(bad, "db.c", "an index", clock.now());
            }
        });

        assertThat(outcome.bases()).hasSize(1);
        assertThat(cuts).hasSize(2).endsWith(outcome.time());
        assertThat(archive.view().window().contains(cuts.getFirst())).isFalse();
    }

    @Test
    void soHasOneThatCameAfterItsNewImage() {
        Runnable update = ambiguousUpdateOnce();

        model.assertExact(model.sourcesAt(backUp(new ModelSource(update)).time()));
    }

    @Test
    void oneAmongMoreThanTheLogCanListIsFoundToo() {
        model.done("first", model.copy("first", 1));
        for (int id = 20; id < 60; id++) {
            model.unsetUnexamined(id, id == 21 ? "a: 1, a: 2" : "a: 1");
            model.advance(100, 1);
        }

        model.assertExact(model.sourcesAt(backUp(new ModelSource(() -> {})).time()));
    }

    @Test
    void anOrdinaryUpdateThatTheLogPassedOverCostsNoCopy() {
        model.done("first", model.copy("first", 1));
        model.unsetUnexamined(20, "a: 1");

        Outcome outcome = backUp(new ModelSource(() -> {}));

        model.assertExact(model.sourcesAt(outcome.time()));
        assertThat(outcome.bases()).isEmpty();
        assertThat(archive.withdrawals().read()).isEmpty();
    }

    @Test
    void updatesThatTheLogPassedOverAreNotLookedUpWhereNoDocumentIsIrregular() {
        model.done("first", model.copy("first", 1));
        ClusterTime before = model.now();
        model.unsetUnexamined(20, "a: [1, {a: 2}]");
        GroupView group = archive.view().groups().getFirst();
        // A look at any of them would report the loss.
        group.logRuns(before, model.now()).all().forEach(run -> archive.store().delete(run.object()));

        assertThat(new AmbiguityCheck(archive, group, group.bases().getFirst(), model.now(), clock)
                        .ofUpdatesAfter(before))
                .isEmpty();
    }

    @Test
    void damageThatTheSelfCheckReportsFirstHasItsGroupCopiedToo() {
        Base image = model.copy("first", 1);
        model.done("first", image);
        String lost = archive.view()
                .groups()
                .getFirst()
                .runsOf(image.manifest())
                .getFirst()
                .object();

        Outcome outcome = backUp(new ModelSource(() -> {}) {
            @Override
            public List<String> compareCatalog(HeldLease heldLease) {
                archive.store().delete(lost);
                new DamageSearch(archive, ModelGroup.PLAIN, new ManualClock()).missing();
                throw new MissingObject(lost);
            }
        });

        assertThat(outcome.bases()).hasSize(1);
        model.assertExact(model.sourcesAt(outcome.time()));
    }

    @Test
    void aCollectionThatClientsSeeAndNoCopyHasFailsTheBackupAndIsWithdrawn() {
        model.done("first", model.copy("first", 1));

        Outcome outcome = backUp(new Seen(_ -> showing(UNSTORED)));

        assertThat(outcome.isDone()).isFalse();
        assertThat(outcome.reason()).contains("clients see db.seen on set", "even after a new copy");
        assertThat(archive.view().withdrawn()).isNotEmpty().allMatch(each -> "db.seen".equals(each.only()));
        assertThat(archive.view().window().contains(model.now())).isFalse();
    }

    @Test
    void oneThatOnlyASingleCutLacksCostsNothing() {
        model.done("first", model.copy("first", 1));

        Outcome outcome = backUp(
                new Seen(cut -> showing(cut == 0 ? UNSTORED : model.snapshot().collection())));

        assertThat(outcome.isDone()).isTrue();
        assertThat(outcome.bases()).isEmpty();
        assertThat(archive.withdrawals().read()).isEmpty();
    }

    @Test
    void aNewImageWhoseCatalogCannotBeReadBackIsCopiedAgain() {
        Outcome outcome = backUp(new Seen(_ -> showing(model.snapshot().collection())) {
            private boolean spoiled;

            @Override
            public Base copy(ImageRequest request, HeldLease heldLease) {
                Base image = super.copy(request, heldLease);
                if (!spoiled) {
                    spoiled = true;
                    String catalog = new Manifest(archive.store(), image.manifest())
                            .runs()
                            .getFirst()
                            .object();
                    byte[] zeros = new byte[archive.store().require(catalog).length];
                    archive.store().delete(catalog);
                    archive.store().create(catalog, zeros);
                }
                return image;
            }
        });

        model.assertExact(model.sourcesAt(outcome.time()));
    }

    @ParameterizedTest
    @CsvSource({"true, false, false", "false, true, false", "false, false, true"})
    void aRouterWithOtherHostsFailsTheBackupOnlyIfAnotherSetHasOrHadTheName(
            boolean answers, boolean wasKnown, boolean done) {
        model.done("first", model.copy("first", 1));
        if (wasKnown) {
            archive.ledger().register(new Group("earlier", "set", "set", Group.Role.SHARD));
        }
        ClientView seen =
                new ClientView(Map.of(), List.of(new ClientView.Misroute("router", "set", List.of("old"), answers)));

        assertThat(backUp(new Seen(_ -> seen)).isDone()).isEqualTo(done);
        assertThat(archive.view().window().contains(model.now())).isEqualTo(done);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 0", "true, false, 1", "false, true, 1"})
    void aFullCopyMustNotBeLostOnlyAfterARestartOrAnExclusion(boolean restarted, boolean excluded, int noted) {
        model.done("first", model.copy("first", 1));

        backUp(
                new ModelSource(() -> {}) {
                    @Override
                    public boolean hasRunSince(ClusterTime time) {
                        return !restarted;
                    }

                    @Override
                    public long exclusionsVersion() {
                        archive.exclusions().set(excluded ? List.of("shop.orders") : List.of());
                        return archive.exclusions().read().version();
                    }
                },
                true);

        assertThat(new Rows<>(control.table(), "unproven-copies", UnprovenCopies.Notes.class)
                        .value(Rows.ONLY)
                        .orElseThrow()
                        .copies())
                .hasSize(noted);
    }

    @ParameterizedTest
    @CsvSource({
        "SOURCE, true, AT_NOT_BEFORE",
        "SOURCE, false, PRESENT",
        "IMPORT, true, PRESENT",
        "IMPORT, false, PRESENT"
    })
    void aShardIsCopiedAsItJoinedUnlessItsLogMayLackRestoredDocumentsSince(
            AwaitedBase.Kind kind, boolean restoredBefore, ImageRequest.Times expected) {
        ModelGroup.Snapshot past = model.snapshot();
        ClusterTime joined = ClusterTime.of(ModelGroup.START + 100, 0);
        if (!restoredBefore) {
            model.startLogAt(joined);
        }
        model.arm("restore", past, null, true);
        model.switchTo("restore", past);
        archive.ledger().pin(new AwaitedBase("restore", kind, ModelGroup.PLAIN.id(), past.time()).name(), past.time());
        if (restoredBefore) {
            model.startLogAt(joined);
        }
        List<ImageRequest> requests = new ArrayList<>();

        backUp(new ModelSource(() -> {}) {
            @Override
            public boolean joinedAt(ClusterTime time) {
                return time.equals(joined);
            }

            @Override
            public Base copy(ImageRequest request, HeldLease heldLease) {
                requests.add(request);
                return super.copy(request, heldLease);
            }
        });

        assertThat(requests).singleElement().satisfies(request -> {
            assertThat(request.notBefore()).isEqualTo(joined);
            assertThat(request.times()).isEqualTo(expected);
        });
    }

    private static ClientView showing(UUID collection) {
        return new ClientView(Map.of(ModelGroup.PLAIN.shard(), Map.of(collection, "db.seen")), List.of());
    }

    private Runnable ambiguousUpdateOnce() {
        AtomicBoolean made = new AtomicBoolean();
        return () -> {
            if (!made.getAndSet(true)) {
                model.unsetUnexamined(20, "a: 1, a: 2");
            }
        };
    }

    private Outcome backUp(Source source) {
        return backUp(source, false);
    }

    private Outcome backUp(Source source, boolean full) {
        control.settings()
                .put(
                        Rows.ONLY,
                        new Settings(new StoreAddress("bucket", "", null), null, Duration.ofDays(7), true, null));
        Operation backup = Backups.operation(ID, "ann", clock.now(), new BackupRequest(full, 0));
        Backups.start(control, backup);
        HeldLease lease = new HeldLease(
                control,
                clock,
                control.leases().claim(ID, ModelGroup.PLAIN, "host", "run").orElseThrow());
        assertThat(new JobAttempt(new BackupJob(backup, source, control, archive, clock), lease).run())
                .isTrue();
        return archive.outcome(ID).orElseThrow();
    }

    /** It is given the number of each cut. */
    private class Seen extends ModelSource {
        private final IntFunction<ClientView> views;
        private int cuts;

        Seen(IntFunction<ClientView> views) {
            super(() -> {});
            this.views = views;
        }

        @Override
        public ClientView clientViewAt(ClusterTime time) {
            return views.apply(cuts++);
        }
    }

    /** The list is emptied while the leader waits for the shards. */
    private final class IncludingLate extends ModelSource {
        IncludingLate() {
            super(() -> archive.exclusions().set(List.of()));
        }

        @Override
        public long exclusionsVersion() {
            return archive.exclusions().read().version();
        }

        @Override
        public boolean lacksIncludedCollection(ClusterTime time, HeldLease heldLease) {
            return archive.exclusions().read().names().isEmpty();
        }
    }

    private class ModelSource implements Source {
        private final Runnable beforeTheCut;
        private int copies;

        ModelSource(Runnable beforeTheCut) {
            this.beforeTheCut = beforeTheCut;
        }

        @Override
        public List<String> shards() {
            beforeTheCut.run();
            return List.of();
        }

        @Override
        public Group group() {
            return ModelGroup.PLAIN;
        }

        @Override
        public ClusterTime freshTime() {
            model.advance(1, 1);
            return model.now();
        }

        @Override
        public void requireRestorable(HeldLease heldLease) {}

        @Override
        public List<String> compareCatalog(HeldLease heldLease) {
            return List.of();
        }

        @Override
        public Base copy(ImageRequest request, HeldLease heldLease) {
            return model.copy("model" + copies++, 1);
        }
    }
}
