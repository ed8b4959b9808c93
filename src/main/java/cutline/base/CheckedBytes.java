package cutline.base;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A short message in a stream. Its length has a checksum of its own, so that a damaged one cannot exhaust memory. */
public final class CheckedBytes {
    private CheckedBytes() {}

    public static void write(DataOutput out, byte[] message) throws IOException {
        out.writeInt(message.length);
        out.writeInt(checksum(message.length));
        out.write(message);
        out.writeInt(checksum(message));
    }

    public static byte[] read(DataInput in) throws IOException {
        int length = in.readInt();
        if (in.readInt() != checksum(length) || length < 0) {
            throw new IOException("a message's length fails its checksum");
        }
        byte[] message = new byte[length];
        in.readFully(message);
        if (in.readInt() != checksum(message)) {
            throw new IOException("a message fails its checksum");
        }
        return message;
    }

    private static int checksum(int length) {
        return checksum(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
    }

    private static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
