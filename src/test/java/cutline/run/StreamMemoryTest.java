package cutline.run;

import static cutline.run.Runs.key;
import static cutline.run.Runs.put;
import static cutline.run.Runs.version;
import static org.assertj.core.api.Assertions.assertThat;

import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamMemoryTest {
    private static final int MB = 1 << 20;

    private final MemoryStore store = new MemoryStore();

    @Test
    void streamsShareAlikeAndGetTheirMemoryBackWhenOthersEnd() {
        StreamMemory memory = new StreamMemory(100);
        StreamMemory.Claim first = memory.claim(100);
        assertThat(first.fraction()).isOne();

        StreamMemory.Claim second = memory.claim(100);
        StreamMemory.Claim third = memory.claim(200);
        assertThat(List.of(first, second, third)).allMatch(claim -> claim.fraction() == 0.25);

        third.end();
        third.end();
        assertThat(first.fraction()).isEqualTo(0.5);
        second.end();
        assertThat(first.fraction()).isOne();
    }

    @Test
    void manyOpenStreamsHoldLittleMoreThanOneAndStillGiveEverything() {
        List<RunRef> layers = IntStream.range(0, 8)
                .mapToObj(layer -> layer(layer, 2000, 1000))
                .toList();
        RunReader reader = new RunReader(store, RunReader.PIECE_BYTES, 1L << 30, 32 * MB, new StreamMemory(32 * MB));
        store.resetCounts();

        List<Cursor<Version>> streams = new ArrayList<>();
        for (int stream = 0; stream < 40; stream++) {
            streams.add(reader.scan(layers, KeyRange.ALL));
            assertThat(streams.getLast().hasNext()).isTrue();
        }

        // With 32 MB each, they would hold all 16 MB of the layers forty times over.
        assertThat(store.bytesRead()).isLessThan(200 * MB);
        assertThat(streams.getLast().toList()).hasSize(8 * 2000);
        streams.forEach(Cursor::close);
    }

    @Test
    void aPlanTakesAFewBytesABlockAndRangesKeepNoLargeFilter() {
        RunRef run = layer(0, 100_000, 100);
        RunFetcher fetcher = new RunFetcher(store);
        Selection all = Selection.ofRanges(List.of(KeyRange.ALL));

        RunIndex index = all.indexOf(run, fetcher);

        assertThat(index.filter().bits()).hasSize(1);
        assertThat(BlockPlan.of(index, all.blockNumbers(index), MB).bytes())
                .isLessThan(24 * index.blocks().size());
        assertThat(Selection.ofKeys(List.of(key(0, 1)))
                        .indexOf(run, fetcher)
                        .filter()
                        .bits())
                .hasSizeGreaterThan(100_000);
    }

    private RunRef layer(int number, int versions, int bodyBytes) {
        Random random = new Random(number);
        return put(
                store,
                "layer" + number,
                IntStream.range(0, versions)
                        .mapToObj(id -> {
                            byte[] body = new byte[bodyBytes];
                            random.nextBytes(body);
                            return version(key(0, id), number + 1L, Kind.DIFF, body);
                        })
                        .toList());
    }
}
