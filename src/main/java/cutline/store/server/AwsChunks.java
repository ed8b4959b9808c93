package cutline.store.server;

import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** Decodes an {@code aws-chunked} body, which the AWS SDKs send by default. Trailing checksums are not checked. */
final class AwsChunks extends InputStream {
    private static final int MAX_LINE_BYTES = 256;
    private static final int MAX_CHUNK_BYTES = 16 << 20;

    private final InputStream encoded;
    private final BiConsumer<byte[], String> checkSignature;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean ended;

    AwsChunks(InputStream encoded, BiConsumer<byte[], String> checkSignature) {
        this.encoded = encoded;
        this.checkSignature = checkSignature;
    }

    @Override
    public int read() throws IOException {
        return fill() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (!fill()) {
            return -1;
        }
        int count = Math.min(length, chunk.remaining());
        chunk.get(into, offset, count);
        return count;
    }

    private boolean fill() throws IOException {
        if (!chunk.hasRemaining() && !ended) {
            List<String> header = Splitter.on(";chunk-signature=").splitToList(readLine());
            int size = Integer.parseInt(header.getFirst(), 16);
            if (size > MAX_CHUNK_BYTES) {
                throw S3Error.invalid("InvalidChunkSizeError", "a chunk may have " + MAX_CHUNK_BYTES + " bytes");
            }
            chunk = ByteBuffer.wrap(encoded.readNBytes(size));
            checkSignature.accept(chunk.array(), header.getLast());
            ended = size == 0;
            if (ended) {
                ByteStreams.exhaust(encoded);
            } else {
                readLine();
            }
        }
        return !ended;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = encoded.read(); next != '\n'; next = encoded.read()) {
            if (next < 0 || line.length() == MAX_LINE_BYTES) {
                throw S3Error.invalid("IncompleteBody", "the chunked body is malformed");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
