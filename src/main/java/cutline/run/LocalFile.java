package cutline.run;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** A temporary file. It has no name, so not even a crash leaves it behind. */
final class LocalFile implements AutoCloseable {
    /** The channel copies each transfer through a native buffer that the thread then keeps. */
    private static final int TRANSFER_BYTES = 128 << 10;

    private final FileChannel file;
    private long size;

    LocalFile() {
        try {
            file = FileChannel.open(
                    Files.createTempFile("cutline-", ".spill"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    long size() {
        return size;
    }

    void append(byte[] bytes) {
        try {
            for (int done = 0; done < bytes.length; ) {
                done += file.write(piece(bytes, done));
            }
            size += bytes.length;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    byte[] read(long position, int length) {
        byte[] bytes = new byte[length];
        try {
            for (int done = 0; done < length; ) {
                int count = file.read(piece(bytes, done), position + done);
                if (count < 0) {
                    throw new EOFException("it has shrunk");
                }
                done += count;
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

    private static ByteBuffer piece(byte[] bytes, int from) {
        return ByteBuffer.wrap(bytes, from, Math.min(bytes.length - from, TRANSFER_BYTES));
    }

    private static UncheckedIOException failed(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + cause, cause);
    }
}
