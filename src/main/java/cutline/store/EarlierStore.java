package cutline.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.store.ForwardingStore.Verb;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * A store in a versioned bucket, as it was at the end of one second of the bucket's clock. Whatever was deleted or
 * overwritten since makes no difference. It is only for reading.
 */
final class EarlierStore implements ObjectStore {
    private static final int REMEMBERED_VERSIONS = 20_000;
    /** Amazon's dates are whole seconds. Within one, an object counts before a delete: one too many harms no reader. */
    private static final Comparator<Version> BY_AGE = Comparator.comparing(Version::at)
            .thenComparing(Version::latest)
            .thenComparing(version -> version.id() != null);

    private final S3Store bucket;
    private final Instant end;
    private final StoreRetries retries = new StoreRetries(new SystemClock());
    private final Map<String, String> admitted = new ConcurrentHashMap<>();
    private final Cache<String, String> versionIds =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_VERSIONS).build();

    /** @param id null for a delete marker */
    private record Version(String key, @Nullable String id, long size, Instant at, boolean latest) {}

    EarlierStore(S3Store bucket, Instant second) {
        this.bucket = bucket;
        this.end = second.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    }

    /**
     * The objects under {@code prefix} that this store lacks because they were written later, even if they have been deleted since.
     * From now on {@link #get} gives each as it was first written. Listings still leave them out.
     */
    List<Listed> admitLater(String prefix) {
        NavigableMap<String, Version> first = new TreeMap<>();
        forVersions(prefix, null, page -> {
            versionsOn(page)
                    .filter(version -> version.id() != null && !version.at().isBefore(end))
                    .filter(version -> !version.key().endsWith("/"))
                    .forEach(version -> first.merge(version.key(), version, BinaryOperator.minBy(BY_AGE)));
            return true;
        });
        list(prefix).forEach(earlier -> first.remove(earlier.key()));
        first.forEach((key, version) -> admitted.put(key, Objects.requireNonNull(version.id())));
        return first.values().stream()
                .map(version -> new Listed(version.key(), version.size(), version.at()))
                .toList();
    }

    @Override
    public Optional<byte[]> get(String key) {
        return versionId(key).flatMap(id -> bucket.get(key, id));
    }

    @Override
    public byte[] getRange(String key, long offset, int length) {
        return bucket.getRange(key, versionId(key).orElseThrow(() -> new MissingObject(key)), offset, length);
    }

    @Override
    public List<Listed> list(String prefix, int limit) {
        return listFrom(prefix, null, limit);
    }

    @Override
    public List<Listed> listAfter(String prefix, String key, int limit) {
        return listFrom(prefix, key, limit);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] bytes) {
        throw readOnly();
    }

    @Override
    public void delete(String key) {
        throw readOnly();
    }

    @Override
    public void close() {
        bucket.close();
    }

    private Optional<String> versionId(String key) {
        if (admitted.containsKey(key)) {
            return Optional.of(admitted.get(key));
        }
        if (versionIds.getIfPresent(key) == null) {
            list(key, 1);
        }
        return Optional.ofNullable(versionIds.getIfPresent(key));
    }

    private List<Listed> listFrom(String prefix, @Nullable String after, int limit) {
        List<Listed> found = new ArrayList<>();
        NavigableMap<String, Version> newest = new TreeMap<>();
        AtomicBoolean isAmongTrials = new AtomicBoolean();
        forVersions(prefix, after, page -> {
            versionsOn(page)
                    .filter(version ->
                            version.at().isBefore(end) && !version.key().endsWith("/"))
                    .forEach(version -> newest.merge(version.key(), version, BinaryOperator.maxBy(BY_AGE)));
            // The last key's versions may go on in the next page.
            isAmongTrials.set(prefix.isEmpty() && goesOnAmongTrials(page));
            int undecided = Boolean.TRUE.equals(page.isTruncated()) && !isAmongTrials.get() ? 1 : 0;
            while (newest.size() > undecided && found.size() < limit) {
                Version version = newest.pollFirstEntry().getValue();
                if (version.id() != null && !(prefix.isEmpty() && version.key().startsWith(StoreCheck.FOLDER))) {
                    versionIds.put(version.key(), version.id());
                    found.add(new Listed(version.key(), version.size(), version.at()));
                }
            }
            return found.size() < limit && !isAmongTrials.get();
        });
        if (isAmongTrials.get() && found.size() < limit) {
            found.addAll(listFrom(prefix, StoreCheck.FOLDER + "~", limit - found.size()));
        }
        return found;
    }

    /** Gives {@code wantsMore} each page of the versions under {@code prefix}, until it returns false. */
    private void forVersions(String prefix, @Nullable String after, Predicate<ListObjectVersionsResponse> wantsMore) {
        ListObjectVersionsResponse page = page(prefix, after, null);
        while (wantsMore.test(page) && Boolean.TRUE.equals(page.isTruncated())) {
            page = page(prefix, bucket.keyOf(page.nextKeyMarker()), page.nextVersionIdMarker());
        }
    }

    /** One page of objects can take many of versions, so each has tries of its own. */
    private ListObjectVersionsResponse page(String prefix, @Nullable String after, @Nullable String version) {
        return retries.send(Verb.READ, prefix, () -> bucket.versions(prefix, after, version));
    }

    /** The agents' trial writes can have left millions of versions, which no reader wants. */
    private boolean goesOnAmongTrials(ListObjectVersionsResponse page) {
        return Boolean.TRUE.equals(page.isTruncated())
                && versionsOn(page)
                        .map(Version::key)
                        .max(Comparator.naturalOrder())
                        .filter(key -> key.startsWith(StoreCheck.FOLDER))
                        .isPresent();
    }

    private Stream<Version> versionsOn(ListObjectVersionsResponse page) {
        return Stream.concat(
                page.versions().stream()
                        .map(object -> new Version(
                                bucket.keyOf(object.key()),
                                object.versionId(),
                                object.size(),
                                object.lastModified(),
                                object.isLatest())),
                page.deleteMarkers().stream()
                        .map(marker -> new Version(
                                bucket.keyOf(marker.key()), null, 0, marker.lastModified(), marker.isLatest())));
    }

    private static Refused readOnly() {
        return new Refused("a store as it was earlier can only be read; 'cutline copy' makes a new store of it");
    }
}
