package cutline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Verify;
import cutline.archive.Archive;
import cutline.archive.Epoch;
import cutline.archive.Fill;
import cutline.archive.LogPosition;
import cutline.archive.Term;
import cutline.archive.Withdrawal;
import cutline.base.Budget;
import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.bson.RawDocument;
import cutline.compaction.ModelGroup;
import cutline.control.Control;
import cutline.control.ControlSnapshot;
import cutline.control.Lease;
import cutline.control.ManualClock;
import cutline.control.MemoryTable;
import cutline.control.Silence;
import cutline.job.HeldLease;
import cutline.kit.ExpectedFailure;
import cutline.oplog.Destinations;
import cutline.oplog.ExcludedCollections;
import cutline.oplog.ExcludedNames;
import cutline.oplog.Namespaces;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log goes on only from the very entry at which it stopped. */
class SlicerTest {
    private static final byte[] LAST_STORED = entry(5, 1, "same");

    private final Archive archive = new Archive(new MemoryStore());

    @Test
    void itResumesAtTheSameEntry() {
        try (Slicer slicer = resumed()) {
            slicer.accept(LAST_STORED);
            slicer.accept(entry(6, 1, "next"));
            slicer.commit();
        }
        assertThat(archive.log("g").tail().state().settled()).isEqualTo(ClusterTime.of(100, 6));
    }

    @ParameterizedTest
    @CsvSource({"6, 1, same", "5, 2, same", "5, 1, other"})
    void anotherTimeTermOrContentIsAGap(int increment, int term, String note) {
        try (Slicer slicer = resumed()) {
            assertThatThrownBy(() -> slicer.accept(entry(increment, term, note)))
                    .isInstanceOf(Gap.class);
        }
    }

    @Test
    void itListsWhereEachTermBeginsAlsoWithinASlice() {
        try (Slicer slicer = resumed()) {
            slicer.accept(LAST_STORED);
            slicer.commit();
        }
        byte[] elected = entry(9, 2, "new primary");
        try (Slicer slicer = resumed()) {
            Stream.of(LAST_STORED, entry(6, 1, "last"), elected, entry(10, 2, "next"))
                    .forEach(slicer::accept);
            slicer.commit();
        }

        assertThat(archive.log("g").tail().state().terms())
                .containsExactly(
                        new Term(ClusterTime.MIN, LogPosition.of(LAST_STORED).hash()),
                        new Term(ClusterTime.of(100, 6), LogPosition.of(elected).hash()));
    }

