package cutline.run;

import static cutline.run.Runs.describe;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import cutline.bson.RawDocument;
import cutline.lab.load.ShipmentDocuments;
import cutline.lab.load.Tollmere;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PackingTest {
    private static final int REUSED_BYTES = 128 << 10;

    @Property(tries = 40, seed = "1")
    void aBaseReadsBackAndHasNoLargerBlockThanAReaderReusesUnlessADocumentCallsForIt(@ForAll long seed) {
        Random random = new Random(seed);
        int largest = 1 << random.nextInt(4, 19);
        List<Version> versions = IntStream.range(0, Math.min(20_000, (8 << 20) / largest))
                .mapToObj(id -> Runs.version(Runs.key(0, id), 1, Kind.IMAGE, new byte[5 + random.nextInt(largest)]))
                .sorted()
                .toList();
        MemoryStore store = new MemoryStore();

        List<RunRef> runs = put(store, versions, Packing.BASE);

        RunReader reader = new RunReader(store);
        runs.forEach(reader::check);
        assertThat(describe(reader.scan(runs, KeyRange.ALL).toList())).isEqualTo(describe(versions));
        assertThat(runs)
                .allMatch(run -> run.largestBlock() <= Math.max(REUSED_BYTES, Block.TARGET_BYTES + largest + 100));
    }

    @Test
    void aBaseOfShipmentsIsATenthSmallerThanACopy() {
        Tollmere company = Tollmere.of(1, 5000);
        List<Version> versions = IntStream.range(0, 5000)
                .mapToObj(id -> Runs.version(
                        Runs.key(0, id),
                        1,
                        Kind.IMAGE,
                        RawDocument.of(ShipmentDocuments.shipment(company, id)).copy()))
                .sorted()
                .toList();

        long quick = RunRef.storedBytes(put(new MemoryStore(), versions, Packing.QUICK));

        assertThat(RunRef.storedBytes(put(new MemoryStore(), versions, Packing.BASE)))
                .isLessThan(quick * 90 / 100);
        assertThat(RunRef.storedBytes(put(new MemoryStore(), versions, Packing.LARGE_LAYER)))
                .isLessThan(quick * 97 / 100);
    }

    private static List<RunRef> put(MemoryStore store, List<Version> versions, Packing packing) {
        return Streams.mapWithIndex(Streams.stream(RunWriter.cut(versions.iterator(), 4 << 20, packing)), (run, n) -> {
                    store.putIfAbsent("run" + n, run.bytes());
                    return run.storedAs().apply("run" + n);
                })
                .toList();
    }
}
