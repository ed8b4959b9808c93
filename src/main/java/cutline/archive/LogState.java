package cutline.archive;

import cutline.base.ClusterTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each link of a group's log chain says of the whole log.
 *
 * @param position null unless the last epoch is open
 * @param storedBytes the size of every slice ever stored
 * @param after what the log was settled through before its last slice; null from an older release
 * @param clock null from an older release
 * @param notedAfter every later change has its {@link cutline.oplog.LogNotes}; an older release writes none, and drops this
 * @param unexamined null if there are none; an older release notes none, and drops these
 * @param metadataChanged the open epoch has no later change to the catalog or to {@link cutline.oplog.Namespaces#isMetadata metadata}; null if unknown
 * @param terms the newest, oldest first; an older release lists none, and drops these
 */
public record LogState(
        List<Epoch> epochs,
        @Nullable LogPosition position,
        long storedBytes,
        @Nullable ClusterTime after,
        @Nullable LogClock clock,
        @Nullable ClusterTime notedAfter,
        @Nullable List<Unexamined> unexamined,
        @Nullable ClusterTime metadataChanged,
        @Nullable List<Term> terms) {

    /** A standby that stands still through more elections than this must be loaded anew. */
    private static final int MOST_TERMS = 32;

    public static final LogState EMPTY = new LogState(List.of(), null, 0, null, null, null, null, null, null);

    /** Whether it is running, and not yet settled through {@code time}. */
    public boolean isBehind(ClusterTime time) {
        return openEpoch().filter(epoch -> epoch.settled().isBefore(time)).isPresent();
    }

    /** A finding reaches back no further, or it would withdraw the times of a store that the cluster had before. */
    public ClusterTime beforeFirstTime() {
        return epochs.isEmpty()
                ? ClusterTime.MIN
                : epochs.getFirst().start().max(ClusterTime.MIN.next()).previous();
    }

    public Optional<Epoch> openEpoch() {
        return epochs.stream().filter(Epoch::isOpen).findAny();
    }

    /** For the config group's log: whether the cluster has a shard of that group's name at the log's end. */
    public boolean hasAsShard(Group group) {
        return !epochs.isEmpty()
                && epochs.getLast().shards().stream()
                        .anyMatch(member -> member.shard().equals(group.shard())
                                && member.until().equals(ClusterTime.MAX));
    }

    public ClusterTime settled() {
        return epochs.isEmpty() ? ClusterTime.MIN : epochs.getLast().settled();
    }

    /** The last entry read. It is past {@link #settled} while a prepared transaction is undecided. */
    public ClusterTime readThrough() {
        return position == null ? settled() : position.time();
    }

    /** How far cluster time was ahead of the primary's clock at the last entry read. Zero if they agreed. */
    public Duration clockAhead() {
        long seconds =
                clock == null ? 0 : readThrough().seconds() - clock.wall().getEpochSecond();
        return Duration.ofSeconds(seconds > LogClock.TOLERANCE_SECONDS ? seconds : 0);
    }

    /** What tells how far the log had got. Every link repeats the rest, which for a config group is kilobytes. */
    LogState onlyItsEnd() {
        List<Epoch> last = epochs.reversed().stream()
                .limit(1)
                .map(epoch -> new Epoch(epoch.number(), epoch.start(), epoch.settled(), List.of(), epoch.endReason()))
                .toList();
        return new LogState(last, position, storedBytes, after, null, null, null, null, null);
    }

    /** The last one stays, as the next takes its number from it. */
    public LogState withoutEpochsBefore(ClusterTime floor) {
        List<Epoch> kept = epochs.stream()
                .filter(epoch -> !epoch.extended().settled().isBefore(floor) || epoch.equals(epochs.getLast()))
                .toList();
        return new LogState(kept, position, storedBytes, after, clock, notedAfter, unexamined, metadataChanged, terms);
    }

    public long nextEpochNumber() {
        return epochs.isEmpty() ? 1 : epochs.getLast().number() + 1;
    }

    /** Adds {@code epoch}, or replaces the last one if it has the same number. Nothing is then known of its metadata. */
    public LogState with(Epoch epoch, @Nullable LogPosition newPosition, long moreBytes) {
        List<Epoch> updated = new ArrayList<>(epochs);
        updated.removeIf(earlier -> earlier.number() == epoch.number());
        updated.add(epoch);
        return new LogState(
                updated, newPosition, storedBytes + moreBytes, settled(), clock, notedAfter, unexamined, null, terms);
    }

    /** Ends the open epoch just before {@code time}, and gives the rest of it to a new one. A slice names no epoch, so none changes. */
    public LogState splitAt(ClusterTime time, String reason) {
        Epoch open = openEpoch().orElseThrow();
        List<Epoch> updated = new ArrayList<>(epochs);
        updated.set(
                epochs.indexOf(open), new Epoch(open.number(), open.start(), time.previous(), open.shards(), reason));
        updated.add(new Epoch(nextEpochNumber(), time, open.settled(), open.shards(), null));
        return new LogState(
                updated, position, storedBytes, settled(), clock, notedAfter, unexamined, metadataChanged, terms);
    }

    /** Whether an epoch was {@linkplain #splitAt split} there. */
    public boolean isSplitAt(ClusterTime time) {
        return epochs.stream()
                .anyMatch(epoch -> !epoch.isOpen() && epoch.settled().next().equals(time));
    }

    /** Changes only the epoch with this number, which has ended. */
    public LogState withLate(long number, LatePart late, long moreBytes) {
        List<Epoch> updated = epochs.stream()
                .map(epoch -> epoch.number() == number ? epoch.with(late) : epoch)
                .toList();
        return new LogState(
                updated,
                position,
                storedBytes + moreBytes,
                settled(),
                clock,
                notedAfter,
                unexamined,
                metadataChanged,
                terms);
    }

    public List<LatePart> lateParts() {
        return epochs.stream().flatMap(epoch -> Stream.ofNullable(epoch.late())).toList();
    }

    /** Whether a {@link LatePart} has this time. */
    public boolean isLate(ClusterTime time) {
        return storedLateBy(time.previous(), time).isPresent();
    }

    /** If a {@link LatePart} has some of these times, a time by which all of them had been stored. */
    Optional<ClusterTime> storedLateBy(ClusterTime after, ClusterTime through) {
        return epochs.stream()
                .filter(epoch -> epoch.settled().isBefore(through))
                .flatMap(epoch -> Stream.ofNullable(epoch.late())
                        .filter(late -> late.settled().isAfter(after.max(epoch.settled()))))
                .map(late -> late.storedBy().next().max(through))
                .max(Comparator.naturalOrder());
    }

    public LogState with(@Nullable LogClock reading) {
        return new LogState(
                epochs, position, storedBytes, after, reading, notedAfter, unexamined, metadataChanged, terms);
    }

    public LogState withMetadataChanged(ClusterTime time) {
        return new LogState(epochs, position, storedBytes, after, clock, notedAfter, unexamined, time, terms);
    }

    /** For a holder that started after {@code time}. An earlier holder's time stands. */
    public LogState notingAfter(ClusterTime time) {
        return new LogState(
                epochs,
                position,
                storedBytes,
                after,
                clock,
                notedAfter == null ? time : notedAfter,
                unexamined,
                metadataChanged,
                terms);
    }

    public LogState withUnexamined(Collection<Unexamined> more) {
        List<Unexamined> all = Unexamined.plus(allUnexamined(), more);
        return new LogState(
                epochs,
                position,
                storedBytes,
                after,
                clock,
                notedAfter,
                all.isEmpty() ? null : all,
                metadataChanged,
                terms);
    }

    /** The parts of them up to {@code through} that lie after {@code time}, or that have filled a gap since. */
    public List<Unexamined> unexaminedAfter(ClusterTime time, ClusterTime through) {
        ClusterTime after = epochs.stream()
                .filter(epoch ->
                        epoch.late() != null && !epoch.late().storedBy().isBefore(time))
                .map(Epoch::settled)
                .reduce(time, ClusterTime::min);
        return allUnexamined().stream()
                .flatMap(each -> each.between(after, through).stream())
                .toList();
    }

    public LogState withTerms(List<Term> begun) {
        List<Term> all = Stream.concat(allTerms().stream(), begun.stream()).toList();
        List<Term> newest = all.subList(Math.max(0, all.size() - MOST_TERMS), all.size());
        return new LogState(
                epochs, position, storedBytes, after, clock, notedAfter, unexamined, metadataChanged, newest);
    }

    /** That of the first entry at or after {@code time}, if it has been read and is still listed. */
    public Optional<Term> termAt(ClusterTime time) {
        return allTerms().reversed().stream()
                .filter(term -> term.after().isBefore(time) && !time.isAfter(readThrough()))
                .findFirst();
    }

    private List<Term> allTerms() {
        return terms == null ? List.of() : terms;
    }

    private List<Unexamined> allUnexamined() {
        return unexamined == null ? List.of() : unexamined;
    }
}
