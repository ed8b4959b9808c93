package cutline.archive;

import static cutline.compaction.ModelGroup.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import cutline.base.ClusterTime;
import cutline.base.Damaged;
import cutline.base.Failure;
import cutline.base.Fenced;
import cutline.base.Refused;
import cutline.chain.Chain;
import cutline.chain.ChainWriter;
import cutline.chain.Sequence;
import cutline.compaction.Compactor;
import cutline.compaction.ModelGroup;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.RowCopies;
import cutline.inspect.RecordCheck;
import cutline.inspect.TrialFold;
import cutline.past.ClusterAt;
import cutline.retention.DeletePace;
import cutline.retention.Sweep;
import cutline.run.RunRef;
import cutline.store.Fixture;
import cutline.store.MemoryStore;
import cutline.store.MissingObject;
import cutline.store.ObjectStore;
import cutline.store.RememberingStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad reply costs nothing, and one bad object no more than it must. */
class DamagedObjectsTest {
    private final BadReplies store = new BadReplies();
    private final Archive archive = new Archive(store);
    private final ModelGroup group = new ModelGroup(archive, PLAIN, new Random(1), 300);
    private final Chain<LogState, RunRef> log = archive.log(PLAIN.id());
    private final Compactor compactor = new Compactor(archive, PLAIN, 1);

    private static final class BadReplies extends MemoryStore {
        volatile Predicate<String> flipped = _ -> false;
        volatile Predicate<String> absent = _ -> false;

        @Override
        public synchronized Optional<byte[]> get(String key) {
            return absent.test(key) ? Optional.empty() : super.get(key).map(bytes -> reply(key, bytes));
        }

        @Override
        public synchronized byte[] getRange(String key, long offset, int length) {
            if (absent.test(key)) {
                throw new MissingObject(key);
            }
            return reply(key, super.getRange(key, offset, length));
        }

        private byte[] reply(String key, byte[] bytes) {
            return bytes.length > 0 && flipped.test(key) ? flip(bytes, bytes.length / 2) : bytes;
        }
    }

    @BeforeEach
    void backUp() {
        group.done("full", group.copy("full", 1));
        advance(3);
    }

