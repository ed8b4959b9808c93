package cutline.filebuild.sort;

import cutline.base.CheckedBytes;
import cutline.base.Records;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.xerial.snappy.Snappy;

/**
 * A run on its way from one member's spill file to another's. Neither holds it whole, as their memories may differ. It is
 * compressed, as with many indexes the runs are a third of all that is sent.
 */
public final class RunTransfer {
    private static final int COPY_BYTES = 128 << 10;

    private RunTransfer() {}

    /** It opens the file for itself, so it outlasts the sort. */
    public static void send(SpilledRun run, Path spillFile, DataOutput out) throws IOException {
        CheckedBytes.write(out, Records.toBytes(run));
        copy(spillFile, run.start(), run.end() - run.start(), out);
        copy(spillFile, run.marksAt(), run.marksBytes(), out);
    }

    public static void skip(DataInput in) throws IOException {
        SpilledRun sent = Records.fromBytes(CheckedBytes.read(in), SpilledRun.class);
        new Unpacked(in).skipNBytes(sent.end() - sent.start() + sent.marksBytes());
    }

    /** Checks each chunk. An {@link IOException} is the fault of the stream or its sender. */
    static SpilledRun receive(DataInput packed, SpillFile file) throws IOException {
        SpilledRun sent = Records.fromBytes(CheckedBytes.read(packed), SpilledRun.class);
        DataInput in = new DataInputStream(new Unpacked(packed));
        long length = sent.end() - sent.start();
        long start = file.reserve(length);
        byte[] some = new byte[(int) Math.min(length, (long) COPY_BYTES + sent.largestChunk())];
        long written = 0;
        int used = 0;
        while (written + used < length) {
            if (used >= COPY_BYTES) {
                file.write(some, used, start + written);
                written += used;
                used = 0;
            }
            used += readChunk(in, some, used, (int) Math.min(sent.largestChunk(), length - written - used));
        }
        byte[] marks = new byte[sent.marksBytes()];
        in.readFully(marks);
        if (SpillFile.checksum(marks, 0, marks.length) != sent.marksChecksum()) {
            throw new IOException("a run's marks fail their checksum");
        }
        return file.write(
                new SortedRun(
                        some, used, sent.entryBytes(), sent.largestChunk(), marks, sent.marksChecksum(), sent.sum()),
                start,
                written);
    }

    /** Returns its length, with its header. */
    private static int readChunk(DataInput in, byte[] into, int at, int mostBytes) throws IOException {
        in.readFully(into, at, SpillWriter.CHUNK_HEADER_BYTES);
        int body = at + SpillWriter.CHUNK_HEADER_BYTES;
        int length = PackedEntry.intAt(into, at);
        if (length <= 0 || length > mostBytes - SpillWriter.CHUNK_HEADER_BYTES) {
            throw new IOException("a run's chunk has an impossible length");
        }
        in.readFully(into, body, length);
        if (SpillFile.checksum(into, body, length) != PackedEntry.intAt(into, at + Integer.BYTES)) {
            throw new IOException("a run's chunk fails its checksum");
        }
        return SpillWriter.CHUNK_HEADER_BYTES + length;
    }

    private static void copy(Path file, long start, long length, DataOutput out) throws IOException {
        try (DataInputStream in = new DataInputStream(Files.newInputStream(file))) {
            in.skipNBytes(start);
            byte[] some = new byte[(int) Math.min(COPY_BYTES, length)];
            for (long left = length; left > 0; left -= some.length) {
                int count = (int) Math.min(some.length, left);
                in.readFully(some, 0, count);
                CheckedBytes.write(out, Snappy.rawCompress(some, count));
            }
        }
    }

    /** Takes a block from the stream only when a byte of it is asked for, so it never reads past the run. */
    private static final class Unpacked extends InputStream {
        private final DataInput packed;
        private ByteArrayInputStream block = new ByteArrayInputStream(new byte[0]);

        Unpacked(DataInput packed) {
            this.packed = packed;
        }

        @Override
        public int read() throws IOException {
            return filled().read();
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            return length == 0 ? 0 : filled().read(into, offset, length);
        }

        private ByteArrayInputStream filled() throws IOException {
            if (block.available() == 0) {
                block = new ByteArrayInputStream(Snappy.uncompress(CheckedBytes.read(packed)));
            }
            return block;
        }
    }
}
