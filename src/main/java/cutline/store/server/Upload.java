package cutline.store.server;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Base64;
import java.util.zip.CRC32;
import org.eclipse.jetty.io.Content;

/** Writes a PUT's body to a file, and throws unless it is whole and is what the client signed. */
final class Upload {
    private static final int BUFFER_BYTES = 256 * 1024;

    private Upload() {}

    static void receive(S3Request request, Signature signature, FileChannel file) throws IOException {
        InputStream body = Content.Source.asInputStream(request.http());
        String contentHash = request.header(Signature.CONTENT_HASH);
        switch (contentHash) {
            case "UNSIGNED-PAYLOAD" -> write(request, body, file);
            case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> write(request, new AwsChunks(body, (_, _) -> {}), file);
            case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
                write(request, new AwsChunks(body, signature::checkChunk), file);
            default -> {
                HashingInputStream hashed = new HashingInputStream(Hashing.sha256(), body);
                write(request, hashed, file);
                if (!hashed.hash().toString().equals(contentHash)) {
                    throw S3Error.invalid("XAmzContentSHA256Mismatch", "the body is not the one that was signed");
                }
            }
        }
    }

    private static void write(S3Request request, InputStream body, FileChannel file) throws IOException {
        byte[] buffer = new byte[Math.clamp(request.http().getLength(), 1024, BUFFER_BYTES)];
        CRC32 crc = new CRC32();
        for (int count; (count = body.readNBytes(buffer, 0, buffer.length)) > 0; ) {
            crc.update(buffer, 0, count);
            ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, count);
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
        }
        String claimed = request.header("x-amz-checksum-crc32");
        if (!claimed.isEmpty()
                && !claimed.equals(Base64.getEncoder().encodeToString(Ints.toByteArray((int) crc.getValue())))) {
            throw S3Error.invalid("BadDigest", "the body does not match its CRC32");
        }
    }
}