    @Test
    void aBadFirstReplyForEveryObjectChangesNothing() {
        Set<String> read = ConcurrentHashMap.newKeySet();
        store.flipped = read::add;
        compactor.settle();
        advance(3);

        for (ObjectStore reading : List.of(store, new RememberingStore(store))) {
            read.clear();
            Sources sources = new Archive(reading).view().groups().getFirst().sourcesAt(group.now());
            assertThat(sources.runs().all()).noneMatch(RunRef::isUnread);
            group.assertExact(sources);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void linksThatCannotBeReadForAWhileLoseNothing(boolean absent) {
        long last = log.tail().index();
        advance(3);
        Predicate<String> links = Set.of(log.linkKey(last), log.linkKey(last - 1))::contains;
        store.flipped = links;
        store.absent = key -> absent && links.test(key);
        assertThatThrownBy(compactor::settle).isInstanceOf(Failure.class);
        compactor.settle();
        assertThatThrownBy(this::assertExactNow).isInstanceOf(Failure.class);

        store.flipped = _ -> false;
        store.absent = _ -> false;
        assertExactNow();
        compactor.settle();
        assertExactNow();
    }

    @Test
    void theLinksBesideALostOneMakeUpForIt() {
        String link = log.linkKey(log.tail().index());
        advance(1);
        damage(store, link);

        assertExactNow();
        compactor.settle();
        assertExactNow();
    }

    @Test
    void aSealThatSeemsToBeMissingIsNoGarbage() {
        compactor.settle();
        store.absent = log.linkKey(0)::equals;
        assertThat(new Sweep(archive, PLAIN).find().isEmpty()).isTrue();
    }

    @Test
    void aDamagedNewestLogLinkCostsItsOwnTimesUntilASuccessorStoresThemAgain() {
        compactor.settle();
        ClusterTime before = group.now();
        advance(1);
        damage(store, log.linkKey(log.tail().index()));

        assertThat(archive.view().window().spans().getLast().to()).isEqualTo(before);
        group.assertExact(group.sourcesAt(before));
        assertThatThrownBy(compactor::mergeLog).isInstanceOf(Damaged.class);
        assertThatThrownBy(compactor::retain).isInstanceOf(Damaged.class);

        ChainWriter<LogState, RunRef> successor = log.takeOver(2, "successor");
        assertThat(successor.state().settled()).isEqualTo(before);
        assertThatThrownBy(() -> advance(1)).isInstanceOf(Fenced.class);
        assertThat(archive.view().groups().getFirst().unmergedSlices()).isEmpty();
        compactor.settle();
        group.assertExact(group.sourcesAt(before));
    }

    @Test
    void aHolderThatGoesOnPastItsDamagedLinkLosesNothing() {
        damage(store, log.linkKey(log.tail().index()));
        assertThatThrownBy(compactor::settle).isInstanceOf(Damaged.class);
        advance(1);

        compactor.settle();
        assertExactNow();
    }

    @Test
    void aDamagedNewestLinkOfTheLayersCostsNoTime() {
        compactor.mergeLog();
        compactor.mergeLog();
        advance(2);
        compactor.mergeLog();
        Chain<Layers, RunRef> layers = archive.layers(PLAIN.id());
        damage(store, layers.linkKey(layers.tail().index()));

        assertExactNow();
        assertThatThrownBy(() -> new Sweep(archive, PLAIN).find()).isInstanceOf(Damaged.class);
        new Compactor(archive, PLAIN, 2).settle();
        assertExactNow();
    }

    @Test
    void aDamagedLedgerVersionOrWithdrawalHasASpare() {
        archive.ledger().beginDirty("restore", group.now().previous().previous());
        archive.withdrawals()
                .report(
                        new BadHistory(PLAIN.id(), BadHistory.Kind.WRONG, ClusterTime.MAX, group.now()),
                        null,
                        "test",
                        group.now().instant());
        LedgerState ledger = archive.contents();
        archive.revision().forEach(key -> damage(store, key));

        assertThat(archive.contents()).isEqualTo(ledger);
        assertThat(archive.withdrawals().read()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {Erasures.FOLDER, RowCopies.TTL_FOLDER, "kept/", "excluded/"})
    void everyOtherRecordHasASpareAndIsChecked(String folder) {
        addRecords();
        List<Object> sound = records(archive);
        String key = store.list(folder, 1).getFirst().key();

        damage(store, key);
        assertThat(records(archive)).isEqualTo(sound);
        assertThat(RecordCheck.lost(archive, ClusterTime.MIN)).isEmpty();

        damage(store, Sequence.SPARES + key);
        assertThatThrownBy(() -> records(archive)).isInstanceOf(Damaged.class);
        assertThat(RecordCheck.lost(archive, ClusterTime.MIN))
                .singleElement()
                .satisfies(lost -> assertThat(lost.key()).endsWith(key));
    }

    @ParameterizedTest
    @ValueSource(strings = {Erasures.FOLDER, RowCopies.TTL_FOLDER})
    void aCopyGetsASoundRecordAndItsSpare(String folder) {
        addRecords();
        String key = store.list(folder, 1).getFirst().key();
        byte[] sound = store.require(key);
        damage(store, key);
        MemoryStore copy = new MemoryStore();

        archive.erasures().copyTo(new Archive(copy).erasures());
        RowCopies.ofTtlPauses(store).copyTo(copy);

        assertThat(List.of(copy.require(key), copy.require(Sequence.SPARES + key)))
                .containsExactly(sound, sound);
    }

    @Test
    void anExpiredErasureTakesItsSpareAlong() {
        addRecords();
        archive.erasures().expire(group.now().next(), KeptList.EMPTY);

        assertThat(store.list(Erasures.FOLDER)).isEmpty();
        assertThat(store.list(Sequence.SPARES + Erasures.FOLDER)).isEmpty();
    }

    @Test
    void withNoSpareTheVersionBeforeOffersNoTimeThatARestoreMayHaveMixed() {
        ClusterTime backup = archive.contents().lastDone().orElseThrow().time();
        archive.ledger().beginDirty("restore", group.now());
        advance(1);
        String newest = archive.revision().getFirst();
        damage(store, newest);
        store.delete(Sequence.SPARES + newest);

        assertThat(archive.view().window().spans()).containsExactly(new Span(backup, backup));
        group.assertExact(group.sourcesAt(backup));
        archive.ledger().pin("next", backup);
        assertThat(archive.view().window().spans()).containsExactly(new Span(backup, backup));
    }

    @Test
    void aDamagedOutcomeOrImageManifestDoesNotStopTheSweep() {
        Outcome full = archive.outcome("full").orElseThrow();
        String manifest = full.bases().getFirst().manifest();
        damage(store, "outcomes/full");
        compactor.mergeLog();
        compactor.mergeLog();
        store.absent = manifest::equals;

        assertThat(archive.outcome("full")).contains(full);
        assertThat(new Sweep(archive, PLAIN).find().tryDelete(archive, DeletePace.ofCommand()))
                .isTrue();
        assertThat(store.list(log.slotPrefix())).isEmpty();
        store.absent = _ -> false;
        assertExactNow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0-every-kind", "0.1.0-moved-ids"})
    void aDamagedMarkIsMadeUpForByTheLedger(String name) throws IOException {
        Fixture fixture = Fixture.named(name);
        MemoryStore objects = fixture.objects();
        byte[] mark = objects.require("encryption");
        LedgerState ledger = new Archive(fixture.open()).contents();
        for (int at = 0; at < mark.length; at++) {
            objects.overwrite("encryption", flip(mark, at));
            assertThat(new Archive(fixture.open(objects)).contents()).isEqualTo(ledger);
        }

        Fixture other = Fixture.named(name.contains("ids") ? "0.1.0-every-kind" : "0.1.0-moved-ids");
        assertThatThrownBy(() -> other.open(objects).putIfAbsent("new", new byte[1]))
                .isInstanceOfAny(Refused.class, Damaged.class);
        ClusterTime time = ClusterTime.of(fixture.snapshot("compacted").time());
        assertThat(TrialFold.run(ClusterAt.of(new Archive(fixture.open(objects)).view(), time), _ -> {})
                        .documents())
                .isEqualTo(fixture.snapshot("compacted").documents());
    }

    @Test
    void aMarkOfALaterFormatIsNotPassedOver() {
        Fixture fixture = Fixture.named("0.1.0-moved-ids");
        MemoryStore objects = fixture.objects();
        objects.overwrite("encryption", "cutline store, format 2\n".getBytes(StandardCharsets.US_ASCII));
        assertThatThrownBy(() -> new Archive(fixture.open(objects)).contents()).isInstanceOf(Damaged.class);
    }

    private void addRecords() {
        BsonDocument id = BsonDocument.parse("{_id: 1}");
        archive.erasures()
                .add(new Erasure(List.of("db.c"), List.of(), List.of(id), ClusterTime.MIN, group.now(), Instant.EPOCH));
        MemoryTable table = new MemoryTable(new ManualClock());
        table.insert(RowCopies.RUNNING_PAUSES + "db.c", id);
        RowCopies.ofTtlPauses(store).copyFrom(table);
        KeepPolicy daily = new KeepPolicy(Duration.ofDays(30), Duration.ZERO, Duration.ZERO);
        archive.keptBackups().update(list -> list.withPolicy(daily, null));
        archive.exclusions().set(List.of("cache"));
    }

    private static List<Object> records(Archive archive) {
        return List.of(
                archive.erasures().from(ClusterTime.MIN),
                RowCopies.ofTtlPauses(archive.store()).read(),
                archive.keptBackups().read(),
                archive.exclusions().read());
    }

    private void advance(int slices) {
        for (int i = 0; i < slices; i++) {
            group.advance(2, 20);
        }
    }

    private void assertExactNow() {
        group.assertExact(group.sourcesAt(group.now()));
    }

    private static void damage(MemoryStore store, String key) {
        byte[] bytes = store.require(key);
        store.overwrite(key, flip(bytes, bytes.length / 2));
    }

    private static byte[] flip(byte[] bytes, int at) {
        byte[] flipped = bytes.clone();
        flipped[at] ^= 0x40;
        return flipped;
    }
}
