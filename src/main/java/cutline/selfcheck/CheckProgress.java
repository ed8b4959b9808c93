package cutline.selfcheck;

import cutline.base.ClusterTime;
import cutline.control.Lease;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a group's self-check has got. It is saved in the group's compaction lease. Its times are those of the stored log,
 * so no agent's clock has a say.
 *
 * @param since when the checks of this store began
 * @param reading where the pass that is under way has got to
 * @param readThrough the start of the last finished pass, which read everything that was stored by then
 * @param comparedAt the last time at which documents were compared with the cluster's
 * @param comparisonDue when comparing last finished, or had to be put off for a good reason
 * @param sweptAt when retention last deleted all that was due; null until it has
 * @param period the one that the operator has chosen, if any
 */
public record CheckProgress(
        StoreAddress store,
        ClusterTime since,
        @Nullable Place reading,
        @Nullable ClusterTime readThrough,
        @Nullable ClusterTime comparedAt,
        ClusterTime comparisonDue,
        @Nullable ClusterTime sweptAt,
        @Nullable Duration period) {
    private static final Duration LONGEST_WITHOUT_COMPARING = Duration.ofMinutes(30);

    /** A pass that began at {@code start} has read all before this run, of this page, of this manifest. */
    public record Place(ClusterTime start, String manifest, int page, int run) {}

    public static Optional<CheckProgress> in(Lease compaction, StoreAddress store) {
        return compaction.saved(CheckProgress.class).filter(saved -> saved.store.equals(store));
    }

    /** Whether an object can have stayed unread for a whole period, or comparing has stopped. */
    public boolean isOverdue(ClusterTime logEnd, Duration retain) {
        long unread = logEnd.seconds() - (readThrough == null ? since : readThrough).seconds();
        return unread
                        > Objects.requireNonNullElse(period, retain)
                                .plus(LONGEST_WITHOUT_COMPARING)
                                .toSeconds()
                || logEnd.seconds() - comparisonDue.seconds() > LONGEST_WITHOUT_COMPARING.toSeconds();
    }

    /** How long the log has gone on since retention last deleted all that was due. */
    public Duration unsweptFor(ClusterTime logEnd) {
        return Duration.ofSeconds(Math.max(0, logEnd.seconds() - (sweptAt == null ? since : sweptAt).seconds()));
    }

    CheckProgress swept(ClusterTime time) {
        return new CheckProgress(store, since, reading, readThrough, comparedAt, comparisonDue, time, period);
    }

    CheckProgress every(@Nullable Duration chosen) {
        return new CheckProgress(store, since, reading, readThrough, comparedAt, comparisonDue, sweptAt, chosen);
    }

    CheckProgress at(Place place) {
        return new CheckProgress(store, since, place, readThrough, comparedAt, comparisonDue, sweptAt, period);
    }

    CheckProgress read(ClusterTime through) {
        return new CheckProgress(store, since, null, through, comparedAt, comparisonDue, sweptAt, period);
    }

    CheckProgress compared(ClusterTime time) {
        return new CheckProgress(store, since, reading, readThrough, time, time, sweptAt, period);
    }

    CheckProgress comparisonPutOff(ClusterTime time) {
        return new CheckProgress(store, since, reading, readThrough, comparedAt, time, sweptAt, period);
    }
}
