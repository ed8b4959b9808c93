package cutline.store;

import com.google.common.base.Preconditions;
import cutline.lab.sandbox.LocalStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** MinIO, with a bucket that has Object Lock and no default retention. */
public final class LockingBucket implements Emulator {
    private final LocalMinio minio;

    public LockingBucket(Path folder) {
        minio = new LocalMinio(folder);
        try (S3Client s3 = administrator()) {
            s3.createBucket(bucket -> bucket.bucket(LocalStore.BUCKET).objectLockEnabledForBucket(true));
        }
    }

    @Override
    public String endpoint() {
        return minio.endpoint();
    }

    /** Of every version and delete marker in that store. Returns what is left, but for the trial object, with its lock. */
    public Map<String, Instant> removeAllThatCanBe(String prefix) {
        String folder = prefix + "/";
        Map<String, Instant> left = new TreeMap<>();
        try (S3Client s3 = administrator()) {
            List<ListObjectVersionsResponse> pages =
                    s3
                            .listObjectVersionsPaginator(
                                    list -> list.bucket(LocalStore.BUCKET).prefix(folder))
                            .stream()
                            .toList();
            for (ListObjectVersionsResponse page : pages) {
                page.deleteMarkers().forEach(marker -> remove(s3, marker.key(), marker.versionId()));
                page.versions().stream()
                        .filter(object -> !object.key().startsWith(folder + StoreCheck.FOLDER))
                        .forEach(object -> lockThatKeeps(s3, object.key(), object.versionId())
                                .ifPresent(until -> left.put(object.key().substring(folder.length()), until)));
            }
        }
        return left;
    }

    /** The new versions have no lock, just as in a bucket that was filled anew. */
    void writeAgain(Predicate<String> which) {
        try (S3Client s3 = administrator()) {
            for (String key : keys(s3, which)) {
                byte[] bytes = s3.getObjectAsBytes(
                                get -> get.bucket(LocalStore.BUCKET).key(key))
                        .asByteArray();
                s3.putObject(put -> put.bucket(LocalStore.BUCKET).key(key), RequestBody.fromBytes(bytes));
            }
        }
    }

    boolean isAllLocked(Predicate<String> which) {
        try (S3Client s3 = administrator()) {
            return keys(s3, which).stream()
                    .map(key ->
                            s3.headObject(head -> head.bucket(LocalStore.BUCKET).key(key)))
                    .allMatch(head -> head.objectLockRetainUntilDate() != null);
        }
    }

    S3Client administrator() {
        return minio.client(LocalMinio.ADMINISTRATOR);
    }

    @Override
    public void close() {
        minio.close();
    }

    private static List<String> keys(S3Client s3, Predicate<String> which) {
        List<String> keys = s3.listObjectsV2Paginator(list -> list.bucket(LocalStore.BUCKET)).contents().stream()
                .map(S3Object::key)
                .filter(which)
                .toList();
        Preconditions.checkState(!keys.isEmpty(), "there is no such object");
        return keys;
    }

    private static Optional<Instant> lockThatKeeps(S3Client s3, String key, String version) {
        try {
            remove(s3, key, version);
            return Optional.empty();
        } catch (S3Exception locked) {
            return Optional.of(s3.getObjectRetention(
                            ask -> ask.bucket(LocalStore.BUCKET).key(key).versionId(version))
                    .retention()
                    .retainUntilDate());
        }
    }

    private static void remove(S3Client s3, String key, String version) {
        s3.deleteObject(delete ->
                delete.bucket(LocalStore.BUCKET).key(key).versionId(version).bypassGovernanceRetention(true));
    }
}
