package cutline.monitor;

import com.google.common.base.Strings;
import cutline.archive.Coverage;
import cutline.archive.Epoch;
import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.control.AgentInfo;
import cutline.control.Holder;
import cutline.control.Lease;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One replica set of the cluster as it is now.
 *
 * @param agents the ones that are alive
 * @param logHolder null while nobody holds its log
 * @param stored null if the store has nothing of it, or cannot be read
 * @param readThrough the last oplog entry that is stored
 * @param clockAhead how far cluster time was then ahead of its primary's clock
 * @param failing the jobs at which attempt after attempt fails
 */
public record GroupStatus(
        String name,
        List<String> members,
        List<AgentInfo> agents,
        @Nullable Holder logHolder,
        @Nullable Coverage stored,
        ClusterTime readThrough,
        Duration clockAhead,
        List<Lease> failing) {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final int WIDEST_NUMBER = 9;

    /** Puts shard2 before shard10. */
    public static final Comparator<String> NAME_ORDER = Comparator.comparing(
            name -> DIGITS.matcher(name).replaceAll(number -> Strings.padStart(number.group(), WIDEST_NUMBER, '0')));

    public List<String> missingAgents() {
        return members.stream()
                .filter(member ->
                        agents.stream().noneMatch(agent -> agent.host().equals(member)))
                .toList();
    }

    public Optional<ClusterTime> storedThrough() {
        return lastEpoch().map(epoch -> epoch.settled().max(readThrough));
    }

    /** How long its oldest prepared transaction has been waiting, as a rule for another shard. */
    Duration undecidedFor() {
        return lastEpoch()
                .map(epoch -> Duration.ofSeconds(
                        Math.max(0, readThrough.seconds() - epoch.settled().seconds())))
                .orElse(Duration.ZERO);
    }

    /** How far its stored log is behind. */
    public Optional<Duration> lag(Instant now) {
        return storedThrough()
                .map(time -> Duration.ofSeconds(Math.max(0, now.plus(clockAhead).getEpochSecond() - time.seconds())));
    }

    /** Whether it has an image from which its log leads on unbroken. */
    public boolean isCovered() {
        return stored != null && stored.willCover(ClusterTime.MAX);
    }

    /** Why its log last broke. */
    Optional<String> gapReason() {
        return stored == null
                ? Optional.empty()
                : stored.epochs().reversed().stream()
                        .flatMap(epoch -> Optional.ofNullable(epoch.endReason()).stream())
                        .findFirst();
    }

    boolean isConfigGroup() {
        return stored != null && stored.group().role() == Group.Role.CONFIG;
    }

    boolean brokeBetween(ClusterTime from, ClusterTime to) {
        return stored != null
                && stored.epochs().stream()
                        .anyMatch(epoch -> !epoch.isOpen()
                                && !epoch.settled().isBefore(from)
                                && epoch.settled().isBefore(to));
    }

    private Optional<Epoch> lastEpoch() {
        return stored == null
                ? Optional.empty()
                : stored.epochs().reversed().stream().findFirst();
    }
}
