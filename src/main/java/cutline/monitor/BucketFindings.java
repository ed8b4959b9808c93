package cutline.monitor;

import static cutline.monitor.Finding.good;
import static cutline.monitor.Finding.problem;
import static cutline.monitor.Finding.warning;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import cutline.archive.Hold;
import cutline.archive.KeepPolicy;
import cutline.archive.KeptList;
import cutline.archive.Outcome;
import cutline.base.Units;
import cutline.store.BucketProtection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Whether a bucket would keep a store's history from a thief or a careless rule.
 *
 * @param history how far back the store is meant to reach
 */
record BucketFindings(BucketProtection bucket, BooleanSupplier mayDeleteVersions, Duration history) {
    /** The oldest time is read from an image that is up to a week older. */
    private static final Duration IMAGE_AGE = Duration.ofDays(7);

    private static final String SEE = " See 'Surviving stolen credentials' in docs/store.md.";

    /** The longest that anything in the store is to be kept, whether or not it is that old yet. */
    static Duration historyOf(Duration retain, KeepPolicy asked, Status.Stored stored, Instant now) {
        KeptList kept = stored.kept();
        KeepPolicy policy = kept.policy().max(asked);
        return Streams.concat(
                        Stream.of(KeepPolicy.Period.values()).map(policy::span),
                        kept.backups().stream()
                                .map(backup -> Duration.between(backup.time().instant(), kept.expiryOf(backup))),
                        stored.backups().stream()
                                .filter(Outcome::isDone)
                                .flatMap(backup -> Stream.ofNullable(backup.hold()))
                                .map(Hold::keep),
                        stored.restorable().stream()
                                .map(span -> Duration.between(span.from().instant(), now)))
                .reduce(retain, Comparators::max);
    }

    List<Finding> findings() {
        List<Finding> findings = new ArrayList<>();
        if (bucket.expiresCurrent()) {
            findings.add(problem(
                    "A lifecycle rule of the bucket removes objects that backups need.",
                    "Make it expire only noncurrent versions."));
        }
        if (bucket.archives()) {
            findings.add(problem(
                    "A lifecycle rule of the bucket archives objects, and a restore cannot read those until they are thawed.",
                    "Remove its transitions to Glacier Flexible Retrieval and Deep Archive."));
        }
        if (!bucket.denied().isEmpty()) {
            findings.add(warning(
                    "These credentials may not read how the bucket is protected.",
                    "Allow " + String.join(", ", bucket.denied()) + "."));
            return findings;
        }
        switch (bucket.versioning()) {
            case UNSUPPORTED, UNKNOWN -> {}
            case OFF, SUSPENDED ->
                findings.add(warning(
                        "The bucket keeps no versions, so an agent's credentials are enough to destroy every backup.",
                        "Turn on versioning and Object Lock." + SEE));
            case ON -> {
                findings.add(versions());
                if (bucket.oldVersionsKept() == null) {
                    findings.add(warning(
                            "No lifecycle rule removes the bucket's old versions, so it grows for ever.",
                            "Add one for noncurrent versions." + SEE));
                }
            }
        }
        return findings;
    }

    /** A lock counts from an object's writing, so it must last as long as the object is in use. */
    private Finding versions() {
        Duration lock = bucket.lock();
        Duration needed = history.plus(IMAGE_AGE);
        String locked = lock == null
                ? "with no default lock"
                : "locked for " + Units.span(lock) + " in " + (bucket.lockBinds() ? "compliance" : "governance")
                        + " mode";
        boolean binds = lock != null && bucket.lockBinds();
        boolean lasts = lock != null && lock.compareTo(needed) >= 0;
        long days = Math.ceilDiv(needed.toHours(), Duration.ofDays(1).toHours());
        if (!mayDeleteVersions.getAsBoolean()) {
            // Compliance mode is chosen against the account's administrators.
            return binds && !lasts
                    ? warning(
                            "The bucket keeps versions, " + locked + ", and these credentials cannot remove them."
                                    + " But an administrator's could remove some that backups need.",
                            "Lock for " + days + " days." + SEE)
                    : good("Bucket: it keeps versions, " + locked + ", and these credentials cannot remove them.");
        }
        return binds && lasts
                ? good("Bucket: it keeps versions, " + locked + ".")
                : warning(
                        "The bucket keeps versions, " + locked
                                + ", but these credentials could remove some that backups need.",
                        "Deny the agents s3:DeleteObjectVersion, or lock in compliance mode for " + days + " days."
                                + SEE);
    }
}
