package cutline.store.server;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.eclipse.jetty.http.ByteRange;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.RetainableByteBuffer;
import org.eclipse.jetty.server.Response;

/** Answers a GET or HEAD with a file, or with one range of it. */
final class Download {
    static final int BUFFER_BYTES = 256 * 1024;

    private Download() {}

    static void send(S3Request request, FileChannel file, Response response) throws IOException {
        long size = file.size();
        long from = 0;
        long to = size;
        String rangeHeader = request.header("range");
        if (!rangeHeader.isEmpty()) {
            List<ByteRange> ranges = ByteRange.parse(List.of(rangeHeader), size);
            if (ranges.size() != 1 || size == 0) {
                throw new S3Error(HttpStatus.RANGE_NOT_SATISFIABLE_416, "InvalidRange", "the object has no such range");
            }
            from = ranges.getFirst().first();
            to = ranges.getFirst().last() + 1;
            response.setStatus(HttpStatus.PARTIAL_CONTENT_206);
            response.getHeaders()
                    .put(HttpHeader.CONTENT_RANGE, ranges.getFirst().toHeaderValue(size));
        }
        response.getHeaders().put(HttpHeader.CONTENT_LENGTH, to - from);
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/octet-stream");
        if (!HttpMethod.HEAD.is(request.http().getMethod())) {
            copy(file, from, to, response);
        }
    }

    private static void copy(FileChannel file, long from, long to, Response response) throws IOException {
        RetainableByteBuffer pooled =
                response.getRequest().getComponents().getByteBufferPool().acquire(BUFFER_BYTES, true);
        try {
            ByteBuffer buffer = pooled.getByteBuffer();
            for (long position = from; position < to; ) {
                buffer.clear().limit((int) Math.min(BUFFER_BYTES, to - position));
                if (file.read(buffer, position) < 0) {
                    throw new EOFException("the file shrank while it was being sent");
                }
                position += buffer.position();
                Content.Sink.write(response, position == to, buffer.flip());
            }
        } finally {
            pooled.release();
        }
    }
}
