package cutline.selfcheck;

import cutline.base.ClusterTime;
import cutline.control.Lease;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a group's self-check has got. It is saved in the group's compaction lease. Its times are those of the stored log,
 * so no agent's clock has a say.
 *
 * @param since when the checks of this store began
 * @param reading where the pass that is under way has got to
 * @param readThrough the start of the last finished pass, which read all that was stored by then, but for {@code unread}
 * @param comparedAt the last time at which documents were compared with the cluster's
 * @param comparisonDue when comparing last finished, or had to be put off for a good reason
 * @param sweptAt when retention last deleted all that was due; null until it has
 * @param period the one that the operator has chosen, if any
 * @param unread the kept backups that passes have left out; null before the first pass, and from an earlier release
 */
public record CheckProgress(
        StoreAddress store,
        ClusterTime since,
        @Nullable Place reading,
        @Nullable ClusterTime readThrough,
        @Nullable ClusterTime comparedAt,
        ClusterTime comparisonDue,
        @Nullable ClusterTime sweptAt,
        @Nullable Duration period,
        @Nullable List<Unread> unread) {
    private static final Duration LONGEST_WITHOUT_COMPARING = Duration.ofMinutes(30);

    /** A pass that began at {@code start} has read all before this run, of this page, of this manifest. */
    public record Place(ClusterTime start, String manifest, int page, int run) {}

    /** The backup of {@code kept} has not been read after {@code since}. The last pass to leave it out began at {@code pass}. */
    public record Unread(ClusterTime kept, ClusterTime since, ClusterTime pass) {}

    public static Optional<CheckProgress> in(Lease compaction, StoreAddress store) {
        return compaction.saved(CheckProgress.class).filter(saved -> saved.store.equals(store));
    }

    /** Every object from before this has been read since, those of kept backups too. Null until a pass has ended. */
    public @Nullable ClusterTime allReadThrough() {
        return readThrough == null ? null : eachUnread().map(Unread::since).reduce(readThrough, ClusterTime::min);
    }

    /** Whether an object can have stayed unread for a whole period, or comparing has stopped. */
    public boolean isOverdue(ClusterTime logEnd, Duration retain) {
        long sincePass = logEnd.seconds() - (readThrough == null ? since : readThrough).seconds();
        return sincePass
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
        return new CheckProgress(store, since, reading, readThrough, comparedAt, comparisonDue, time, period, unread);
    }

    CheckProgress every(@Nullable Duration chosen) {
        return new CheckProgress(
                store, since, reading, readThrough, comparedAt, comparisonDue, sweptAt, chosen, unread);
    }

    CheckProgress at(Place place) {
        return new CheckProgress(store, since, place, readThrough, comparedAt, comparisonDue, sweptAt, period, unread);
    }

    CheckProgress read(ClusterTime through) {
        List<Unread> still =
                eachUnread().filter(each -> each.pass().equals(through)).toList();
        return new CheckProgress(store, since, null, through, comparedAt, comparisonDue, sweptAt, period, still);
    }

    CheckProgress leavingOut(List<ClusterTime> keptBackups, ClusterTime pass) {
        Map<ClusterTime, Unread> all = new TreeMap<>();
        eachUnread().forEach(each -> all.put(each.kept(), each));
        for (ClusterTime kept : keptBackups) {
            ClusterTime lastRead = unread == null || readThrough == null ? kept : readThrough;
            all.compute(kept, (_, known) -> new Unread(kept, known == null ? lastRead : known.since(), pass));
        }
        return new CheckProgress(
                store,
                since,
                reading,
                readThrough,
                comparedAt,
                comparisonDue,
                sweptAt,
                period,
                List.copyOf(all.values()));
    }

    private Stream<Unread> eachUnread() {
        return unread == null ? Stream.empty() : unread.stream();
    }

    CheckProgress compared(ClusterTime time) {
        return new CheckProgress(store, since, reading, readThrough, time, time, sweptAt, period, unread);
    }

    CheckProgress comparisonPutOff(ClusterTime time) {
        return new CheckProgress(store, since, reading, readThrough, comparedAt, time, sweptAt, period, unread);
    }
}
