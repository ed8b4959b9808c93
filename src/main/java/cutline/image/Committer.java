package cutline.image;

import cutline.chain.ChainWriter;
import cutline.run.RunBytes;
import cutline.run.RunRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits the chunks of several workers. Links are written one after another, so with a link for each chunk the
 * store's latency would cap the copy. Instead, each link takes all the chunks that are waiting.
 */
final class Committer {
    private final ChainWriter<ImageState, Chunk> writer;
    private final Supplier<ImageState> state;
    private final Committed committed;
    private final BlockingQueue<Chunk> waiting = new LinkedBlockingQueue<>();
    private @Nullable RuntimeException failure;

    /** {@code state} is asked after the chunks of a link have been read. */
    Committer(ChainWriter<ImageState, Chunk> writer, Committed committed, Supplier<ImageState> state) {
        this.writer = writer;
        this.state = state;
        this.committed = committed;
    }

    Committed committed() {
        return committed;
    }

    List<RunRef> upload(List<RunBytes> runs) {
        return runs.stream().map(writer::put).toList();
    }

    /** Returns once the chunk is committed, by this thread or another. */
    void commit(Chunk chunk) {
        waiting.add(chunk);
        commitWaiting();
    }

    private synchronized void commitWaiting() {
        if (failure != null) {
            throw failure; // The link that failed may have held this worker's chunk.
        }
        List<Chunk> chunks = new ArrayList<>();
        if (waiting.drainTo(chunks) == 0) {
            return;
        }
        try {
            writer.commit(
                    state.get(),
                    chunks,
                    chunks.stream().flatMap(chunk -> chunk.objects().stream()).toList());
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        chunks.forEach(committed::add);
    }
}
