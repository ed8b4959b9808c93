package cutline.oplog;

import cutline.base.ClusterTime;
import cutline.base.TemporaryFolder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entries of a transaction whose decision has yet to be read. The first ones are in the heap, the rest on disk. */
final class OpenTransaction implements AutoCloseable {
    private final ClusterTime first;
    private final List<byte[]> inHeap = new ArrayList<>();
    private ClusterTime last;
    private long heapBytes;
    private int entriesOnDisk;
    private @Nullable PreparedTransaction prepared;
    private @Nullable FileChannel file;
    private @Nullable String flaw;

    OpenTransaction(ClusterTime first) {
        this.first = first;
        this.last = first;
    }

    void add(Entry entry, byte[] bytes, long heapBytesLeft) {
        if (file == null && bytes.length <= heapBytesLeft) {
            inHeap.add(bytes);
            heapBytes += bytes.length;
        } else {
            spill(bytes);
        }
        last = entry.time();
        prepared = entry.says("prepare") ? entry.asPrepared() : null;
    }

    void forEachEntry(Consumer<byte[]> action) {
        inHeap.forEach(action);
        if (file == null) {
            return;
        }
        try {
            DataInputStream in = new DataInputStream(Channels.newInputStream(file.position(0)));
            for (int i = 0; i < entriesOnDisk; i++) {
                byte[] bytes = new byte[in.readInt()];
                in.readFully(bytes);
                action.accept(bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read an open transaction back from its temporary file", e);
        }
    }

    /** Notes why this transaction cannot be decoded, which matters only if it commits. */
    void spoil(String reason) {
        flaw = reason;
    }

    Optional<String> flaw() {
        return Optional.ofNullable(flaw);
    }

    ClusterTime first() {
        return first;
    }

    /** The prepare time, once it is prepared. */
    ClusterTime last() {
        return last;
    }

    boolean isPrepared() {
        return prepared != null;
    }

    Optional<PreparedTransaction> prepared() {
        return Optional.ofNullable(prepared);
    }

    long heapBytes() {
        return heapBytes;
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void spill(byte[] bytes) {
        try {
            if (file == null) {
                file = FileChannel.open(
                        TemporaryFolder.newFile("cutline-transaction"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            DataOutputStream out = new DataOutputStream(Channels.newOutputStream(file));
            out.writeInt(bytes.length);
            out.write(bytes);
            entriesOnDisk++;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep an open transaction in a temporary file", e);
        }
    }
}
