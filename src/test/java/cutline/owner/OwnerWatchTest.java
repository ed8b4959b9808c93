package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.Erasure;
import cutline.archive.LogPosition;
import cutline.archive.LogState;
import cutline.base.ClusterTime;
import cutline.chain.ChainWriter;
import cutline.compaction.ModelGroup;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.EarlierStores;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.owner.OwnerCheck.Kind;
import cutline.run.RunRef;
import cutline.store.MemoryStore;
import cutline.store.ObjectStore;
import cutline.store.StoreAddress;
import cutline.store.StoreUnavailable;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with the owner's id and host names, whose oplog lacks the end of the stored log. */
class OwnerWatchTest {
    private static final StoreAddress ADDRESS = new StoreAddress("bucket", "", null);
    private static final StoreAddress NEXT = new StoreAddress("bucket", "next", "http://127.0.0.1:1");

    private final ManualClock clock = new ManualClock();
    private final Archive archive = new Archive(new GuardedStore(new MemoryStore(), this::requireStore));
    private final ModelGroup original = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final Copy copy = new Copy();
    private final ChainWriter<LogState, RunRef> log = backUp();
    private Lineage lineage = Lineage.LACKS;
    private Site site = new Site("log", "first machine", true);
    private long term = 1;
    private boolean storeRefusesWrites;
    private boolean wasApproved = true;
    private Runnable atTheMove = () -> {};
    private Runnable whileJudging = () -> {};

    @Test
    void theOriginalsSilenceDoesNotMakeACopyTheOwner() {
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.COPY);
        assertThat(Standing.toward(control, ADDRESS).refusal()).contains("init --take-over", "init --store");

        lineage = Lineage.DROPPED;
        assertThat(kindAfterWatching(null)).as("once its oplog has wrapped").isEqualTo(Kind.COPY);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void oldDisksLearnOfWhatWasForgottenSince(boolean byName) {
        ClusterErasures erasures = new ClusterErasures(new MemoryTable(clock), control);
        erasures.adoptOnce(archive);
        Erasure since = StoreRecordsTest.erasure(20);
        archive.erasures().add(since);

        if (byName) {
            TakeOvers.nameDeployment(archive, "production");
            kindAfterWatching("production");
        } else {
            takeOver();
        }
        erasures.adoptOnce(archive);

        assertThat(erasures.all()).containsExactly(since);
    }

    @Test
    void aTakeOverSetsTheStoreApartFromTheOneThatItWasCopiedFrom() {
        StoreIds ids = new StoreIds(control);
        ObjectStore left = new MemoryStore();
        ids.choose(ADDRESS, left);
        archive.store().create(StoreIds.in(left).orElseThrow(), new byte[0]);

        takeOver();
        ids.choose(ADDRESS, archive.store());

        assertThat(ids.matches(ADDRESS, left)).isFalse();
        assertThat(ids.matches(ADDRESS, archive.store())).isTrue();
        assertThat(StoreIds.in(archive.store()))
                .as("what a standby knows it by")
                .isEqualTo(StoreIds.in(left));
    }

    @Test
    void aMemberThatWasSplitOffDoesNotRecordItselfAsTheWholeGroup() {
        lineage = Lineage.HOLDS;
        StoreOwner.of(archive).orElseThrow().change(archive, List.of("log", "peer"), null);
        OwnerWatch splitOff = new OwnerWatch(check(null), clock, () -> {
            throw new IllegalStateException("split off");
        });

        assertThatThrownBy(splitOff::look).hasMessage("split off");

        assertThat(StoreOwner.of(archive).orElseThrow().hosts()).contains("peer");
    }

    @ParameterizedTest
    @CsvSource({"HOLDS", "DROPPED"})
    void aCopyOnOtherMachinesStandsBackThoughItsDisksFitTheLog(Lineage found) {
        restartElsewhere(null);
        lineage = found;

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.ELSEWHERE);
        assertThat(Standing.toward(control, ADDRESS).refusal()).contains("init --take-over", "init --store");

        takeOver();
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void anAgentThatHasMovedFollowsAPeerThatHasNot() {
        restartElsewhere(null);
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.ELSEWHERE);

        LogPosition end = new LogPosition(original.now(), term, 2, original.now());
        log.commit(log.state().with(log.state().epochs().getLast(), end, 0), List.of(), List.of());
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
        assertThat(Standing.toward(control, ADDRESS).refusal()).isNull();

