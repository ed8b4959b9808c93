package cutline.store;

import com.azure.core.http.rest.PagedResponse;
import com.azure.core.util.BinaryData;
import com.azure.core.util.Context;
import com.azure.storage.blob.BlobContainerClient;
import com.azure.storage.blob.models.BlobErrorCode;
import com.azure.storage.blob.models.BlobItem;
import com.azure.storage.blob.models.BlobRange;
import com.azure.storage.blob.models.BlobRequestConditions;
import com.azure.storage.blob.models.BlobStorageException;
import com.azure.storage.blob.models.DownloadRetryOptions;
import com.azure.storage.blob.models.ListBlobsOptions;
import com.azure.storage.blob.options.BlockBlobSimpleUploadOptions;
import com.azure.storage.blob.specialized.BlockBlobClient;
import com.google.common.base.Suppliers;
import cutline.store.StoreUnavailable.Kind;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.utils.Md5Utils;

/** A container and prefix of Azure Blob Storage. It sends each request once; see {@link PacedStore}. */
final class AzureStore implements ObjectStore {
    private static final String ACCESS = "Check the AZURE_STORAGE variables. The credentials must allow read, write,"
            + " list and delete, as the role Storage Blob Data Contributor does.";

    /** One thread of each client receives and decrypts all its replies, which is a core for about 1 GB/s. */
    private static final int CLIENTS_FOR_LARGE_READS = 4;

    private static final int LARGE_READ_BYTES = 1 << 20;

    private final StoreAddress address;
    private final String root;
    /** Made by the first call, so that missing credentials fail calls as any other fault of the store does. */
    private final List<Supplier<BlobContainerClient>> containers;

    private final AtomicInteger largeReads = new AtomicInteger();

    /** It hands over its array without a copy if that is full. */
    private static final class Body extends ByteArrayOutputStream {
        Body(int expectedBytes) {
            super(expectedBytes);
        }

        synchronized byte[] bytes() {
            return count == buf.length ? buf : toByteArray();
        }
    }

    AzureStore(StoreAddress address, AzureClients clients) {
        this.address = address;
        this.root = address.root();
        this.containers = Stream.<Supplier<BlobContainerClient>>generate(
                        () -> Suppliers.memoize(() -> clients.container(address)))
                .limit(CLIENTS_FOR_LARGE_READS)
                .toList();
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        BlockBlobSimpleUploadOptions upload = new BlockBlobSimpleUploadOptions(BinaryData.fromBytes(bytes))
                .setContentMd5(Md5Utils.computeMD5Hash(bytes))
                .setRequestConditions(new BlobRequestConditions().setIfNoneMatch("*"));
        try {
            blob(key).uploadWithResponse(upload, null, answerWithin(HttpCalls.timeoutFor(bytes.length)));
            return true;
        } catch (RuntimeException e) {
            if (says(e, BlobErrorCode.BLOB_ALREADY_EXISTS) || says(e, BlobErrorCode.CONDITION_NOT_MET)) {
                return false;
            }
            throw explain("write the object '" + key + "'", e);
        }
    }

    @Override
    public Optional<byte[]> get(String key) {
        return read(key, new BlobRange(0), HttpCalls.WHOLE_READ_TIMEOUT);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return HttpCalls.readRange(
                key, length, asked -> read(key, new BlobRange(offset, asked), HttpCalls.timeoutFor(length)));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listAfter(prefix, "", limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        // Azure starts with that key itself, and may send a short page that is not the last.
        ListBlobsOptions options = new ListBlobsOptions()
                .setPrefix(root + prefix)
                .setStartFrom(key.isEmpty() ? null : root + key)
                .setMaxResultsPerPage(Math.min(limit, KEYS_IN_A_LISTING) + 1);
        List<Listed> found = new ArrayList<>();
        try {
            for (PagedResponse<BlobItem> page : containers
                    .getFirst()
                    .get()
                    .listBlobs(options, HttpCalls.SILENCE)
                    .iterableByPage()) {
                HttpCalls.addPage(found, page.getValue().stream().map(this::listed), key, limit);
                if (found.size() == limit) {
                    break;
                }
            }
            return found;
        } catch (RuntimeException e) {
            throw explain("list " + prefix + "*", e);
        }
    }

    @Override
    public void delete(String key) {
        try {
            blob(key).deleteWithResponse(null, null, null, answerWithin(HttpCalls.timeoutFor(0)));
        } catch (RuntimeException e) {
            if (!says(e, BlobErrorCode.BLOB_NOT_FOUND)) {
                throw explain("delete the object '" + key + "'", e);
            }
        }
    }

    @Override
    public void close() {
        // The client has nothing to close. Its connections end when it is collected.
    }

    private Optional<byte[]> read(String key, BlobRange range, Duration timeout) {
        int expectedBytes = Math.toIntExact(Objects.requireNonNullElse(range.getCount(), 0L));
        int client =
                expectedBytes < LARGE_READ_BYTES ? 0 : Math.floorMod(largeReads.getAndIncrement(), containers.size());
        Body body = new Body(expectedBytes);
        DownloadRetryOptions once = new DownloadRetryOptions().setMaxRetryRequests(0);
        try {
            blob(client, key)
                    .downloadStreamWithResponse(
                            body, range, once, null, false, timeout, answerWithin(HttpCalls.SILENCE));
            return Optional.of(body.bytes());
        } catch (RuntimeException e) {
            if (says(e, BlobErrorCode.BLOB_NOT_FOUND)) {
                return Optional.empty();
            }
            if (says(e, BlobErrorCode.INVALID_RANGE)) {
                return Optional.of(new byte[0]);
            }
            throw explain("read the object '" + key + "'", e);
        }
    }

    private BlockBlobClient blob(String key) {
        return blob(0, key);
    }

    private BlockBlobClient blob(int client, String key) {
        return containers.get(client).get().getBlobClient(root + key).getBlockBlobClient();
    }

    private Listed listed(BlobItem blob) {
        return new Listed(
                blob.getName().substring(root.length()),
                blob.getProperties().getContentLength(),
                blob.getProperties().getLastModified().toInstant());
    }

    private static Context answerWithin(Duration timeout) {
        return new Context("azure-response-timeout", timeout);
    }

    private static boolean says(RuntimeException e, BlobErrorCode code) {
        return e instanceof BlobStorageException answer && code.equals(answer.getErrorCode());
    }

    private RuntimeException explain(String action, RuntimeException e) {
        if (!(e instanceof BlobStorageException answer)) {
            return e instanceof StoreUnavailable ? e : HttpCalls.unanswered(address, action, e);
        }
        int status = answer.getStatusCode();
        // An account at its limit gives either.
        Kind kind = says(e, BlobErrorCode.SERVER_BUSY) || says(e, BlobErrorCode.OPERATION_TIMED_OUT)
                ? Kind.THROTTLED
                : HttpCalls.kindOf(status);
        String advice = HttpCalls.adviceFor(status, ACCESS);
        if (says(e, BlobErrorCode.CONTAINER_NOT_FOUND)) {
            // With no endpoint the account is this host's own choice, so the store may yet exist.
            kind = address.endpoint() == null ? Kind.LASTING : Kind.NO_SUCH_BUCKET;
            advice = "Create the container '" + address.container() + "', or check the account's name.";
        }
        String said = (status + " " + Objects.toString(answer.getErrorCode(), "")).strip();
        return new StoreUnavailable(
                kind, address.cannot(action, "the store answered " + said + ". " + advice), new ClientError(e));
    }
}
