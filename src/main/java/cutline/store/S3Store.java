package cutline.store;

import static cutline.store.HttpCalls.RANGE_NOT_SATISFIABLE;
import static cutline.store.HttpCalls.SMALL_CALL_TIMEOUT;
import static cutline.store.HttpCalls.timeoutFor;

import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import cutline.store.ObjectStore.Listed;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A bucket and prefix on any S3 server that honours {@code If-None-Match}. It sends each request once; see {@link PacedStore}. */
final class S3Store implements ObjectStore {

    /** More than the sockets' buffers are sure to take before the server answers. */
    private static final int LARGE_BODY_BYTES = 64 << 10;

    private final StoreAddress address;
    private final String root;
    private final ServerEncryption encryption;
    private final S3Client client;

    S3Store(StoreAddress address, AwsCredentialsProvider credentials) {
        this(address, credentials, new StoreProfile(null, Map.of()), ServerEncryption.NONE);
    }

    S3Store(
            StoreAddress address,
            AwsCredentialsProvider credentials,
            StoreProfile profile,
            ServerEncryption encryption) {
        this.address = address;
        this.root = address.root();
        this.encryption = encryption;
        this.client = S3Clients.create(address, credentials, profile);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        PutObjectRequest request = PutObjectRequest.builder()
                .bucket(address.bucket())
                .key(root + key)
                .ifNoneMatch("*")
                .checksumCRC32(crc32(bytes))
                .applyMutation(encryption::applyTo)
                .overrideConfiguration(call -> call.apiCallAttemptTimeout(timeoutFor(bytes.length)))
                .build();
        try {
            // RequestBody.fromBytes would copy the array.
            client.putObject(
                    request,
                    RequestBody.fromContentProvider(
                            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream"));
            return true;
        } catch (SdkException | UncheckedIOException e) {
            if (hasStatus(e, HttpURLConnection.HTTP_PRECON_FAILED)) {
                return false;
            }
            String action = "write the object '" + key + "'";
            if (bytes.length <= LARGE_BODY_BYTES || !wasHungUpOn(e)) {
                throw S3Errors.explain(address, action, e);
            }
            if (holds(key)) {
                return false;
            }
            // The store has just answered, so what went unread may well have been a SlowDown.
            throw S3Errors.explain(address, action, e, StoreUnavailable.Kind.THROTTLED);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return get(key, null);
    }

    /** @param version null for the current one */
    Optional<byte[]> get(String key, @Nullable String version) {
        return read(key, GetObjectRequest.builder().versionId(version));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return getRange(key, null, offset, length);
    }

    byte[] getRange(String key, @Nullable String version, long offset, int length) {
        return HttpCalls.readRange(
                key,
                length,
                asked -> read(
                        key,
                        GetObjectRequest.builder()
                                .versionId(version)
                                .range("bytes=" + offset + "-" + (offset + asked - 1))
                                .overrideConfiguration(call -> call.apiCallAttemptTimeout(timeoutFor(length)))));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listFrom(prefix, null, limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return listFrom(prefix, root + key, limit);
    }

    private List<Listed> listFrom(String prefix, @Nullable String startAfter, int limit) {
        try {
            return client
                    .listObjectsV2Paginator(request -> request.bucket(address.bucket())
                            .prefix(root + prefix)
                            .startAfter(startAfter)
                            .maxKeys(Math.min(limit, KEYS_IN_A_LISTING))
                            .overrideConfiguration(call -> call.apiCallAttemptTimeout(SMALL_CALL_TIMEOUT)))
                    .stream()
                    .flatMap(page -> page.contents().stream())
                    .filter(object -> !object.key().endsWith("/")) // Some servers and consoles make folder markers.
                    .limit(limit)
                    .map(object -> new Listed(keyOf(object.key()), object.size(), object.lastModified()))
                    .toList();
        } catch (SdkException | UncheckedIOException e) {
            throw S3Errors.explain(address, "list " + prefix + "*", e);
        }
    }

    /** One page of the versions under {@code prefix}. A {@code version} of the key {@code after} starts it among that key's. */
    ListObjectVersionsResponse versions(String prefix, @Nullable String after, @Nullable String version) {
        try {
            return client.listObjectVersions(request -> request.bucket(address.bucket())
                    .prefix(root + prefix)
                    .keyMarker(after == null ? null : root + after)
                    .versionIdMarker(version)
                    .overrideConfiguration(call -> call.apiCallAttemptTimeout(SMALL_CALL_TIMEOUT)));
        } catch (SdkException | UncheckedIOException e) {
            throw S3Errors.explain(address, "list the versions of " + prefix + "*", e);
        }
    }

    String keyOf(String keyInBucket) {
        return keyInBucket.substring(root.length());
    }

    /** The server that this host's AWS settings put in the place of Amazon's, if any. */
    Optional<URI> redirection() {
        return client.serviceClientConfiguration()
                .endpointOverride()
                .filter(server -> address.endpoint() == null && !StoreAddress.isAmazons(server));
    }

    /** Closing it closes this. */
    ObjectLocks locks() {
        return new ObjectLocks(this, client, address);
    }

    BucketSurvey survey() {
        return new BucketSurvey(client, address);
    }

    @Override
    public void delete(String key) {
        try {
            client.deleteObject(request -> request.bucket(address.bucket())
                    .key(root + key)
                    .overrideConfiguration(call -> call.apiCallAttemptTimeout(SMALL_CALL_TIMEOUT)));
        } catch (SdkException | UncheckedIOException e) {
            throw S3Errors.explain(address, "delete the object '" + key + "'", e);
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private boolean holds(String key) {
        return list(key, 1).stream().anyMatch(object -> object.key().equals(key));
    }

    /** A server may refuse an upload at its headers and hang up, so that the refusal is never read. */
    private static boolean wasHungUpOn(RuntimeException e) {
        Throwable cause = Throwables.getRootCause(e);
        return cause instanceof SocketException
                && !(cause instanceof ConnectException || cause instanceof NoRouteToHostException);
    }

    private Optional<byte[]> read(String key, GetObjectRequest.Builder request) {
        try {
            return Optional.of(client.getObject(
                    request.bucket(address.bucket()).key(root + key).build(), S3Store::readBody));
        } catch (NoSuchKeyException e) {
            return Optional.empty();
        } catch (SdkException | UncheckedIOException e) {
            if (e instanceof S3Exception answer
                    && "NoSuchVersion".equals(answer.awsErrorDetails().errorCode())) {
                return Optional.empty();
            }
            if (hasStatus(e, RANGE_NOT_SATISFIABLE)) {
                return Optional.of(new byte[0]);
            }
            throw S3Errors.explain(address, "read the object '" + key + "'", e);
        }
    }

    /** Reads straight into an array of the right size. The SDK's own reader grows a buffer and then copies it. */
    private static byte[] readBody(GetObjectResponse response, InputStream body) {
        try {
            Long length = response.contentLength();
            if (length == null) {
                if (response.sdkHttpResponse()
                        .firstMatchingHeader("Transfer-Encoding")
                        .isEmpty()) {
                    // A cut would pass for the end, and a sound object for a damaged one or a plug.
                    throw RetryableException.create("the reply does not say how long the object is");
                }
                return body.readAllBytes();
            }
            byte[] bytes = new byte[Math.toIntExact(length)];
            ByteStreams.readFully(body, bytes);
            return bytes;
        } catch (IOException e) {
            throw RetryableException.create("the download was cut short", e);
        }
    }

    /** Lets the store turn down a body that changed on the way. */
    private static String crc32(byte[] bytes) {
        CRC32 crc = new CRC32();
        crc.update(bytes);
        return Base64.getEncoder().encodeToString(Ints.toByteArray((int) crc.getValue()));
    }

    private static boolean hasStatus(RuntimeException e, int status) {
        return e instanceof S3Exception answer && answer.statusCode() == status;
    }
}
