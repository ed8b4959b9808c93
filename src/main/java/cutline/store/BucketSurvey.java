package cutline.store;

import cutline.base.SystemClock;
import cutline.store.BucketProtection.Versioning;
import cutline.store.ForwardingStore.Verb;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.DefaultRetention;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleAndOperator;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionExpiration;
import software.amazon.awssdk.services.s3.model.NoncurrentVersionTransition;
import software.amazon.awssdk.services.s3.model.ObjectLockConfiguration;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.ObjectLockRule;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Transition;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/** Asks a bucket for its {@link BucketProtection}, once. */
final class BucketSurvey {
    private static final int DAYS_IN_A_YEAR = 366;

    private static final String DELETE_VERSION = "s3:DeleteObjectVersion";

    private final S3Client client;
    private final StoreAddress address;
    private final StoreRetries retries = new StoreRetries(new SystemClock());
    private final List<String> denied = new ArrayList<>();

    BucketSurvey(S3Client client, StoreAddress address) {
        this.client = client;
        this.address = address;
    }

    BucketProtection protection() {
        Versioning versioning = ask(
                        "s3:GetBucketVersioning", () -> client.getBucketVersioning(ask -> ask.bucket(address.bucket())))
                .map(answer -> answer.status() == BucketVersioningStatus.ENABLED
                        ? Versioning.ON
                        : answer.status() == BucketVersioningStatus.SUSPENDED ? Versioning.SUSPENDED : Versioning.OFF)
                .orElse(denied.isEmpty() ? Versioning.UNSUPPORTED : Versioning.UNKNOWN);
        Optional<DefaultRetention> lock = versioning == Versioning.ON ? lock() : Optional.empty();
        List<LifecycleRule> rules = versioning == Versioning.UNSUPPORTED ? List.of() : rules();
        return new BucketProtection(
                versioning,
                lock.map(BucketSurvey::period).orElse(null),
                lock.map(DefaultRetention::mode).equals(Optional.of(ObjectLockRetentionMode.COMPLIANCE)),
                rules.stream()
                        .filter(rule -> address.root().startsWith(prefixOf(rule)) && !picksSome(rule))
                        .map(LifecycleRule::noncurrentVersionExpiration)
                        .filter(expiry -> expiry != null && expiry.newerNoncurrentVersions() == null)
                        .map(NoncurrentVersionExpiration::noncurrentDays)
                        .filter(Objects::nonNull)
                        .min(Comparator.naturalOrder())
                        .map(Duration::ofDays)
                        .orElse(null),
                rules.stream().anyMatch(this::expiresCurrent),
                rules.stream().anyMatch(this::archives),
                List.copyOf(denied));
    }

    /** It deletes {@code trialKey}, and tries to remove the delete marker, which no lock covers. Only a refusal counts as no. */
    boolean mayDeleteVersions(String trialKey) {
        DeleteObjectRequest delete = DeleteObjectRequest.builder()
                .bucket(address.bucket())
                .key(address.root() + trialKey)
                .build();
        ask("s3:DeleteObject", () -> client.deleteObject(delete).versionId())
                .flatMap(marker ->
                        ask(DELETE_VERSION, () -> client.deleteObject(delete.copy(ask -> ask.versionId(marker)))))
                .ifPresent(_ -> ask("s3:DeleteObject", () -> client.deleteObject(delete)));
        return !denied.contains(DELETE_VERSION);
    }

    private Optional<DefaultRetention> lock() {
        return ask(
                        "s3:GetBucketObjectLockConfiguration",
                        () -> client.getObjectLockConfiguration(ask -> ask.bucket(address.bucket()))
                                .objectLockConfiguration())
                .map(ObjectLockConfiguration::rule)
                .map(ObjectLockRule::defaultRetention);
    }

    private List<LifecycleRule> rules() {
        return ask(
                        "s3:GetLifecycleConfiguration",
                        () -> client.getBucketLifecycleConfiguration(ask -> ask.bucket(address.bucket()))
                                .rules())
                .orElse(List.of())
                .stream()
                .filter(rule -> rule.status() == ExpirationStatus.ENABLED)
                .toList();
    }

    private boolean expiresCurrent(LifecycleRule rule) {
        return reachesStore(rule)
                && rule.expiration() != null
                && (rule.expiration().date() != null
                        || Objects.requireNonNullElse(rule.expiration().days(), 0) > 0);
    }

    private boolean archives(LifecycleRule rule) {
        return reachesStore(rule)
                && Stream.concat(
                                rule.transitions().stream().map(Transition::storageClass),
                                rule.noncurrentVersionTransitions().stream()
                                        .map(NoncurrentVersionTransition::storageClass))
                        .anyMatch(target -> target == TransitionStorageClass.GLACIER
                                || target == TransitionStorageClass.DEEP_ARCHIVE);
    }

    private boolean reachesStore(LifecycleRule rule) {
        String prefix = prefixOf(rule);
        return (address.root().startsWith(prefix) || prefix.startsWith(address.root())) && !picksByTag(rule);
    }

    /** Empty if there is no such setting, no such call, or no permission. */
    private <T> Optional<T> ask(String permission, Supplier<T> call) {
        return retries.send(Verb.READ, "", () -> askOnce(permission, call));
    }

    private <T> Optional<T> askOnce(String permission, Supplier<T> call) {
        try {
            return Optional.ofNullable(call.get());
        } catch (SdkException e) {
            int status = e instanceof S3Exception answer ? answer.statusCode() : 0;
            if (status == HttpURLConnection.HTTP_FORBIDDEN) {
                denied.add(permission);
            } else if (status != HttpURLConnection.HTTP_NOT_FOUND && status != HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                throw S3Errors.explain(address, "look at the bucket's settings", e);
            }
            return Optional.empty();
        }
    }

    private static Duration period(DefaultRetention lock) {
        return Duration.ofDays(Objects.requireNonNullElse(lock.days(), 0)
                + (long) DAYS_IN_A_YEAR * Objects.requireNonNullElse(lock.years(), 0));
    }

    /** A rule has its prefix in one of three places, the oldest of which buckets still return. */
    @SuppressWarnings("deprecation")
    private static String prefixOf(LifecycleRule rule) {
        Optional<LifecycleRuleFilter> filter = Optional.ofNullable(rule.filter());
        return filter.map(LifecycleRuleFilter::and)
                .map(LifecycleRuleAndOperator::prefix)
                .or(() -> filter.map(LifecycleRuleFilter::prefix))
                .orElse(Objects.requireNonNullElse(rule.prefix(), ""));
    }

    private static boolean picksSome(LifecycleRule rule) {
        LifecycleRuleFilter filter = rule.filter();
        return picksByTag(rule)
                || (filter != null
                        && (filter.and() != null
                                || Stream.of(filter.objectSizeGreaterThan(), filter.objectSizeLessThan())
                                        .anyMatch(Objects::nonNull)));
    }

    /** Cutline tags nothing. */
    private static boolean picksByTag(LifecycleRule rule) {
        LifecycleRuleFilter filter = rule.filter();
        return filter != null
                && (filter.tag() != null
                        || (filter.and() != null && !filter.and().tags().isEmpty()));
    }
}
