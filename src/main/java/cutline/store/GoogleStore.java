package cutline.store;

import com.google.api.client.http.ByteArrayContent;
import com.google.api.client.http.HttpResponse;
import com.google.api.client.http.HttpResponseException;
import com.google.api.services.storage.Storage;
import com.google.api.services.storage.model.Objects;
import com.google.api.services.storage.model.StorageObject;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.TimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import cutline.base.Io;
import cutline.store.StoreUnavailable.Kind;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** A bucket and prefix of Google Cloud Storage. It sends each request once; see {@link PacedStore}. */
final class GoogleStore implements ObjectStore {
    private static final String ACCESS = "Check GOOGLE_APPLICATION_CREDENTIALS. The credentials must allow create, get,"
            + " list and delete of objects, as roles/storage.objectUser does.";
    private static final TimeLimiter LIMITER = SimpleTimeLimiter.create(Executors.newVirtualThreadPerTaskExecutor());

    private final StoreAddress address;
    private final String root;
    private final Storage client;

    GoogleStore(StoreAddress address, GoogleClients clients) {
        this.address = address;
        this.root = address.root();
        this.client = clients.create(address);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        byte[] crc = Ints.toByteArray(Hashing.crc32c().hashBytes(bytes).asInt());
        StorageObject object = new StorageObject()
                .setName(root + key)
                .setCrc32c(Base64.getEncoder().encodeToString(crc));
        return call("write the object '" + key + "'", HttpCalls.timeoutFor(bytes.length), () -> {
            Storage.Objects.Insert insert = client.objects()
                    .insert(address.container(), object, new ByteArrayContent("application/octet-stream", bytes))
                    .setName(object.getName())
                    .setIfGenerationMatch(0L);
            insert.setDisableGZipContent(true).getMediaHttpUploader().setDirectUploadEnabled(true);
            try {
                insert.execute();
                return true;
            } catch (HttpResponseException e) {
                if (e.getStatusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                    return false;
                }
                throw e;
            }
        });
    }

    @Override
    public Optional<byte[]> get(String key) {
        return read(key, Optional.empty(), HttpCalls.WHOLE_READ_TIMEOUT);
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return HttpCalls.readRange(
                key,
                length,
                asked -> read(
                        key,
                        Optional.of("bytes=" + offset + "-" + (offset + asked - 1)),
                        HttpCalls.timeoutFor(length)));
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listAfter(prefix, "", limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return call("list " + prefix + "*", HttpCalls.SILENCE, () -> {
            Storage.Objects.List list = client.objects()
                    .list(address.container())
                    .setPrefix(root + prefix)
                    .setStartOffset(key.isEmpty() ? null : root + key)
                    .setMaxResults(Math.min(limit + 1L, KEYS_IN_A_LISTING))
                    .setFields("nextPageToken,items(name,size,timeCreated)");
            List<Listed> found = new ArrayList<>();
            do {
                Objects page = list.execute();
                HttpCalls.addPage(
                        found,
                        Stream.ofNullable(page.getItems()).flatMap(List::stream).map(this::listed),
                        key,
                        limit);
                list.setPageToken(page.getNextPageToken());
            } while (found.size() < limit && list.getPageToken() != null);
            return found;
        });
    }

    @Override
    public void delete(String key) {
        call("delete the object '" + key + "'", HttpCalls.SMALL_CALL_TIMEOUT, () -> {
            try {
                client.objects().delete(address.container(), root + key).execute();
            } catch (HttpResponseException e) {
                requireAbsent(key, e);
            }
            return key;
        });
    }

    @Override
    public void close() {
        Io.run(() -> client.getRequestFactory().getTransport().shutdown());
    }

    private Optional<byte[]> read(String key, Optional<String> range, Duration timeout) {
        return call("read the object '" + key + "'", timeout, () -> {
            Storage.Objects.Get get = client.objects().get(address.container(), root + key);
            range.ifPresent(get.getRequestHeaders()::setRange);
            try {
                HttpResponse reply = get.executeMedia();
                try (InputStream body = reply.getContent()) {
                    HttpCalls.requireKnownEnd(
                            reply.getStatusCode(), name -> reply.getHeaders().getFirstHeaderStringValue(name) != null);
                    return Optional.of(body.readAllBytes());
                }
            } catch (HttpResponseException e) {
                if (e.getStatusCode() == HttpCalls.RANGE_NOT_SATISFIABLE) {
                    return Optional.of(new byte[0]);
                }
                requireAbsent(key, e);
                return Optional.empty();
            }
        });
    }

    /** Only its wording tells a missing object from a missing bucket, so any other wording is checked by a listing. */
    private void requireAbsent(String key, HttpResponseException e) throws HttpResponseException {
        boolean absent = e.getStatusCode() == HttpURLConnection.HTTP_NOT_FOUND
                && (String.valueOf(e.getContent()).contains("No such object")
                        || list(key, 1).stream().map(Listed::key).noneMatch(key::equals));
        if (!absent) {
            throw e;
        }
    }

    private Listed listed(StorageObject object) {
        return new Listed(
                object.getName().substring(root.length()),
                object.getSize().longValue(),
                object.getTimeCreated() == null
                        ? null
                        : Instant.ofEpochMilli(object.getTimeCreated().getValue()));
    }

    private <T> T call(String action, Duration timeout, Callable<T> requests) {
        try {
            return LIMITER.callWithTimeout(requests, timeout);
        } catch (ExecutionException | UncheckedExecutionException | TimeoutException | InterruptedException e) {
            throw switch (e.getCause()) {
                case StoreUnavailable explained -> explained;
                case HttpResponseException answer -> explain(action, answer);
                case null, default -> HttpCalls.unanswered(address, action, e);
            };
        }
    }

    private StoreUnavailable explain(String action, HttpResponseException answer) {
        int status = answer.getStatusCode();
        String said = "the store answered " + status + ". ";
        return status == HttpURLConnection.HTTP_NOT_FOUND
                ? new StoreUnavailable(
                        Kind.NO_SUCH_BUCKET,
                        address.cannot(action, said + "Create the bucket '" + address.container() + "'."),
                        new ClientError(answer))
                : new StoreUnavailable(
                        HttpCalls.kindOf(status),
                        address.cannot(action, said + HttpCalls.adviceFor(status, ACCESS)),
                        new ClientError(answer));
    }
}
