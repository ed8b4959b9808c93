package cutline.store.server;

import cutline.store.ObjectFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Turns S3 calls into changes to a {@link DataFolder}. What it does not understand, it refuses. */
final class S3Handler extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);
    private static final Set<String> HARMLESS_PARAMETERS = Set.of("x-id");

    private final DataFolder data;
    private final AwsCredentials credentials;

    S3Handler(DataFolder data, AwsCredentials credentials) {
        this.data = data;
        this.credentials = credentials;
    }

    @Override
    public boolean handle(Request http, Response response, Callback callback) throws IOException {
        try {
            S3Request request = S3Request.of(http);
            Signature signature = Signature.check(request, credentials);
            if (request.key().isEmpty()) {
                serveBucket(request, response);
            } else {
                serveObject(request, signature, response);
            }
        } catch (S3Error e) {
            refuse(response, e);
        } catch (IllegalArgumentException e) {
            refuse(response, S3Error.invalid("InvalidArgument", "malformed request: " + e.getMessage()));
        } catch (IOException e) {
            if (e instanceof EOFException || response.isCommitted()) {
                throw e;
            }
            refuse(response, diskError(http, e));
        }
        callback.succeeded();
        return true;
    }

    private void serveBucket(S3Request request, Response response) throws IOException {
        switch (request.http().getMethod()) {
            case "GET" -> sendXml(response, new BucketListing(data.bucket(request.bucket()), request.query()).page());
            case "HEAD" -> data.bucket(request.bucket());
            case "PUT" -> {
                requirePlainCall(request);
                data.createBucket(request.bucket());
            }
            default -> throw S3Error.notImplemented(request.http().getMethod() + " on a bucket");
        }
    }

    private void serveObject(S3Request request, Signature signature, Response response) throws IOException {
        requirePlainCall(request);
        Path bucket = data.bucket(request.bucket());
        Path file = DataFolder.resolve(bucket, request.key());
        switch (request.http().getMethod()) {
            case "GET", "HEAD" -> {
                try (FileChannel channel = data.open(file)) {
                    Download.send(request, channel, response);
                }
            }
            case "PUT" -> put(request, signature, file);
            case "DELETE" -> {
                ObjectFiles.delete(bucket, file);
                response.setStatus(HttpStatus.NO_CONTENT_204);
            }
            default -> throw S3Error.notImplemented(request.http().getMethod() + " on an object");
        }
    }

    private void put(S3Request request, Signature signature, Path file) throws IOException {
        String condition = request.header("if-none-match");
        if (!condition.isEmpty() && !condition.equals("*")) {
            throw S3Error.notImplemented("If-None-Match with an ETag");
        }
        if (!data.files().put(file, !condition.isEmpty(), out -> Upload.receive(request, signature, out))) {
            throw new S3Error(HttpStatus.PRECONDITION_FAILED_412, "PreconditionFailed", "the key exists");
        }
    }

    /** Taking a part, a copy or a tag for a plain PUT would overwrite the object. */
    private static void requirePlainCall(S3Request request) {
        if (!HARMLESS_PARAMETERS.containsAll(request.query().keySet())) {
            throw S3Error.notImplemented("the parameters " + request.query().keySet());
        }
        if (!request.header("x-amz-copy-source").isEmpty()
                || !request.header("if-match").isEmpty()) {
            throw S3Error.notImplemented("copying or If-Match");
        }
    }

    private static S3Error diskError(Request http, IOException e) {
        LOG.warn("{} {} failed: {}", http.getMethod(), http.getHttpURI().getPath(), e.toString());
        return String.valueOf(e.getMessage()).contains("No space left")
                ? new S3Error(HttpStatus.INSUFFICIENT_STORAGE_507, "InsufficientStorage", "the disk is full")
                : new S3Error(HttpStatus.INTERNAL_SERVER_ERROR_500, "InternalError", "the server's disk gave an error");
    }

    private static void refuse(Response response, S3Error error) throws IOException {
        // A client that is still sending would see a broken connection instead of the reason.
        Content.Source.consumeAll(response.getRequest());
        response.reset();
        response.setStatus(error.status());
        sendXml(response, error.xml());
    }

    private static void sendXml(Response response, byte[] xml) throws IOException {
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/xml");
        Content.Sink.write(response, true, ByteBuffer.wrap(xml));
    }
}
