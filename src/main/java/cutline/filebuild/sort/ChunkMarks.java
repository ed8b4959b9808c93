package cutline.filebuild.sort;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Where each chunk of a run starts, and with what key. A merge finds its range in the run by them. */
final class ChunkMarks {
    private static final int LONGEST_KEY = 512;

    private final ByteArrayDataOutput out = ByteStreams.newDataOutput();

    /** {@code key} may be just the start of the chunk's first key. */
    record Mark(long offset, byte[] key) {}

    /** {@code offset} is in the run. */
    void add(long offset, byte[] bytes, int keyAt, int keyLength) {
        int kept = Math.min(keyLength, LONGEST_KEY);
        out.writeLong(offset);
        out.writeShort(kept);
        out.write(bytes, keyAt, kept);
    }

    byte[] toBytes() {
        return out.toByteArray();
    }

    static List<Mark> read(SpillFile file, SpilledRun run) {
        byte[] bytes = new byte[run.marksBytes()];
        file.read(bytes, 0, bytes.length, run.marksAt());
        if (SpillFile.checksum(bytes, 0, bytes.length) != run.marksChecksum()) {
            throw file.damaged();
        }
        List<Mark> marks = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            long offset = run.start() + in.getLong();
            byte[] key = new byte[in.getShort()];
            in.get(key);
            marks.add(new Mark(offset, key));
        }
        return marks;
    }
}
