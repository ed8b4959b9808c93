package cutline.restore.files;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.mongo.OplogSize;
import cutline.restore.files.MemberProgress.MemberState;
import cutline.restore.files.MemberReport.Outlook;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the members that a holder stops waiting for although they are at work. That is only once a majority has been
 * ready for a while, and only those that can come back without an initial sync. One that catches up is awaited again, as
 * are all if the others are no longer a majority.
 */
final class SlowMembers {
    private static final Duration SHORTEST_GRACE = Duration.ofSeconds(10);
    private static final int GRACES_IN_A_BUILD = 10;
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

    /** The estimate is rough, and the member has to catch up afterwards. */
    private static final int BUILDS_IN_THE_OPLOG = 2;

    private final StagedGroup group;
    private final Supplier<Boolean> allowed;
    private final Clock clock;
    private final Set<String> left = new HashSet<>();
    private Duration noMajorityAt;
    private Duration lookedAt;
    private @Nullable OplogSize firstSeen;

    SlowMembers(StagedGroup group, Clock clock) {
        this.group = group;
        this.allowed = Suppliers.memoize(group::mayLeaveSlowMembers);
        this.clock = clock;
        this.noMajorityAt = clock.uptime();
        this.lookedAt = clock.uptime();
    }

    /** The hosts to go on without, among the members that are at work. */
    Set<String> among(List<MemberState> working, int majority) {
        List<MemberState> behind =
                working.stream().filter(member -> !member.isReady()).toList();
        List<MemberState> voters =
                working.stream().filter(member -> member.member().votes()).toList();
        left.retainAll(behind.stream().map(MemberState::host).toList());
        if (voters.stream().filter(member -> !left.contains(member.host())).count() < majority) {
            left.clear();
        }
        if (behind.isEmpty() || voters.stream().filter(MemberState::isReady).count() < majority) {
            noMajorityAt = clock.uptime();
            lookedAt = clock.uptime();
        } else if (left.size() < behind.size() && clock.since(lookedAt).compareTo(LOOK_EVERY) >= 0 && allowed.get()) {
            Duration longestBuild = oplog().window().dividedBy(BUILDS_IN_THE_OPLOG);
            lookedAt = clock.uptime();
            Duration othersTook = longestFinishedBuild(working);
            Duration waited = clock.since(noMajorityAt);
            if (waited.compareTo(Comparators.max(SHORTEST_GRACE, othersTook.dividedBy(GRACES_IN_A_BUILD))) >= 0) {
                behind.stream()
                        .filter(member -> !member.member().primary() || hasSuccessor(working))
                        .filter(member -> canFollow(member.report(), othersTook.plus(waited), longestBuild))
                        .forEach(member -> left.add(member.host()));
            }
        }
        return Set.copyOf(left);
    }

    /** The group's oplog, by which the choice is made. */
    OplogSize oplog() {
        OplogSize now = group.oplog();
        firstSeen = Objects.requireNonNullElse(firstSeen, now);
        return now.since(firstSeen);
    }

    /** Each try to hand over to nobody stops the group's writes for 10 s. */
    private static boolean hasSuccessor(List<MemberState> working) {
        return working.stream()
                .anyMatch(member -> member.isReady() && member.member().electable());
    }

    private static Duration longestFinishedBuild(List<MemberState> members) {
        return members.stream()
                .filter(MemberState::isReady)
                .map(member -> member.report().outlook().builtFor())
                .reduce(Duration.ZERO, Comparators::max);
    }

    /** A build that is too slow to have started has no estimate of its own. It gets that of one which has only just done so. */
    private static boolean canFollow(MemberReport report, Duration timeHad, Duration longestBuild) {
        Duration buildLeft = report.outlook().buildLeft();
        if (buildLeft == null && !report.hasFault()) {
            buildLeft = Outlook.timeLeft(timeHad, 0);
        }
        return report.outlook().hasCheckpoint() && buildLeft != null && buildLeft.compareTo(longestBuild) <= 0;
    }
}
