package cutline.diff;

import cutline.base.Refused;
import cutline.base.TemporaryFolder;
import cutline.base.Units;
import cutline.run.LocalFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Holds the documents that a worker has looked up, so that each is written once however many surveys pass it on.
 * Threads may share it.
 */
public final class BodyFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final long BYTES_BETWEEN_LOOKS = 64 << 20;

    /** The member may share that disk. */
    private static final long DISK_RESERVE_BYTES = 512 << 20;

    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private final LongSupplier freeBytes;
    private @Nullable LocalFile file;
    private long nextLookAt = BYTES_BETWEEN_LOOKS;

    record Place(long offset, int length, int checksum) {}

    public BodyFile() {
        this(TemporaryFolder::freeBytes);
    }

    BodyFile(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** Refuses to fill the disk. */
    synchronized Place put(byte[] bytes) {
        requireRoom();
        Place place = new Place(file().size() + unwritten.size(), bytes.length, checksum(bytes));
        if (unwritten.size() + bytes.length > BUFFER_BYTES) {
            flush();
        }
        if (bytes.length > BUFFER_BYTES) {
            file().append(bytes);
        } else {
            unwritten.writeBytes(bytes);
        }
        return place;
    }

    synchronized byte[] get(Place place) {
        if (place.offset() >= file().size()) {
            flush();
        }
        byte[] bytes = file().read(place.offset(), place.length());
        if (checksum(bytes) != place.checksum()) {
            throw LocalFile.failed(new IOException("it does not hold what was written"));
        }
        return bytes;
    }

    @Override
    public synchronized void close() {
        if (file != null) {
            file.close();
        }
    }

    private void requireRoom() {
        if (file().size() >= nextLookAt) {
            if (freeBytes.getAsLong() < DISK_RESERVE_BYTES) {
                throw new Refused(
                        "a rewind needs more than the " + Units.bytes(file().size()) + " of temporary disk that "
                                + TemporaryFolder.path() + " can spare; free some, or use another --method");
            }
            nextLookAt = file().size() + BYTES_BETWEEN_LOOKS;
        }
    }

    private void flush() {
        file().append(unwritten.toByteArray());
        unwritten.reset();
    }

    private LocalFile file() {
        if (file == null) {
            file = new LocalFile();
        }
        return file;
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
