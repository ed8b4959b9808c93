package cutline.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Erasure;
import cutline.archive.Erasures;
import cutline.archive.Group;
import cutline.archive.HeedingStore;
import cutline.archive.KeepPolicy;
import cutline.archive.Withdrawal;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.bson.Fields;
import cutline.compaction.ModelGroup;
import cutline.control.BackupRules;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.CopyReport;
import cutline.control.EarlierStores;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Origin;
import cutline.control.Origins;
import cutline.control.Rows;
import cutline.control.Settings;
import cutline.control.Silence;
import cutline.kit.ExpectedFailure;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.RememberingStore;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreRecordsTest {
    private static final StoreAddress OTHER = new StoreAddress("backups", "old", "http://127.0.0.1:1");
    private static final KeepPolicy MONTHLY = new KeepPolicy(Duration.ZERO, Duration.ZERO, Duration.ofDays(400));

    private final ManualClock clock = new ManualClock();
    private final Control control = new Control(new MemoryTable(clock), new Silence());
    private final MemoryTable ownTable = new MemoryTable(clock);
    private final ClusterErasures erasures = new ClusterErasures(ownTable, control);
    private final Archive store = backedUp();
    private final Archive olderCopy = backedUp();

    @Test
    void aStoreThatLacksLaterDecisionsIsGivenThem() {
        store.withdrawals().withdraw(withdrawal(10, null));
        store.exclusions().set(List.of("shop.cards"));
        store.keptBackups().update(list -> list.withPolicy(MONTHLY, null));
        reconcile(store);

        reconcile(olderCopy);

        assertThat(olderCopy.withdrawals().read()).containsExactly(withdrawal(10, null));
        assertThat(olderCopy.exclusions().read().names()).containsExactly("shop.cards");
        assertThat(olderCopy.keptBackups().read().policy()).isEqualTo(MONTHLY);
    }

    @Test
    void aStoreThatStartsAfreshIsNotGivenTheWithdrawalsButALaterFallBackOnACopyIs() {
        Instant madeAt = Instant.ofEpochSecond(ModelGroup.START + 60);
        Withdrawal wrong = new Withdrawal(ClusterTime.MIN, ClusterTime.MAX, null, "wrong", madeAt, null);
        store.withdrawals().withdraw(wrong);
        reconcile(store);

        Archive wiped = new Archive(new MemoryStore());
        new StoreRecords(control, wiped).adoptSettings();
        reconcile(wiped);
        ModelGroup group = new ModelGroup(wiped, ModelGroup.PLAIN, new Random(1), 10);
        group.advance(120, 1);
        group.done("afresh", group.copy("afresh", 1));
        reconcile(wiped);
        assertThat(wiped.withdrawals().read()).isEmpty();

        reconcile(olderCopy);
        assertThat(olderCopy.withdrawals().read()).containsExactly(wrong);
    }

    @Test
    void aVersionWhoseNumberWasUsedAgainCountsAsLostAndDamageStaysBehind() {
        BadHistory damage = new BadHistory("g", BadHistory.Kind.DAMAGED, ClusterTime.MIN, ClusterTime.MIN);
        store.withdrawals().withdraw(withdrawal(10, null));
        store.withdrawals().withdraw(withdrawal(20, damage));
        reconcile(store);
        olderCopy.withdrawals().withdraw(withdrawal(30, null));
        olderCopy.withdrawals().withdraw(withdrawal(40, null));

        reconcile(olderCopy);

        assertThat(olderCopy.withdrawals().read())
                .containsExactly(withdrawal(30, null), withdrawal(40, null), withdrawal(10, null));
    }

    @Test
    void oldDisksTakeTheExclusionsOfACopyThatHasGoneOnButNotOfAStoreThatWasLeft() {
        store.exclusions().set(List.of("shop.cards"));
        control.ruleRows().put(Rows.ONLY, BackupRules.NONE.storing(KeepPolicy.NONE, List.of("shop.cards")));
        reconcile(store);
        StoreRecords inCopy = new StoreRecords(control, olderCopy);
        olderCopy.exclusions().set(List.of("shop.cards"));
        assertThat(inCopy.hasLaterExclusions()).isFalse();

        olderCopy.exclusions().set(List.of());
        inCopy.adoptLaterExclusions();
        assertThat(control.rules().excluded()).isEmpty();

        clock.sleep(Duration.between(clock.now(), Instant.ofEpochSecond(ModelGroup.START + 60)));
        control.ruleRows().put(Rows.ONLY, BackupRules.NONE.storing(KeepPolicy.NONE, List.of("scratch")));
        assertThat(inCopy.hasLaterExclusions())
                .as("its log ends before these rules")
                .isFalse();
    }

    @Test
    void whatIsTakenBackInTheSameStoreStaysSo() {
        store.withdrawals().withdraw(withdrawal(10, null));
        store.exclusions().set(List.of("shop.cards"));
        reconcile(store);
        store.withdrawals().reverse(ClusterTime.MIN, ClusterTime.MAX, null);
        store.exclusions().set(List.of());

        reconcile(store);

        assertThat(store.withdrawals().read()).isEmpty();
        assertThat(store.exclusions().read().names()).isEmpty();
    }

    @Test
    void theClusterKeepsTheErasuresThatItIsAskedToUntilTheyExpire() {
        store.erasures().add(erasure(10));
        store.erasures().add(erasure(20));
        BooleanSupplier isCopied = erasures.request(erasure(20));
        assertThat(isCopied.getAsBoolean()).isFalse();

        erasures.answerRequests(store);
        erasures.copyTo(olderCopy);

        assertThat(isCopied.getAsBoolean()).isTrue();
        assertThat(olderCopy.erasures().from(ClusterTime.MIN)).containsExactly(erasure(20));
        store.ledger().update(ledger -> ledger.withFloor(ClusterTime.of(21, 0)));
        erasures.copyTo(store);
        erasures.expireWith(store);
        assertThat(erasures.all()).isEmpty();
    }

    @Test
    void thoseThatAnEarlierReleaseLeftInTheStoreAreKeptTooButNoLaterOneUnasked() {
        store.erasures().add(erasure(10));
        erasures.adoptOnce(store);
        store.erasures().add(erasure(20));
        new ClusterErasures(ownTable, control).adoptOnce(store);

        erasures.copyTo(olderCopy);

        assertThat(olderCopy.erasures().from(ClusterTime.MIN)).containsExactly(erasure(10));
    }

    @Test
    void oneWhoseCollectionWasLoadedFromAnotherStoreStaysWhileThatMayHaveItsTimes() {
        UUID source = UUID.randomUUID();
        new Origins(control).add(OTHER, List.of(new Origin("shop.customers", UUID.randomUUID(), source, false)));
        Erasure loaded = erasure(20, source);
        store.erasures().addAll(List.of(loaded, erasure(20)));
        erasures.request(loaded);
        erasures.answerRequests(store);
        store.ledger().update(ledger -> ledger.withFloor(ClusterTime.of(21, 0)));

        erasures.expireWith(store);
        erasures.expireWith(store, _ -> olderCopy);
        erasures.expireWith(store, _ -> {
            throw new Failure("no credentials");
        });
        assertThat(erasures.all()).containsExactly(loaded);

        erasures.expireWith(store, _ -> new Archive(new MemoryStore()));
        assertThat(erasures.all()).isEmpty();
    }

    @Test
    void everyOneStaysWhileAStoreThatTheClusterHasLeftMayHaveItsTimes() {
        new EarlierStores(control).noteLeaving(OTHER);
        keepOverdue(erasure(20));

        erasures.expireWith(store);
        erasures.expireWith(store, _ -> olderCopy);
        assertThat(erasures.all()).containsExactly(erasure(20));

        erasures.expireWith(store, _ -> new Archive(new MemoryStore()));
        assertThat(erasures.all()).isEmpty();
    }

    @Test
    void andUntilEachCopyHasHadARunSince() {
        Erasure erasure = new Erasure(
                List.of(), List.of(), List.of(), ClusterTime.MIN, ClusterTime.of(20, 0), Instant.ofEpochSecond(25));
        control.copies().put(OTHER.describe(), new CopyReport(OTHER, ClusterTime.of(22, 0), null));
        keepOverdue(erasure);

        erasures.expireWith(store, _ -> new Archive(new MemoryStore()));
        assertThat(erasures.all()).containsExactly(erasure);

        control.copies().put(OTHER.describe(), new CopyReport(OTHER, ClusterTime.of(26, 0), null));
        erasures.expireWith(store);
        assertThat(erasures.all()).isEmpty();
    }

    @Test
    void uninstallWaitsForACopyThoughTheErasureWasDatedByASlowClock() {
        control.copies().put(OTHER.describe(), new CopyReport(OTHER, ClusterTime.of(15, 0), null));
        keepOverdue(new Erasure(
                List.of(), List.of(), List.of(), ClusterTime.MIN, ClusterTime.of(20, 0), Instant.ofEpochSecond(5)));

        assertThatThrownBy(erasures::requirePassedOn).isInstanceOf(Refused.class);
    }

    @Test
    @ExpectedFailure("after uninstall, a store that the cluster has left gives back documents that were erased since")
    void uninstallKeepsTheErasuresThatAStoreWhichWasLeftLacks() {
        new EarlierStores(control).noteLeaving(OTHER);
        keepOverdue(erasure(20));

        assertThatThrownBy(erasures::requirePassedOn).isInstanceOf(Refused.class);
    }

    @Test
    void aStoreOfAnEarlierReleaseHasAnOwnerAndNoNoteOfAMoveOrOfItsRetention() {
        MemoryStore old = new MemoryStore();
        Fixture.unzip(Fixture.named("0.2.0-store.zip").folder()).forEach(old::putIfAbsent);
        Archive opened = new Archive(old);
        Settings settings = new Settings(OTHER, null, Duration.ofDays(1), true, null);

        StoreOwner owner = StoreOwner.of(opened).orElseThrow();

        assertThat(owner.hosts()).isNotEmpty();
        assertThat(owner.movedTo()).isNull();
        assertThat(opened.log(owner.group()).tail().state().unexamined()).isNull();
        assertThat(new StoredRetention(control, opened).lengthen(settings)).isEqualTo(settings);
    }

    @Test
    void whatAnEarlierReleaseIncludedBeforeAMoveIsNotExcludedAgain() {
        store.exclusions().set(List.of("shop.sessions"));
        reconcile(store);
        control.ruleRows().put(Rows.ONLY, BackupRules.NONE);

        reconcile(olderCopy);

        assertThat(olderCopy.exclusions().read().names()).isEmpty();
    }

    @Test
    void aReaderOfACopyHeedsWhatTheClusterHasDecidedSince() {
        Withdrawal wrong = withdrawTheBackup();
        erasures.adoptOnce(holding(erasure(20)));

        Archive heeding = new Archive(
                new RememberingStore(new HeedingStore(olderCopy.store(), () -> lackedBy(olderCopy), erasures::all)));

        assertThatThrownBy(() -> heeding.view().groupsAt(wrong.through())).hasMessageContaining("is withdrawn");
        assertThat(heeding.erasures().from(ClusterTime.MIN)).containsExactly(erasure(20));
        assertThat(olderCopy.withdrawals().read()).isEmpty();
    }

    @Test
    void itDoesNotForAnotherClustersStoreOrWhereTheTimesWerePutBack() {
        Withdrawal wrong = withdrawTheBackup();
        Archive strangers = new Archive(new MemoryStore());
        ModelGroup stranger =
                new ModelGroup(strangers, new Group("h", "set", "set", Group.Role.REPLICA_SET), new Random(1), 10);
        stranger.done("first", stranger.copy("first", 1));

        store.withdrawals().reverse(wrong.after(), wrong.through(), null);

        assertThat(lackedBy(strangers)).isEmpty();
        assertThat(lackedBy(store)).isEmpty();
        reconcile(store);
        assertThat(lackedBy(olderCopy)).isEmpty();
    }

    @Test
    void aWithdrawalThatHasExpiredStillHoldsForACopyWithItsTimes() {
        Withdrawal wrong = withdrawTheBackup();
        store.ledger().update(ledger -> ledger.withFloor(wrong.through().next()));
        store.withdrawals().forgetExpired(store.view());
        reconcile(store);

        assertThat(store.withdrawals().read()).isEmpty();
        assertThat(lackedBy(olderCopy)).containsExactly(wrong);
        reconcile(olderCopy);
        assertThat(olderCopy.withdrawals().read()).containsExactly(wrong);
    }

    @Test
    void aRecordThatIsLostIsReadFromItsSpareAndPutBack() {
        store.withdrawals().withdraw(withdrawal(10, null));
        store.withdrawals().withdraw(withdrawal(20, null));
        store.keptBackups().update(list -> list.withPolicy(MONTHLY, null));
        store.erasures().add(erasure(20));
        reconcile(store);
        List<String> lost = Stream.of(Archive.WITHDRAWALS + "/", Archive.KEPT + "/", Erasures.FOLDER)
                .map(folder -> store.store().list(folder).getFirst().key())
                .toList();

        lost.forEach(store.store()::delete);

        assertThat(store.withdrawals().read()).hasSize(2);
        assertThat(store.keptBackups().read().policy()).isEqualTo(MONTHLY);
        assertThat(store.erasures().from(ClusterTime.MIN)).containsExactly(erasure(20));
        reconcile(store);
        store.erasures().addAll(List.of(erasure(20)));
        assertThat(lost).allMatch(key -> store.store().get(key).isPresent());
    }

    @Test
    void oneThatOnlyTheClusterStillHasCanBePutBack() {
        Withdrawal mistaken = withdrawTheBackup();
        store.ledger().update(ledger -> ledger.withFloor(mistaken.through().next()));
        store.withdrawals().forgetExpired(store.view());
        reconcile(store);
        StoreRecords records = new StoreRecords(control, olderCopy);
        assertThat(records.withdrawalsInCluster()).containsExactly(mistaken);

        records.reverse(mistaken);
        reconcile(store);

        assertThat(lackedBy(olderCopy)).isEmpty();
    }

    private Withdrawal withdrawTheBackup() {
        control.leases().claim(Lease.LOG, ModelGroup.PLAIN, "host", "run");
        ClusterTime time = store.contents().lastDone().orElseThrow().time();
        Withdrawal wrong = new Withdrawal(
                time.previous(), time, null, "wrong", time.instant().plusSeconds(60), null);
        store.withdrawals().withdraw(wrong);
        reconcile(store);
        return wrong;
    }

    private Archive holding(Erasure erasure) {
        store.erasures().add(erasure);
        return store;
    }

    private List<Withdrawal> lackedBy(Archive archive) {
        return new StoreRecords(control, archive).withdrawalsThatStoreLacks();
    }

    private void keepOverdue(Erasure erasure) {
        store.erasures().add(erasure);
        erasures.adoptOnce(store);
        store.ledger().update(ledger -> ledger.withFloor(ClusterTime.of(21, 0)));
    }

    private void reconcile(Archive archive) {
        new StoreRecords(control, archive).reconcile();
    }

    private static Archive backedUp() {
        Archive archive = new Archive(new MemoryStore());
        ModelGroup group = new ModelGroup(archive, ModelGroup.PLAIN, new Random(1), 10);
        group.done("first", group.copy("first", 1));
        return archive;
    }

    private static Withdrawal withdrawal(int second, BadHistory cause) {
        return new Withdrawal(
                ClusterTime.of(second, 0), ClusterTime.of(second + 1, 0), null, "wrong", Instant.EPOCH, cause);
    }

    static Erasure erasure(int second, UUID... collections) {
        return new Erasure(
                List.of("shop.customers"),
                List.of(collections),
                List.of(Fields.of("_id", second)),
                ClusterTime.MIN,
                ClusterTime.of(second, 0),
                Instant.EPOCH);
    }
}
