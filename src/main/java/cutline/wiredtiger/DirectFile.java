package cutline.wiredtiger;

import com.google.common.collect.ObjectArrays;
import cutline.base.PrivateFiles;
import cutline.work.Cause;
import cutline.work.Moved;
import cutline.work.Work;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/**
 * A file that is read and written past the page cache, where its filesystem allows that. So a read-back sees the disk,
 * the last sync is short, and the server's cached files stay cached. Buffers, offsets and lengths must be whole units.
 */
public final class DirectFile implements AutoCloseable {
    private final FileChannel channel;

    private DirectFile(FileChannel channel) {
        this.channel = channel;
    }

    /** Creates it if need be, and keeps its first {@code length} bytes. */
    public static DirectFile open(Path path, long length) throws IOException {
        try (FileChannel file = FileChannel.open(
                path, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE), PrivateFiles.FILE)) {
            if (file.size() < length) {
                throw new CorruptFile(path, "it has " + file.size() + " bytes, and " + length + " were saved", null);
            }
            file.truncate(length);
        }
        return openWith(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    static DirectFile openToRead(Path path) throws IOException {
        return openWith(path, StandardOpenOption.READ);
    }

    private static DirectFile openWith(Path path, OpenOption... options) throws IOException {
        try {
            if (Blocks.UNIT % Files.getFileStore(path).getBlockSize() == 0) {
                return new DirectFile(FileChannel.open(path, ObjectArrays.concat(options, directOption())));
            }
        } catch (IOException | UnsupportedOperationException _) {
            // The filesystem has no direct I/O. Any other fault comes again below.
        }
        return new DirectFile(FileChannel.open(path, options));
    }

    /** Its module exports it, yet naming it in code draws a compiler warning that cannot be suppressed. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Java lacks the module jdk.unsupported", e);
        }
    }

    /** Writes the buffer from its start to its limit. */
    public void write(ByteBuffer buffer, long offset) throws IOException {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            for (buffer.rewind(); buffer.hasRemaining(); ) {
                Work.count(Moved.Kind.FILES, channel.write(buffer, offset + buffer.position()));
            }
        }
    }

    /** Fills the buffer from its start to its limit. */
    public void read(ByteBuffer buffer, long offset) throws IOException {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            for (buffer.rewind(); buffer.hasRemaining(); ) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw new EOFException("a file ends before what was written to it");
                }
            }
        }
    }

    void truncate(long length) throws IOException {
        channel.truncate(length);
    }

    public void sync() throws IOException {
        try (Work.Scope _ = Work.awaiting(Cause.DISK)) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
