package cutline.run;

import static cutline.run.Runs.damage;
import static cutline.run.Runs.describe;
import static cutline.run.Runs.key;
import static cutline.run.Runs.put;
import static cutline.run.Runs.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import cutline.base.Damaged;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DamagedRunTest {
    private static final long MEMORY_CAP = Block.MAX_BYTES + (4 << 20);
    private static final int FOOTER_BYTES = 16;
    private static final List<Version> VERSIONS = IntStream.range(0, 3000)
            .mapToObj(i -> version(
                    key(i / 1000, i),
                    i,
                    Kind.INSERT,
                    ("body " + i * 7919).repeat(5).getBytes(StandardCharsets.UTF_8)))
            .toList();
    private static final RunBytes RUN = RunWriter.write(VERSIONS);
    private static final RunRef REF = RUN.storedAs().apply("run");

    @Property(tries = 2000, seed = "1")
    void anyDamageIsNoticedAndNeverChangesWhatIsRead(@ForAll long seed) {
        MemoryStore store = new MemoryStore();
        store.overwrite("run", damage(RUN.bytes(), new Random(seed)));
        assertThatThrownBy(() -> new RunReader(store).check(REF)).isInstanceOf(Damaged.class);
        try {
            assertThat(describe(new RunReader(store)
                            .scan(List.of(REF), KeyRange.ALL)
                            .toList()))
                    .isEqualTo(describe(VERSIONS));
        } catch (Damaged expected) {
            assertThat(expected.key()).isEqualTo("run");
        }
    }

    @Property(tries = 3000, seed = "2")
    void anIndexWithAGoodChecksumAndBadContentIsParsedWithinTheCap(@ForAll long seed) {
        int start = (int) REF.indexOffset();
        Random random = new Random(seed);
        // The filter is most of an index and has no structure, so damage goes to the part before it.
        byte[] head = damage(Arrays.copyOfRange(RUN.bytes(), start, start + 200), random);
        byte[] bytes = RUN.bytes().clone();
        System.arraycopy(head, 0, bytes, start, head.length);
        int length = bytes.length - FOOTER_BYTES - start;
        ByteBuffer.wrap(bytes).putInt(start + length + Integer.BYTES, Block.checksum(bytes, start, length));
        assertSoundOrDamaged(() -> StoredRun.of("run", bytes).check());
    }

    @Property(tries = 3000, seed = "3")
    void aBlockWithAGoodChecksumAndBadContentIsParsedWithinTheCap(@ForAll long seed) {
        Random random = new Random(seed);
        BlockWriter writer = new BlockWriter(Packing.QUICK);
        VERSIONS.subList(0, 50).forEach(writer::add);
        int rawBytes = writer.rawBytes();
        byte[] frame = writer.take();
        byte[] sound = new byte[rawBytes];
        Compression.decompress("run", frame, 0, frame.length, sound, rawBytes);
        byte[] raw = damage(sound, random);
        assertSoundOrDamaged(
                () -> new BlockReader("run", raw, raw.length).versions().forEachRemaining(version -> {}));
        byte[] stored = damage(frame, random);
        Block block = new Block(0, stored.length, rawBytes, Block.checksum(stored, 0, stored.length));
        assertSoundOrDamaged(() -> block.read("run", stored, 0).forEachRemaining(version -> {}));
    }

    @Property(tries = 100, seed = "4")
    void aBitThatFlipsWhileItsBlockWaitsToBeUnpackedChangesNothing(@ForAll long seed) {
        Random random = new Random(seed);
        // Zstandard keeps such bodies as they are, so a block with a flipped bit still unpacks.
        List<Version> versions = IntStream.range(0, 200)
                .mapToObj(i -> {
                    byte[] body = new byte[1000];
                    random.nextBytes(body);
                    return version(key(0, i), i, Kind.INSERT, body);
                })
                .toList();
        List<byte[]> replies = new CopyOnWriteArrayList<>();
        MemoryStore store = new MemoryStore() {
            @Override
            public synchronized byte[] getRange(String key, long offset, int length) {
                byte[] reply = super.getRange(key, offset, length);
                replies.add(reply);
                return reply;
            }
        };
        RunRef run = put(store, "run", versions);

        try (Cursor<Version> scan = new RunReader(store).scan(List.of(run), KeyRange.ALL)) {
            List<Version> read = new ArrayList<>(List.of(scan.next()));
            byte[] waiting = Collections.max(replies, Comparator.comparingInt(reply -> reply.length));
            waiting[random.nextInt(waiting.length / 2, waiting.length)] ^= (byte) (1 << random.nextInt(8));
            scan.forEachRemaining(read::add);

            assertThat(read)
                    .map(version -> ByteBuffer.wrap(version.body()))
                    .isEqualTo(versions.stream()
                            .map(version -> ByteBuffer.wrap(version.body()))
                            .toList());
        }
    }

    @Test
    void anUnknownFormatVersionIsRefused() {
        byte[] bytes = RUN.bytes().clone();
        ByteBuffer.wrap(bytes).putInt(bytes.length - 2 * Integer.BYTES, 3);
        assertThatThrownBy(() -> StoredRun.of("run", bytes))
                .isInstanceOf(Damaged.class)
                .hasMessageContaining("format version 3");
    }

    @Test
    void aSoundRunUnderAnotherRunsNameIsRefused() {
        MemoryStore store = new MemoryStore();
        RunRef expected = put(store, "a", List.of(version(key(0, 1), 5, Kind.DELETE, new byte[0])));
        put(store, "b", List.of(version(key(0, 1), 6, Kind.DELETE, new byte[0])));
        store.overwrite("a", store.require("b"));
        assertThatThrownBy(() -> new RunReader(store)
                        .scan(List.of(expected), KeyRange.ALL)
                        .toList())
                .isInstanceOf(Damaged.class);
    }

    private static void assertSoundOrDamaged(Runnable parse) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Throwable thrown = catchThrowable(parse::run);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(MEMORY_CAP);
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(Damaged.class);
        }
    }
}
