package cutline.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.github.luben.zstd.Zstd;
import com.sun.management.ThreadMXBean;
import cutline.archive.Manifest;
import cutline.base.Damaged;
import cutline.base.Records;
import cutline.run.Runs;
import cutline.run.Version.Kind;
import cutline.store.MemoryStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Links, manifests, outcomes and the ledger share one parser. */
class DamagedDocumentTest {
    private static final long MEMORY_CAP = 72 << 20;
    private static final StoredForm<Manifest.Runs> FORM = StoredForm.of(Manifest.Runs.class);
    private static final Manifest.Runs PAGE = new Manifest.Runs(List.of(
            Runs.put(new MemoryStore(), "run", List.of(Runs.version(Runs.key(0, 1), 1, Kind.DELETE, new byte[0])))));

    @Property(tries = 2000, seed = "1")
    void anyDamageIsNoticed(@ForAll long seed) {
        assertThat(parse(Runs.damage(FORM.encode(PAGE), new Random(seed)))).isInstanceOf(Damaged.class);
    }

    @Property(tries = 5000, seed = "2")
    void badContentUnderAGoodChecksumIsParsedWithinTheCap(@ForAll long seed) {
        byte[] bson = Runs.damage(Records.toBytes(PAGE), new Random(seed));
        byte[] frame = Zstd.compress(bson);
        ByteBuffer object = ByteBuffer.allocate(frame.length + 4 * Integer.BYTES)
                .put(Arrays.copyOf(FORM.encode(PAGE), 2 * Integer.BYTES))
                .putInt(bson.length)
                .put(frame);
        CRC32C checksum = new CRC32C();
        checksum.update(object.array(), 0, object.position());
        Throwable thrown = parse(object.putInt((int) checksum.getValue()).array());
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(Damaged.class);
        }
    }

    private static Throwable parse(byte[] object) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Throwable thrown = catchThrowable(() -> FORM.decode("manifest", object));
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(MEMORY_CAP);
        return thrown;
    }
}
