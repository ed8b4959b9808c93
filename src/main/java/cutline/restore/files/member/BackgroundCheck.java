package cutline.restore.files.member;

import cutline.base.Parallel;
import cutline.wiredtiger.TableDisk;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** A reading of table files in a thread of its own. */
abstract class BackgroundCheck implements MemberDisk.RunningCheck {
    private final AtomicLong bytes = new AtomicLong();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile Optional<String> damage = Optional.empty();

    abstract void run(TableDisk buffers);

    final BackgroundCheck start() {
        Thread.ofPlatform().daemon().name("check-files").start(() -> {
            try (TableDisk buffers = new TableDisk(1)) {
                run(buffers);
                ended.complete(true);
            } catch (RuntimeException | Error e) {
                ended.completeExceptionally(e);
            }
        });
        return this;
    }

    /** It throws once the check has been closed. */
    final void count(long read) {
        if (ended.isCancelled()) {
            throw new CancellationException("the check was given up");
        }
        bytes.addAndGet(read);
    }

    final void found(Optional<String> what) {
        damage = what;
    }

    @Override
    public final long progress() {
        return bytes.get();
    }

    @Override
    public final boolean await(Duration timeout) {
        try {
            return ended.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            throw Parallel.thrownBy(e);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    @Override
    public final Optional<String> damage() {
        return damage;
    }

    @Override
    public final void close() {
        ended.cancel(false);
    }
}
