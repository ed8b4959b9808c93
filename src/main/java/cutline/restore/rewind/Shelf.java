package cutline.restore.rewind;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Holds the documents that a worker has looked up, so that each is written once however many surveys pass it on. Its
 * temporary file has no name, so not even a crash leaves it behind. Threads may share it.
 */
final class Shelf implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;

    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private @Nullable RandomAccessFile file;
    private long written;

    record Place(long offset, int length, int checksum) {}

    synchronized Place put(byte[] bytes) {
        Place place = new Place(written + unwritten.size(), bytes.length, checksum(bytes));
        if (unwritten.size() + bytes.length > BUFFER_BYTES) {
            flush();
        }
        if (bytes.length > BUFFER_BYTES) {
            append(bytes);
        } else {
            unwritten.writeBytes(bytes);
        }
        return place;
    }

    synchronized byte[] get(Place place) {
        if (place.offset() >= written) {
            flush();
        }
        byte[] bytes = new byte[place.length()];
        try {
            file().seek(place.offset());
            file().readFully(bytes);
        } catch (IOException e) {
            throw failed(e);
        }
        if (checksum(bytes) != place.checksum()) {
            throw failed(new IOException("it does not hold what was written"));
        }
        return bytes;
    }

    @Override
    public synchronized void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private void flush() {
        append(unwritten.toByteArray());
        unwritten.reset();
    }

    private void append(byte[] bytes) {
        try {
            file().seek(written);
            file().write(bytes);
            written += bytes.length;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private RandomAccessFile file() throws IOException {
        if (file == null) {
            Path path = Files.createTempFile("cutline-", ".shelf");
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
        }
        return file;
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    private static UncheckedIOException failed(IOException cause) {
        return new UncheckedIOException(
                "cannot use a temporary file in " + System.getProperty("java.io.tmpdir") + ": " + cause, cause);
    }
}
