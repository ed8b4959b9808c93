package cutline.archive;

import cutline.base.ClusterTime;
import cutline.base.OldWording;
import cutline.oplog.Namespaces;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times that are stored but not offered, because they would give a wrong result or none: those after {@code after} and
 * up to {@code through}.
 *
 * @param only {@code DB} or {@code DB.COLLECTION}, as applications name it; null for the whole cluster
 * @param cause null if an operator withdrew them; otherwise they also end where that group has a sound image again
 */
public record Withdrawal(
        ClusterTime after,
        ClusterTime through,
        @Nullable String only,
        String reason,
        Instant madeAt,
        @Nullable BadHistory cause,
        Ground ground) {

    /** Its name is stored. */
    public enum Ground {
        /** An operator asked for it. A finding that has outlived the log has no cause either. */
        OPERATOR,
        /** A kept backup has lost an object. That has no cause, which would ask for an image. */
        KEPT_BACKUP,
        /** The only documents in doubt are ones that the fold refuses, so that all others can be read. */
        AMBIGUOUS_UPDATES,
        /** The store lacks what a restore by files loaded. */
        RESTORED_DOCUMENTS,
        OTHER;

        private static Ground inOldWording(String reason) {
            if (reason.startsWith(OldWording.BY_OPERATOR)) {
                return OPERATOR;
            }
            if (reason.startsWith(OldWording.IN_KEPT_BACKUP)) {
                return KEPT_BACKUP;
            }
            if (reason.startsWith(OldWording.OF_RESTORED_DOCUMENTS)) {
                return RESTORED_DOCUMENTS;
            }
            return reason.endsWith(OldWording.OF_AMBIGUOUS_UPDATES) ? AMBIGUOUS_UPDATES : OTHER;
        }
    }

    /** An earlier release drops the ground when it rewrites the list. Filling it in keeps that copy equal to any other. */
    public Withdrawal {
        ground = ground == null ? Ground.inOldWording(reason) : ground;
    }

    public Withdrawal(
            ClusterTime after,
            ClusterTime through,
            @Nullable String only,
            String reason,
            Instant madeAt,
            @Nullable BadHistory cause) {
        this(after, through, only, reason, madeAt, cause, Ground.OTHER);
    }

    /** Whether the log and its bases lack something that these times need. Other withdrawn times can still be folded. */
    public boolean isForMissingData() {
        return isForDamage() || (cause != null && ground == Ground.RESTORED_DOCUMENTS);
    }

    public boolean isForSingleDocuments() {
        return cause != null && ground == Ground.AMBIGUOUS_UPDATES;
    }

    public boolean isByOperator() {
        return ground == Ground.OPERATOR;
    }

    public boolean isForKeptBackup() {
        return ground == Ground.KEPT_BACKUP;
    }

    /** Whether it says that nothing can be had of the kept backup of {@code time}. */
    public boolean endsKeptBackupAt(ClusterTime time) {
        return isForKeptBackup() && only == null && contains(time);
    }

    public boolean contains(ClusterTime time) {
        return time.isAfter(after) && !time.isAfter(through);
    }

    /** Whether it has that time in any store, wherever that one's history was mended. */
    public boolean wasMadeAbout(ClusterTime time) {
        return contains(time) && !time.isAfter(lastKnownBad());
    }

    public ClusterTime lastKnownBad() {
        return cause == null ? through : cause.latest();
    }

    public boolean isEmpty() {
        return !through.isAfter(after);
    }

    public boolean isForDamage() {
        return cause != null && cause.kind() == BadHistory.Kind.DAMAGED;
    }

    /** See {@link BadHistory#damages}. */
    public boolean damages(Base base, GroupView stored) {
        return cause != null && cause.damages(base, stored);
    }

    public Span span() {
        return new Span(after.next(), through);
    }

    /** Whether it matters to a reader of {@code names}, each {@code DB} or {@code DB.COLLECTION}. None means all. */
    public boolean concerns(List<String> names) {
        return only == null
                || names.isEmpty()
                || names.stream()
                        .map(Withdrawal::visible)
                        .anyMatch(name -> isWithin(name, only) || isWithin(only, name));
    }

    public String scope() {
        return only == null ? "the whole cluster" : only;
    }

    /** The name that applications use for {@code namespace}, which differs for the buckets of a time series. */
    public static String visible(String namespace) {
        int name = namespace.indexOf('.') + 1;
        return name > 0 && namespace.startsWith(Namespaces.BUCKETS_PREFIX, name)
                ? namespace.substring(0, name) + namespace.substring(name + Namespaces.BUCKETS_PREFIX.length())
                : namespace;
    }

    /**
     * What to withdraw for a collection; null for the whole cluster. Every view of a database is a document of one collection,
     * and every restore needs the routing tables.
     */
    public static @Nullable String scopeFor(String namespace) {
        String db = namespace.substring(0, namespace.indexOf('.'));
        if (!Namespaces.isUserDatabase(db)) {
            return null;
        }
        return Namespaces.isUserCollection(db, namespace.substring(db.length() + 1)) ? visible(namespace) : db;
    }

    /** Whether {@code outer} is its scope, or takes that in. Null stands for the whole cluster. */
    public boolean liesIn(@Nullable String outer) {
        return outer == null || (only != null && isWithin(only, outer));
    }

    /** Whether it has all the times and the scope of {@code other}. */
    public boolean covers(Withdrawal other) {
        return other.liesIn(only) && other.limitedTo(after, through).equals(other);
    }

    public Withdrawal limitedTo(ClusterTime newAfter, ClusterTime newThrough) {
        return new Withdrawal(after.max(newAfter), through.min(newThrough), only, reason, madeAt, cause, ground);
    }

    /** What is left once the times after {@code since} and up to {@code until} are put back. */
    Stream<Withdrawal> without(ClusterTime since, ClusterTime until) {
        Withdrawal earlier = limitedTo(ClusterTime.MIN, since);
        Withdrawal later = limitedTo(until, ClusterTime.MAX);
        // A cause is kept even with no times left, so that it still gets its image and is not reported again.
        return Stream.concat(
                Stream.of(earlier).filter(part -> !part.isEmpty()),
                Stream.of(later).filter(part -> !part.isEmpty() || cause != null));
    }

    private static boolean isWithin(String inner, String outer) {
        return inner.equals(outer) || (outer.indexOf('.') < 0 && inner.startsWith(outer + "."));
    }
}
