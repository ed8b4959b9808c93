package cutline.run;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.lab.sandbox.Await;
import cutline.store.MemoryStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RunFetcherTest {
    private final AtomicInteger requests = new AtomicInteger();
    private final CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
    private final MemoryStore store = new MemoryStore() {
        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The second request must be able to pass the first.
        public byte[] getRange(String key, long offset, int length) {
            if (requests.incrementAndGet() == 1) {
                firstAnswer.join();
            }
            return super.getRange(key, offset, length);
        }
    };
    private final RunRef run =
            Runs.put(store, "run", List.of(Runs.version(Runs.key(0, 1), 1, Version.Kind.IMAGE, Runs.document(1))));

    @Test
    void threadsThatWantOneIndexAtOnceShareARequest() throws Exception {
        RunFetcher fetcher = new RunFetcher(store, Duration.ofHours(1));
        FutureTask<RunIndex> first = askFirst(fetcher);
        FutureTask<RunIndex> second = new FutureTask<>(() -> fetcher.index(run));
        Thread thread = Thread.ofPlatform().start(second);
        Await.until("the second to wait", () -> second.isDone() || thread.getState() == Thread.State.TIMED_WAITING);

        firstAnswer.complete(true);

        assertThat(second.get()).isSameAs(first.get());
        assertThat(requests).hasValue(1);
    }

    @Test
    void aRequestThatHangsHoldsUpNoOther() throws Exception {
        RunFetcher fetcher = new RunFetcher(store);
        FutureTask<RunIndex> first = askFirst(fetcher);

        RunIndex index = fetcher.index(run);

        assertThat(first).isNotDone();
        firstAnswer.complete(true);
        assertThat(index.lastKeys()).isEqualTo(first.get().lastKeys());
    }

    private FutureTask<RunIndex> askFirst(RunFetcher fetcher) {
        FutureTask<RunIndex> first = new FutureTask<>(() -> fetcher.index(run));
        Thread.ofPlatform().start(first);
        Await.until("the first request", () -> requests.get() == 1);
        return first;
    }
}
