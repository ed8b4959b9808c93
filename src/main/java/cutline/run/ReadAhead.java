package cutline.run;

import static java.util.Objects.requireNonNull;

import cutline.base.Parallel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a front's requests in the order in which they will be needed, as far ahead as its memory and its
 * {@link RequestWindow} allow, whichever runs they are for. One that is needed now is sent regardless, so no reader waits for another. Thread-safe.
 */
final class ReadAhead implements AutoCloseable {
    /** It starts small and grows with what is used, as many readers want only their first few versions. */
    private static final long FIRST_BYTES = 4 << 20;

    private static final int GROWTH = 4;

    private final RunFetcher fetcher;
    private final long mostBytes;
    private final Deque<Request> queue = new ArrayDeque<>();
    private final Set<Request> held = new HashSet<>();
    private final RequestWindow window = new RequestWindow();
    private long heldBytes;
    private volatile double fraction = 1;
    private long planBytes;
    private long allowedBytes;
    private boolean closed;

    ReadAhead(RunFetcher fetcher, long mostBytes) {
        this.fetcher = fetcher;
        this.mostBytes = mostBytes;
        this.allowedBytes = Math.min(FIRST_BYTES, mostBytes);
    }

    /** It starts with one hold for each block. */
    Request request(RunFetcher from, RunRef run, Extent extent) {
        return new Request(from, run, extent, () -> from.readUnchecked(run, extent));
    }

    /** For a run with its index. It starts with one hold. */
    Request requestWhole(RunFetcher from, RunRef run) {
        return new Request(from, run, 0, (int) run.storedBytes(), 1, () -> from.readWhole(run));
    }

    /** Stands for the blocks of a run that could not be opened. */
    Request failed(RunRef run, Extent extent, RuntimeException failure) {
        return new Request(fetcher, run, extent, () -> {
            throw failure;
        });
    }

    /** The {@link BlockPlan}s of the open runs take from the same memory. A negative number gives it back. */
    synchronized void countPlan(long bytes) {
        planBytes += bytes;
    }

    synchronized long allowedBytes() {
        long share = (long) (mostBytes * fraction);
        return Math.min(allowedBytes, Math.max(share / 2, share - planBytes));
    }

    /** From now on it uses only that fraction of its memory; see {@link StreamMemory}. */
    void keepTo(double newFraction) {
        fraction = newFraction;
    }

    double fraction() {
        return fraction;
    }

    synchronized void sendWhatFits() {
        while (!closed && !queue.isEmpty()) {
            Request next = queue.element();
            if (next.reply == null && next.holds.get() > 0) {
                if (heldBytes + next.length > allowedBytes() || !window.hasRoomFor(next.length)) {
                    return;
                }
                next.send();
            }
            queue.remove();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        queue.clear();
        Set.copyOf(held).forEach(Request::forget);
    }

    /** Neighbouring blocks of one run, which pieces share. Their bytes are kept until the last hold is released. */
    final class Request {
        private final RunFetcher from;
        private final RunRef run;
        private final long offset;
        private final int length;
        private final Supplier<byte[]> fetch;
        private final AtomicInteger holds;
        private boolean queued;
        private boolean used;
        private boolean isOpen;
        private @Nullable Future<byte[]> reply;

        /** The reply's bytes. With {@link #holds} it spares most blocks the lock, for which many threads would queue. */
        private volatile byte @Nullable [] arrived;

        private Request(RunFetcher from, RunRef run, Extent extent, Supplier<byte[]> fetch) {
            this(from, run, extent.offset(), extent.length(), extent.blocks().size(), fetch);
        }

        private Request(RunFetcher from, RunRef run, long offset, int length, int holds, Supplier<byte[]> fetch) {
            this.from = from;
            this.run = run;
            this.offset = offset;
            this.length = length;
            this.holds = new AtomicInteger(holds);
            this.fetch = fetch;
        }

        /**
         * Waits for the reply, and decompresses one of its blocks into {@code buffer}. The block is checked only now, as it may
         * have waited in memory for seconds. If it fails, it is fetched again.
         */
        BlockReader unpack(Block block, byte[] buffer) {
            byte[] bytes = await();
            return block.isSoundIn(bytes, offset)
                    ? block.decompress(run.object(), bytes, offset, buffer)
                    : block.decompress(
                            run.object(), from.read(run, new Extent(List.of(block))), block.offset(), buffer);
        }

        /** Gives it its turn, unless it has one. Returns the bytes that this adds to the queue. */
        int enqueue() {
            synchronized (ReadAhead.this) {
                if (queued) {
                    return 0;
                }
                queued = true;
                queue.add(this);
                return length;
            }
        }

        boolean hasArrived() {
            synchronized (ReadAhead.this) {
                return reply != null && reply.isDone();
            }
        }

        void retain() {
            synchronized (ReadAhead.this) {
                holds.incrementAndGet();
            }
        }

        void release() {
            if (holds.decrementAndGet() > 0) {
                return;
            }
            synchronized (ReadAhead.this) {
                if (holds.get() == 0 && reply != null) {
                    forget();
                    sendWhatFits();
                }
            }
        }

        byte[] await() {
            byte[] bytes = arrived;
            return bytes != null ? bytes : awaitReply();
        }

        private byte[] awaitReply() {
            Future<byte[]> sent;
            synchronized (ReadAhead.this) {
                if (closed) {
                    throw new CancellationException("the reader was closed");
                }
                if (reply == null) {
                    send();
                }
                sent = requireNonNull(reply);
                if (!used) {
                    used = true;
                    allowedBytes = Math.min(mostBytes, allowedBytes + (long) GROWTH * length);
                    sendWhatFits();
                }
            }
            byte[] bytes = Parallel.await(sent);
            synchronized (ReadAhead.this) {
                if (reply != null) {
                    arrived = bytes;
                }
            }
            return bytes;
        }

        private void send() {
            held.add(this);
            heldBytes += length;
            isOpen = true;
            window.sent(length);
            reply = fetcher.ahead(this::fetchAndMakeRoom);
        }

        private byte[] fetchAndMakeRoom() {
            long began = System.nanoTime();
            try {
                return fetch.get();
            } finally {
                long nanos = System.nanoTime() - began;
                synchronized (ReadAhead.this) {
                    if (isOpen) {
                        isOpen = false;
                        window.answered(length, nanos);
                    }
                    if (reply != null) { // Null if the store answers within send(), whose caller goes on sending.
                        sendWhatFits();
                    }
                }
            }
        }

        private void forget() {
            if (reply != null) {
                reply.cancel(false);
                reply = null;
                arrived = null;
                held.remove(this);
                heldBytes -= length;
                if (isOpen) {
                    isOpen = false;
                    window.abandoned(length);
                }
            }
        }
    }
}