        term++;
        assertThat(kindAfterWatching(null)).as("at its next restart").isEqualTo(Kind.OWN);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void soDoesOneBesideAMemberThatNeverHadAnAgent(boolean leads) {
        restartElsewhere(null);
        site = new Site("newcomer", "third machine", leads);
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.ELSEWHERE);

        takeOver();
        new Site("log", "second machine", true).record(control, ADDRESS);
        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void theLeadingGroupsFirstAgentToRecordItsSiteNeedsNobody() {
        new Site("shard", "upgraded earlier", false).record(control, ADDRESS);
        lineage = Lineage.HOLDS;
        term++;

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void norDoesOneThatComesFromAnotherStore() {
        site.record(control, NEXT);
        new Site("peer", "its machine", true).record(control, ADDRESS);
        lineage = Lineage.HOLDS;
        term++;

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void aNamedDeploymentMayMove() {
        TakeOvers.nameDeployment(archive, "production");
        restartElsewhere("production");

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.OWN);
    }

    @Test
    @ExpectedFailure("A copy with the original's host names, state folders and network cards can take the store")
    void aCopyIsNotTakenForTheOwnerWithAWrappedOplog() {
        lineage = Lineage.DROPPED;

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.COPY);
    }

    @Test
    void aNameThatTheStoreDoesNotRecordIsNoProof() {
        assertThat(kindAfterWatching("staging")).isEqualTo(Kind.COPY);
    }

