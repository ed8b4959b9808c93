package cutline.filebuild.sort;

import cutline.base.CheckedBytes;
import cutline.base.Records;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A run on its way from one member's spill file to another's. Neither holds it whole, as their memories may differ. */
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
        byte[] some = new byte[COPY_BYTES];
        for (long left = sent.end() - sent.start() + sent.marksBytes(); left > 0; left -= some.length) {
            in.readFully(some, 0, (int) Math.min(some.length, left));
        }
    }

    /** Checks each chunk. An {@link IOException} is the fault of the stream or its sender. */
    static SpilledRun receive(DataInput in, SpillFile file) throws IOException {
        SpilledRun sent = Records.fromBytes(CheckedBytes.read(in), SpilledRun.class);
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
                out.write(some, 0, count);
            }
        }
    }
}
