package cutline.store;

import cutline.base.Refused;
import cutline.base.SystemClock;
import cutline.store.BucketProtection.Versioning;
import cutline.store.ForwardingStore.Verb;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectLockRetention;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Lengthens S3's Object Lock on single objects of a store. Threads may share it. */
public final class ObjectLocks implements AutoCloseable {
    /** No reader opens a store without it. */
    public static final String MARK = MarkedStore.MARK;

    private static final Duration TRIAL = Duration.ofMinutes(20);

    private final S3Store bucket;
    private final S3Client client;
    private final StoreAddress address;
    private final StoreRetries retries = new StoreRetries(new SystemClock());

    ObjectLocks(S3Store bucket, S3Client client, StoreAddress address) {
        this.bucket = bucket;
        this.client = client;
        this.address = address;
    }

    /** Locks a trial object for some minutes. */
    public void requireWorking() {
        Versioning versioning = bucket.survey().protection().versioning();
        if (versioning != Versioning.ON && versioning != Versioning.UNKNOWN) {
            throw new Refused(address.describe() + " cannot lock objects, as its bucket has no Object Lock");
        }
        String key = StoreCheck.FOLDER + UUID.randomUUID();
        ObjectStore paced = Stores.paced(bucket);
        paced.putIfAbsent(key, new byte[0]);
        try {
            lock(key, Instant.now().plus(TRIAL));
        } catch (StoreUnavailable e) {
            throw new Refused(address.describe() + " cannot lock objects. Its bucket needs Object Lock, and the"
                    + " credentials s3:GetObjectRetention and s3:PutObjectRetention: " + e.getMessage());
        } finally {
            paced.delete(key);
        }
    }

    /**
     * Nobody can then remove the object's current version before {@code until}. A lock that it has already keeps its mode, and is
     * never shortened. Any other is in compliance mode. It does nothing if there is no such object.
     */
    public void lock(String key, Instant until) {
        Instant end = until.plusMillis(999).truncatedTo(ChronoUnit.SECONDS);
        Optional<ObjectLockRetention> present = lockOn(key);
        if (!lasts(present, end)) {
            ObjectLockRetentionMode mode =
                    present.map(ObjectLockRetention::mode).orElse(ObjectLockRetentionMode.COMPLIANCE);
            send(
                    Verb.WRITE,
                    key,
                    () -> client.putObjectRetention(ask -> ask.bucket(address.bucket())
                            .key(address.root() + key)
                            .retention(lock -> lock.mode(mode).retainUntilDate(end))));
        }
    }

    public boolean isLocked(String key, Instant until) {
        return lasts(lockOn(key), until);
    }

    @Override
    public void close() {
        bucket.close();
    }

    private Optional<ObjectLockRetention> lockOn(String key) {
        return send(
                Verb.READ,
                key,
                () -> client.getObjectRetention(
                                ask -> ask.bucket(address.bucket()).key(address.root() + key))
                        .retention());
    }

    private static boolean lasts(Optional<ObjectLockRetention> lock, Instant until) {
        return lock.map(ObjectLockRetention::retainUntilDate)
                .filter(date -> !date.isBefore(until))
                .isPresent();
    }

    /** Empty if there is no such object, or it has no lock. */
    private <T> Optional<T> send(Verb verb, String key, Supplier<T> call) {
        return retries.send(verb, key, () -> {
            try {
                return Optional.ofNullable(call.get());
            } catch (SdkException e) {
                String code = e instanceof S3Exception answer
                        ? answer.awsErrorDetails().errorCode()
                        : null;
                if ("NoSuchKey".equals(code) || (verb == Verb.READ && "NoSuchObjectLockConfiguration".equals(code))) {
                    return Optional.empty();
                }
                throw S3Errors.explain(address, "lock the object '" + key + "'", e);
            }
        });
    }
}
