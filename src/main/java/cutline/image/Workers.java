package cutline.image;

import cutline.base.Parallel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Copies the planned tasks side by side. */
record Workers(CopyContext copying) {
    /** Returns once all of them are committed. */
    void copy(List<List<CopyPart>> tasks) {
        copying.heldLease.note("copying");
        int count = copying.shape().workers();
        Queue<List<CopyPart>> waiting = new ConcurrentLinkedQueue<>(tasks);
        List<Chunker> chunkers =
                Stream.generate(() -> new Chunker(copying)).limit(count).toList();
        Parallel.forEach(count, chunkers, chunker -> {
            try (chunker) {
                work(waiting, chunker);
            }
        });
        copying.awaitCommits();
    }

    private void work(Queue<List<CopyPart>> waiting, Chunker chunker) {
        for (List<CopyPart> task = waiting.poll(); task != null; task = waiting.poll()) {
            if (Thread.currentThread().isInterrupted()) {
                throw Parallel.cancelled();
            }
            task.forEach(part -> copy(part, chunker));
            chunker.flush();
        }
        chunker.finish();
    }

    private void copy(CopyPart part, Chunker chunker) {
        if (part.size().documentBytes() > CopyRateLimit.MOST_BATCH_BYTES) {
            copying.alone(() -> part.copy(copying, chunker));
        } else {
            part.copy(copying, chunker);
        }
    }
}