    @Test
    void theRecordedNameLetsOldDisksGoOnUnaided() {
        TakeOvers.nameDeployment(archive, "production");

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.OWN);
    }

    @Test
    void oldDisksStandBackFromAStoreThatTheClusterHasLeftSince() {
        TakeOvers.nameDeployment(archive, "production");
        moveAway(Lineage.HOLDS);

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.COPY);
        assertThat(Standing.toward(control, ADDRESS).refusal())
                .contains("init --store s3://bucket/next --endpoint http://127.0.0.1:1 --take-over");

        takeOver();
        assertThat(kindAfterWatching("production")).isEqualTo(Kind.OWN);
    }

    @ParameterizedTest
    @CsvSource({"HOLDS, false", "DROPPED, false", "HOLDS, true"})
    void aStoreThatWasAwayAtTheMoveGetsItsNoteFromALaterAgent(Lineage itsLineage, boolean betweenEpochs) {
        TakeOvers.nameDeployment(archive, "production");
        Control later = new Control(new MemoryTable(clock), new Silence());
        atTheMove = () -> storeRefusesWrites = true;
        moveAway(later, Lineage.HOLDS);
        storeRefusesWrites = false;
        if (betweenEpochs) {
            endEpoch();
        }

        lineage = itsLineage;
        notesOf(later).step();
        lineage = Lineage.LACKS;

        assertThat(new EarlierStores(later).untold()).isEmpty();
        assertThat(kindAfterWatching("production")).isEqualTo(Kind.COPY);
    }

    @Test
    @ExpectedFailure("Disks from before a move go on in a store that was away until they went back")
    void oldDisksStandBackFromOneThatReturnsOnlyAfterThem() {
        TakeOvers.nameDeployment(archive, "production");
        atTheMove = () -> storeRefusesWrites = true;
        moveAway(Lineage.HOLDS);
        storeRefusesWrites = false;

        notesOf(control).step();

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.COPY);
    }

    @Test
    void aStoreThatWasNeverApprovedGetsNoNote() {
        wasApproved = false;
        lineage = Lineage.HOLDS;
        new EarlierStores(control).noteLeaving(ADDRESS);
        control.settings().put(Rows.ONLY, settingsFor(NEXT));

        notesOf(control).step();

        assertThat(StoreOwner.of(archive).orElseThrow().movedTo()).isNull();
    }

    @Test
    void anAgentThatSawTheMoveMakesTheNoteEvenAfterTheDisksHaveGoneBack() {
        TakeOvers.nameDeployment(archive, "production");
        Control later = new Control(new MemoryTable(clock), new Silence());
        atTheMove = () -> storeRefusesWrites = true;
        MoveNotes notes = moveAway(later, Lineage.HOLDS);
        new Rows<>(later.table(), "left-stores/", EarlierStores.Left.class).deleteAll();
        later.settings().put(Rows.ONLY, settingsFor(ADDRESS));

        storeRefusesWrites = false;
        clock.sleep(OwnerWatch.SILENCE.dividedBy(2));
        notes.step();

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.COPY);
    }

    @Test
    void aStoreThatTheClusterHasComeBackToIsNoLongerLeft() {
        TakeOvers.nameDeployment(archive, "production");
        Control later = moveAway(Lineage.HOLDS);
        later.settings().put(Rows.ONLY, settingsFor(ADDRESS));
        lineage = Lineage.HOLDS;
        new OwnerWatch(new OwnerCheck(ADDRESS, archive, later, copy, "production", site), clock).look();
        lineage = Lineage.LACKS;

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.OWN);
    }

    @Test
    void aCopyThatGetsAStoreOfItsOwnLeavesNoNoteInTheOriginals() {
        TakeOvers.nameDeployment(archive, "production");
        moveAway(Lineage.LACKS);

        assertThat(kindAfterWatching("production")).isEqualTo(Kind.OWN);
    }

    @ParameterizedTest
    @CsvSource({"true, 1, 30", "false, 1, 30", "true, 90, 90"})
    void oldDisksDoNotBringBackAShorterRetention(boolean unaided, int daysOnDisks, int daysAfter) {
        Settings later = new Settings(ADDRESS, null, Duration.ofDays(30), true, null);
        control.settings().put(Rows.ONLY, later);
        new StoredRetention(control, archive).note(copy);
        Settings.Shortening due = new Settings.Shortening(Duration.ofDays(daysOnDisks), clock.now());
        control.settings().put(Rows.ONLY, later.retaining(Duration.ofDays(daysOnDisks + 1L), due));

        if (unaided) {
            TakeOvers.nameDeployment(archive, "production");
            kindAfterWatching("production");
        } else {
            takeOver();
        }

        assertThat(control.requireSettings().asOf(clock.now()).retain()).hasDays(daysAfter);
    }

    @ParameterizedTest
    @CsvSource({"1, 30", "90, 90"})
    void aPruneGoesByTheLongerRetentionBeforeOldDisksAreNoticed(int daysOnDisks, int daysKept) {
        StoredRetention stored = new StoredRetention(control, archive);
        Settings onDisks = new Settings(ADDRESS, null, Duration.ofDays(daysOnDisks), true, null);
        assertThat(stored.lengthen(onDisks)).as("without a note").isEqualTo(onDisks);

        control.settings().put(Rows.ONLY, onDisks.retaining(Duration.ofDays(30), null));
        stored.note(copy);
        control.settings().put(Rows.ONLY, onDisks);

        assertThat(stored.lengthen(onDisks).retain()).hasDays(daysKept);
    }

    @ParameterizedTest
    @CsvSource({"LACKS, 30", "NOT_YET, 30", "HOLDS, 1"})
    void onlyDisksThatHaveTheEndOfTheLogShortenTheNote(Lineage found, int daysNoted) {
        StoredRetention stored = new StoredRetention(control, archive);
        Settings shorter = new Settings(ADDRESS, null, Duration.ofDays(1), true, null);
        control.settings().put(Rows.ONLY, shorter.retaining(Duration.ofDays(30), null));
        stored.note(copy);
        control.settings().put(Rows.ONLY, shorter);
        lineage = found;

        stored.note(copy);

        assertThat(stored.lengthen(shorter).retain()).hasDays(daysNoted);
    }

    @Test
    void aTakeOverIsNotOverwrittenByWhatAnAgentJudgedBeforeIt() {
        OwnerWatch watch = new OwnerWatch(check(null), clock);
        watch.look();
        clock.sleep(OwnerWatch.SILENCE);
        // Its third question to the group comes after its last reading of the tables.
        whileJudging = () -> whileJudging = () -> whileJudging = this::takeOver;

        watch.look();

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void aTakeOverOutlastsAHolderThatDiesBetweenEpochs() {
        kindAfterWatching(null);
        takeOver();
        endEpoch();

        assertThat(kindAfterWatching(null)).isEqualTo(Kind.OWN);
    }

    @Test
    void aTakeOverAddsNothingToAHistoryThatIsInTheFuture() {
        lineage = Lineage.NOT_YET;
        takeOver();

        assertThat(check(null).judge().isOwn()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"DROPPED, OWN", "HOLDS, OWN", "LACKS, COPY"})
    void aLogBetweenEpochsIsJudgedByItsLastEntry(Lineage found, Kind expected) {
        endEpoch();
        lineage = found;

        assertThat(kindAfterWatching(null)).isEqualTo(expected);
    }

    @Test
    void aRestoreFromAnotherStoreThatCameWithTheDisksDoesNotRunAgain() {
        Operation restore =
                new Operation("lost", Operation.Kind.RESTORE, "client", clock.now(), new BsonDocument(), null);
        control.operations().lock().put(Rows.ONLY, restore);
        LogPosition later = new LogPosition(ClusterTime.of(clock.now().getEpochSecond() + 1, 1), 1, 1, original.now());
        log.commit(log.state().with(log.state().epochs().getLast(), later, 0), List.of(), List.of());

        kindAfterWatching(null);

        assertThat(Standing.toward(control, ADDRESS).staleOperation()).isEqualTo("lost");
    }

    private void restartElsewhere(@Nullable String deployment) {
        lineage = Lineage.HOLDS;
        assertThat(kindAfterWatching(deployment)).isEqualTo(Kind.OWN);
        site = new Site("log", "second machine", true);
        term++;
    }

    private ChainWriter<LogState, RunRef> backUp() {
        original.done("first", original.copy("first", 1));
        ChainWriter<LogState, RunRef> writer =
                archive.log(ModelGroup.PLAIN.id()).takeOver(2, "log");
        LogPosition end = new LogPosition(original.now(), 1, 1, original.now());
        writer.commit(writer.state().with(writer.state().epochs().getLast(), end, 0), List.of(), List.of());
        return writer;
    }

    /** Returns the tables of the cluster that moved. One of its agents looks at the store once more. */
    private Control moveAway(Lineage itsLineage) {
        Control later = new Control(new MemoryTable(clock), new Silence());
        moveAway(later, itsLineage);
        return later;
    }

    private MoveNotes moveAway(Control later, Lineage itsLineage) {
        OwnerCheck check = new OwnerCheck(ADDRESS, archive, later, copy, "production", site);
        OwnerWatch watch = new OwnerWatch(check, clock);
        lineage = itsLineage;
        watch.look();
        atTheMove.run();
        new EarlierStores(later).noteLeaving(ADDRESS);
        later.settings().put(Rows.ONLY, settingsFor(NEXT));
        MoveNotes notes = notesOf(later);
        notes.sawMoveFrom(check);
        notes.step();
        watch.look();
        lineage = Lineage.LACKS;
        return notes;
    }

    private MoveNotes notesOf(Control later) {
        return new MoveNotes(
                later,
                _ -> wasApproved,
                address -> new OwnerCheck(address, archive, later, copy, "production", site),
                Runnable::run,
                clock);
    }

    private void requireStore() {
        if (storeRefusesWrites) {
            throw new StoreUnavailable("connection refused", null);
        }
    }

    private static Settings settingsFor(StoreAddress store) {
        return new Settings(store, null, Duration.ofDays(7), true, null);
    }

    private void endEpoch() {
        log.commit(log.state().with(log.state().epochs().getLast().ended("gap"), null, 0), List.of(), List.of());
    }

    private void takeOver() {
        whileJudging = () -> {};
        TakeOvers.give(control, ADDRESS, archive, copy);
    }

    private OwnerCheck check(@Nullable String deployment) {
        return new OwnerCheck(ADDRESS, archive, control, copy, deployment, site);
    }

    /** By an agent that has just started. */
    private Kind kindAfterWatching(@Nullable String deployment) {
        OwnerCheck check = check(deployment);
        OwnerWatch watch = new OwnerWatch(check, clock);
        for (int second = 0; second < 60; second++) {
            watch.look();
            clock.sleep(Duration.ofSeconds(1));
        }
        return check.judge().kind();
    }

    private final class Copy implements LeadingGroup {
        @Override
        public Identity identity() {
            // As the holder of the model's log is named.
            return new Identity(ModelGroup.PLAIN.id(), List.of("log"));
        }

        @Override
        public Lineage lineageOf(LogPosition entry) {
            whileJudging.run();
            return lineage;
        }

        @Override
        public long term() {
            return term;
        }

        @Override
        public ClusterTime advance() {
            whileJudging.run();
            return archive.log(ModelGroup.PLAIN.id())
                    .tail()
                    .state()
                    .readThrough()
                    .next();
        }
    }
}
