package cutline.image;

import cutline.base.Parallel;
import cutline.chain.ChainWriter;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Uploads and commits the workers' chunks while they read on, so that the store's latency does not cap the copy. Uploads run
 * side by side, and each link takes all the chunks that are ready. Chunks are committed in the order in which they were handed
 * over, and none after one that failed. So a chunk may claim progress that rests on earlier ones.
 */
final class Committer implements AutoCloseable {
    private final ChainWriter<ImageState, Chunk> writer;
    private final Supplier<ImageState> state;
    private final Consumer<Chunk> onCommitted;
    private final long mostUploadingBytes;
    /** Virtual, as an interrupt then ends a call that hangs in a socket. */
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final Deque<Future<Chunk>> uncommitted = new ArrayDeque<>();
    private final Future<?> committing;
    private long uploadingBytes;
    private long committedChunks;
    private boolean hasStopped;

    /** {@code state} is asked after the chunks of a link have been read. */
    Committer(
            ChainWriter<ImageState, Chunk> writer,
            Supplier<ImageState> state,
            Consumer<Chunk> onCommitted,
            long mostUploadingBytes) {
        this.writer = writer;
        this.state = state;
        this.onCommitted = onCommitted;
        this.mostUploadingBytes = mostUploadingBytes;
        this.committing = threads.submit(this::commitUntilStopped);
    }

    /** Waits only for room. {@code chunk} is given the runs as they were stored. */
    synchronized void handOver(List<RunBytes> runs, Function<List<RunRef>, Chunk> chunk) {
        long bytes = runs.stream().mapToLong(run -> run.bytes().length).sum();
        await(() -> uploadingBytes == 0 || uploadingBytes + bytes <= mostUploadingBytes);
        uploadingBytes += bytes;
        uncommitted.add(threads.submit(() -> {
            try {
                return chunk.apply(runs.stream().map(writer::put).toList());
            } finally {
                uploaded(bytes);
            }
        }));
        notifyAll();
    }

    /** Of the chunks handed over so far, waits until all but that many are committed. Throws what has stopped the commits. */
    synchronized void awaitAllBut(int chunks) {
        long wanted = committedChunks + uncommitted.size() - chunks;
        await(() -> committedChunks >= wanted);
    }

    /** Gives up what is not committed. No write begins after it has returned. */
    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void commitUntilStopped() {
        try {
            while (true) {
                Parallel.await(oldest());
                List<Chunk> chunks = ready();
                writer.commit(
                        state.get(),
                        chunks,
                        chunks.stream()
                                .flatMap(chunk -> chunk.objects().stream())
                                .toList());
                chunks.forEach(onCommitted);
                forget(chunks);
            }
        } finally {
            stopped();
        }
    }

    private synchronized Future<Chunk> oldest() {
        await(() -> !uncommitted.isEmpty());
        return uncommitted.getFirst();
    }

    private synchronized List<Chunk> ready() {
        return uncommitted.stream()
                .takeWhile(upload -> upload.state() == Future.State.SUCCESS)
                .map(Future::resultNow)
                .toList();
    }

    private synchronized void forget(List<Chunk> committed) {
        committed.forEach(_ -> uncommitted.removeFirst().resultNow());
        committedChunks += committed.size();
        notifyAll();
    }

    private synchronized void uploaded(long bytes) {
        uploadingBytes -= bytes;
        notifyAll();
    }

    private synchronized void stopped() {
        hasStopped = true;
        notifyAll();
    }

    private synchronized void await(BooleanSupplier condition) {
        try {
            while (!hasStopped && !condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
        if (hasStopped) {
            Parallel.await(committing); // It ends only by throwing.
        }
    }
}