    /** These updates come to 2 MB, and what is noted of them to 40 MB. */
    @Test
    void aBacklogIsCutByTheSizeOfItsNotesToo() {
        String flags = IntStream.range(0, 190).mapToObj(n -> "f" + n + ": true").collect(Collectors.joining(", "));
        long before;
        try (Slicer slicer = resumed()) {
            slicer.accept(LAST_STORED);
            before = archive.log("g").tail().index();
            for (int second = 101; second <= 1100; second++) {
                slicer.accept(RawDocument.of(BsonDocument.parse("""
                        {op: 'u', ns: 'plant.switches', ui: UUID('00000000-0000-4000-8000-00000000000a'), o2: {_id: 1},
                         lsid: {id: 1}, txnNumber: NumberLong(1), stmtId: 0, prevOpTime: {ts: Timestamp(0, 0), t: -1},
                         o: {$v: 2, diff: {u: {%s}}}, ts: Timestamp(%d, 1), t: 1, wall: {$date: %d000}}""".formatted(flags, second, second)))
                        .copy());
            }
            slicer.commit();
        }
        assertThat(archive.log("g").tail().index() - before).isGreaterThanOrEqualTo(3);
        assertThat(archive.log("g").tail().state().settled()).isEqualTo(ClusterTime.of(1100, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"clusteredIndex: true, timeseries: {timeField: 't'}, rebucketed: true", "columnar: true"})
    void aCollectionOfAnUnknownFormIsWithdrawnBeforeItsCreationIsStored(String options) {
        try (Slicer slicer = resumed()) {
            slicer.accept(LAST_STORED);
            slicer.accept(
                    RawDocument.of(BsonDocument.parse("""
                    {op: 'c', ns: 'plant.$cmd', ui: UUID('00000000-0000-4000-8000-00000000000a'),
                     o: {create: 'readings', %s}, ts: Timestamp(100, 6), t: 1, wall: {$date: 100000}}""".formatted(options))).copy());
        }

        assertThat(archive.withdrawals().read())
                .singleElement()
                .returns("plant.readings", Withdrawal::only)
                .returns(ClusterTime.of(100, 5), Withdrawal::after);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        5 | op: 'i', ns: 'plant.readings', o: {_id: 1}
        6 | op: 'i', ns: 'plant.system.views', o: {_id: 1}
        6 | op: 'd', ns: 'config.chunks', o: {_id: 1}
        6 | op: 'd', ns: 'admin.system.users', o: {_id: 1}
        5 | op: 'd', ns: 'config.system.sessions', o: {_id: 1}
        6 | op: 'c', ns: 'plant.$cmd', o: {drop: 'readings'}
        6 | op: 'c', ns: 'admin.$cmd', o: {applyOps: [{op: 'd', ns: 'config.tags', UI, o: {_id: 1}}]}
        """)
    void eachLinkSaysWhenMetadataLastChanged(int increment, String change) {
        String entry = "{%s, UI, ts: Timestamp(100, 6), t: 1, wall: {$date: 100000}}"
                .formatted(change)
                .replace("UI", "ui: UUID('00000000-0000-4000-8000-00000000000a')");
        try (Slicer slicer = resumed()) {
            slicer.accept(LAST_STORED);
            slicer.accept(RawDocument.of(BsonDocument.parse(entry)).copy());
            slicer.commit();
            slicer.accept(entry(7, 1, "later"));
            slicer.commit();
        }

        assertThat(archive.log("g").tail().state().metadataChanged()).isEqualTo(ClusterTime.of(100, increment));
    }

    @Test
    @ExpectedFailure("A returning member fills no gap in the log beyond a restore by files")
    void aGapIsFilledBeyondARestoreByFiles() {
        Fill fill = new Fill(
                null,
                Fill.ADVICE,
                "restore",
                UUID.randomUUID(),
                null,
                ClusterTime.of(100, 2),
                UUID.randomUUID(),
                List.of(ModelGroup.PLAIN),
                null,
                null);
        BsonDocument arm = BsonDocument.parse("""
                {op: 'u', ns: 'admin.%s', ui: UUID('00000000-0000-4000-8000-00000000000a'), o2: {_id: 1},
                 ts: Timestamp(100, 6), t: 1, wall: {$date: 100000}}""".formatted(Namespaces.TRIPWIRE_PREFIX + "restore"))
                .append(
                        "o",
                        Fields.of(
                                "$v",
                                2,
                                "diff",
                                Fields.of("i", Fields.of(Fill.ARM_FIELD, Fill.toArray(List.of(fill))))));

        try (Slicer slicer = resumedIn(archive, "a gap")) {
            slicer.accept(LAST_STORED);
            Throwable stop =
                    catchThrowable(() -> slicer.accept(RawDocument.of(arm).copy()));

            Verify.verify(stop == null || stop instanceof Gap, "%s", stop);
            assertThat(stop).isNull();
        }
    }

    private Slicer resumed() {
        return resumedIn(archive, null);
    }

    private static Slicer resumedIn(Archive archive, String endReason) {
        ManualClock clock = new ManualClock();
        Control control = new Control(new MemoryTable(clock), new Silence());
        HeldLease heldLease = new HeldLease(
                control,
                clock,
                control.leases()
                        .claim(Lease.LOG, ModelGroup.PLAIN, "host", "run")
                        .orElseThrow());
        LogPosition end = LogPosition.of(LAST_STORED);
        Epoch epoch = new Epoch(1, ClusterTime.of(100, 1), end.time(), List.of(), endReason);
        return new Slicer(
                archive.log("g").takeOver(archive.log("g").tail().token() + 1, "test"),
                archive.wrongTimes(),
                heldLease,
                epoch,
                end,
                null,
                new AmbiguousUpdates(() -> null, () -> null, new RegularCollections(Optional::empty)),
                new ExclusionMarks(archive.exclusions(), () -> ControlSnapshot.EMPTY, Destinations.UNKNOWN),
                new KeptOutputs(ExcludedNames.NONE, List.of(), (_, _, _) -> false),
                new FillSources(archive, ModelGroup.PLAIN, () -> ControlSnapshot.EMPTY),
                new UnknownForms(archive.withdrawals(), ModelGroup.PLAIN, ExcludedCollections.NONE, heldLease, clock),
                new UnloggedViews(() -> null),
                LogMemory.of(new Budget(288 << 20, 1)));
    }

    private static byte[] entry(int increment, int term, String note) {
        return RawDocument.of(BsonDocument.parse(
                        "{op: 'n', ns: '', o: {msg: '%s'}, ts: Timestamp(100, %d), t: %d, wall: {$date: 100000}}"
                                .formatted(note, increment, term)))
                .copy();
    }
}
