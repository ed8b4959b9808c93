package cutline.wiredtiger;

import cutline.base.Parallel;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads and buffers with which any number of tables are written and read back, so that those who fill pages do not
 * wait for the disk. It holds one buffer for each open part and each write in flight.
 */
public final class TableDisk implements AutoCloseable {
    public static final int BUFFER_BYTES = 4 << 20;

    private final ExecutorService threads;
    private final Semaphore freeThreads;
    private final int bufferBytes;
    private final int batchesARead;
    private final RecentBatches recent;
    private final AtomicLong batches = new AtomicLong();
    private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

    public TableDisk(int writesInFlight) {
        this(writesInFlight, BUFFER_BYTES);
    }

    /** Smaller buffers make smaller writes, and leave more of the tree in memory until the table is finished. */
    public TableDisk(int writesInFlight, int bufferBytes) {
        this(writesInFlight, bufferBytes, 1);
    }

    /** It reads back the first of every {@code batchesARead} batches. The others are checked only in memory. */
    public TableDisk(int writesInFlight, int bufferBytes, int batchesARead) {
        this(writesInFlight, bufferBytes, batchesARead, RecentBatches.NONE);
    }

    public TableDisk(int writesInFlight, int bufferBytes, int batchesARead, RecentBatches recent) {
        this.recent = recent;
        this.batchesARead = batchesARead;
        this.threads = Executors.newFixedThreadPool(
                writesInFlight,
                Thread.ofPlatform().daemon().name("table-disk-", 0).factory());
        this.freeThreads = new Semaphore(writesInFlight);
        this.bufferBytes = Blocks.padded(bufferBytes);
    }

    /** An empty buffer that is aligned for direct I/O. */
    ByteBuffer borrow(int minimumBytes) {
        ByteBuffer idle = minimumBytes <= bufferBytes ? idleBuffers.poll() : null;
        return idle != null
                ? idle.clear()
                : Arena.ofAuto()
                        .allocate(Math.max(bufferBytes, minimumBytes), Blocks.UNIT)
                        .asByteBuffer();
    }

    RecentBatches recent() {
        return recent;
    }

    /** Asked once for each batch. */
    boolean readsNextBack() {
        return batches.getAndIncrement() % batchesARead == 0;
    }

    void giveBack(ByteBuffer buffer) {
        if (buffer.capacity() == bufferBytes) {
            idleBuffers.push(buffer);
        }
    }

    /** Whether anybody waits for it to take a write. */
    public boolean isBehind() {
        return freeThreads.hasQueuedThreads();
    }

    /** Waits until a thread is free, and then returns at once. */
    void start(Runnable write) {
        try {
            freeThreads.acquire();
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        threads.execute(() -> {
            try {
                write.run();
            } finally {
                freeThreads.release();
            }
        });
    }

    /** Waits for the writes that have begun. */
    @Override
    public void close() {
        threads.close();
        idleBuffers.clear();
    }
}
