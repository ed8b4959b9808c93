package cutline.wiredtiger;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import cutline.base.Io;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;

/** Batches as the bytes that one member sends another. */
public final class SentBatches {
    private SentBatches() {}

    /** It leaves the batch in the file, and not in its table. */
    public static byte[] through(TableFile file, Batch batch) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        Io.run(() -> file.send(file.place(batch), out));
        return out.toByteArray();
    }

    public static Batch receive(byte[] bytes, TableDisk disk) {
        return Io.get(() -> BatchTransfer.receive(new DataInputStream(new ByteArrayInputStream(bytes)), disk));
    }
}
