package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.Parallel;
import cutline.base.Refused;
import cutline.filebuild.BuiltCollection;
import cutline.filebuild.BuiltFiles;
import cutline.wiredtiger.Compressor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads a finished build's files again, in a thread of its own, while the member still serves. */
final class BuiltFilesCheck implements MemberDisk.RunningCheck {
    /** Long enough for a server to shut down. After that the swap reads the files itself. */
    private static final Duration GOOD_FOR = Duration.ofMinutes(10);

    private final Clock clock;
    private final AtomicLong blocks = new AtomicLong();
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean closed;
    private volatile @Nullable Duration passedAt;
    private volatile String damage = "its built files could not be read";

    BuiltFilesCheck(Path folder, Clock clock) {
        this.clock = clock;
        Thread.ofPlatform().daemon().name("check-files").start(() -> run(folder));
    }

    boolean hasJustPassed() {
        Duration at = passedAt;
        return at != null && clock.since(at).compareTo(GOOD_FOR) < 0;
    }

    @Override
    public long progress() {
        return blocks.get();
    }

    @Override
    public boolean await(Duration timeout) {
        try {
            return ended.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw Parallel.cancelled();
        }
    }

    @Override
    public Optional<String> damage() {
        return passedAt == null ? Optional.of(damage) : Optional.empty();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void run(Path folder) {
        try {
            BuiltFiles built = BuiltFiles.read(folder).orElseThrow(() -> new Refused("its build's result is damaged"));
            for (BuiltCollection collection : built.collections()) {
                LockedMemberDisk.table(collection.records(), folder)
                        .requireIntact(Compressor.named(collection.compressor()), this::count);
                collection
                        .indexes()
                        .forEach(index -> LockedMemberDisk.table(index.table(), folder)
                                .requireIntact(Compressor.NONE, this::count));
            }
            passedAt = clock.uptime();
        } catch (Refused refusal) {
            damage = String.valueOf(refusal.getMessage());
        } finally {
            ended.countDown();
        }
    }

    private void count() {
        if (closed) {
            throw new Refused("the check was given up");
        }
        blocks.incrementAndGet();
    }
}
