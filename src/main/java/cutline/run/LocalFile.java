package cutline.run;

import cutline.base.Parallel;
import cutline.base.TemporaryFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A temporary file. It has no name, so not even a crash leaves it behind. It takes one thread at a time. An
 * interrupt stops that thread and leaves the file open for others, where a channel would close.
 */
public final class LocalFile implements AutoCloseable {
    /** Each transfer is copied through a native buffer of its size. */
    private static final int TRANSFER_BYTES = 128 << 10;

    private final RandomAccessFile file;
    private long size;

    public LocalFile() {
        try {
            Path path = TemporaryFolder.newFile("cutline-spill");
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    public long size() {
        return size;
    }

    public void append(byte[] bytes) {
        try {
            seek(size);
            for (int done = 0; done < bytes.length; done += TRANSFER_BYTES) {
                file.write(bytes, done, Math.min(bytes.length - done, TRANSFER_BYTES));
            }
            size += bytes.length;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    public byte[] read(long position, int length) {
        byte[] bytes = new byte[length];
        try {
            seek(position);
            for (int done = 0; done < length; done += TRANSFER_BYTES) {
                file.readFully(bytes, done, Math.min(length - done, TRANSFER_BYTES));
            }
        } catch (IOException e) {
            throw failed(e);
        }
        return bytes;
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private void seek(long position) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw Parallel.cancelled();
        }
        file.seek(position);
    }

    public static UncheckedIOException failed(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file in " + TemporaryFolder.path() + ": " + cause, cause);
    }
}
