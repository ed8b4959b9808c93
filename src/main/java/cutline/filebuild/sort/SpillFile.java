package cutline.filebuild.sort;

import cutline.base.Io;
import cutline.base.PrivateFiles;
import cutline.work.Cause;
import cutline.work.Work;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/** A file in which many threads reserve room for runs, write them and read them again. */
final class SpillFile implements AutoCloseable {
    /** The JDK copies a heap array through a native buffer of the same size, and keeps that buffer for the thread. */
    private static final int MOST_BYTES_A_CALL = 1 << 20;

    private static final long MOST_UNSYNCED_BYTES = 128 << 20;

    private final Path path;
    private final FileChannel channel;
    private final AtomicLong end;
    private final AtomicLong syncBegunAt;

    /** Keeps the first {@code length} bytes of any file that is there. */
    SpillFile(Path path, long length) {
        this.path = path;
        this.end = new AtomicLong(length);
        this.syncBegunAt = new AtomicLong(length);
        try {
            channel = FileChannel.open(
                    path,
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    PrivateFiles.FILE);
            channel.truncate(length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long reserve(long bytes) {
        return end.getAndAdd(bytes);
    }

    /** Ends a run that starts at {@code start}, and has {@code written} bytes there already. */
    SpilledRun write(SortedRun run, long start, long written) {
        write(run.chunks(), run.length(), start + written);
        long marksAt = reserve(run.marks().length);
        write(run.marks(), run.marks().length, marksAt);
        return new SpilledRun(
                start,
                start + written + run.length(),
                run.entryBytes(),
                run.largestChunk(),
                marksAt,
                run.marks().length,
                run.marksChecksum(),
                run.sum());
    }

    void write(byte[] bytes, int length, long offset) {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            for (int done = 0; done < length; ) {
                done += channel.write(
                        ByteBuffer.wrap(bytes, done, Math.min(length - done, MOST_BYTES_A_CALL)), offset + done);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void read(byte[] bytes, int at, int length, long offset) {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            for (int done = 0; done < length; ) {
                int read = channel.read(
                        ByteBuffer.wrap(bytes, at + done, Math.min(length - done, MOST_BYTES_A_CALL)), offset + done);
                if (read < 0) {
                    throw damaged();
                }
                done += read;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** So one thread waits for the disk now and then, and not all of them when progress is saved. */
    void syncIfFarBehind() {
        long begun = syncBegunAt.get();
        long length = end.get();
        if (length - begun > MOST_UNSYNCED_BYTES && syncBegunAt.compareAndSet(begun, length)) {
            sync();
        }
    }

    /** Returns its length. */
    long sync() {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            channel.force(false);
            return end.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    DamagedSpill damaged() {
        return new DamagedSpill(path + " does not hold what was written to it");
    }

    void delete() {
        close();
        Io.run(() -> Files.deleteIfExists(path));
    }

    @Override
    public void close() {
        Io.run(channel::close);
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
