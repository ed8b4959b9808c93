package cutline.restore.files;

import cutline.base.Clock;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.filebuild.BuiltFiles;
import cutline.job.HeldLease;
import cutline.restore.files.MemberProgress.Standing;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.Membership;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A holder's steps in getting its group's members to take the built files: wait for the first build, lay the tripwire,
 * let the members restart, wait until they are verified, and arm. It keeps nothing that a successor could not read back,
 * and every step is safe to repeat, also while a stale holder still runs it.
 */
public final class GroupAdoption {
    private static final Duration POLL = Duration.ofMillis(25);
    private static final Duration SLOW_POLL = Duration.ofMillis(500);
    private static final Duration SLOW_AFTER = Duration.ofMinutes(1);
    private static final Duration SURVEY_EVERY = Duration.ofSeconds(1);

    /** For how long members that have stalled are waited for, when the restore cannot go on without them. */
    private static final Duration GIVE_UP_AFTER = Duration.ofMinutes(5);

    private final String operation;
    private final FilesRows rows;
    private final StagedGroup group;
    private final HeldLease heldLease;
    private final Clock clock;
    private final MemberProgress progress;
    private final Duration began;

    public GroupAdoption(String operation, FilesRows rows, StagedGroup group, HeldLease heldLease, Clock clock) {
        this.operation = operation;
        this.rows = rows;
        this.group = group;
        this.heldLease = heldLease;
        this.clock = clock;
        this.progress = new MemberProgress(clock);
        this.began = clock.uptime();
    }

    /** Why the group's collections must be loaded after all. It waits only for members that are there to be checked. */
    public Optional<String> awaitFormatChecks() {
        while (true) {
            List<Standing> members = observe(group.membership());
            Optional<String> difference = members.stream()
                    .filter(member -> member.is(Stage.UNSUITED))
                    .map(Standing::describe)
                    .findFirst();
            boolean pending = members.stream()
                    .filter(member -> member.member().up() && member.member().attended())
                    .anyMatch(member -> member.is(Stage.CHECKING) && !member.hasStalled());
            if (difference.isPresent() || !pending) {
                return difference;
            }
            pause("building files");
        }
    }

    /** The group's first finished build. */
    public BuiltFiles awaitBuilt() {
        Membership membership = group.membership();
        Duration surveyed = clock.uptime();
        while (true) {
            Optional<BuiltFiles> built = rows.built().value();
            if (built.isPresent()) {
                return built.get();
            }
            if (clock.since(surveyed).compareTo(SURVEY_EVERY) >= 0) {
                membership = group.membership();
                surveyed = clock.uptime();
            }
            requireHope(observe(membership), membership);
            pause("building files");
        }
    }

    /**
     * When it returns, the tripwire is armed: a member that lacks the files can no longer follow its group.
     *
     * @param together whether members may all be down at once
     */
    public AdoptionOrder adopt(boolean together) {
        AdoptionOrder order = rows.adoption().fix(() -> group.layTripwire(awaitBuilt()));
        while (true) {
            roll(order, together);
            group.requireUnchanged(order);
            rows.raise(new ArmNotice(operation, order.laidAt()));
            switch (group.arm(order)) {
                case ARMED -> {
                    return order;
                }
                case PRIMARY_LACKS_FILES -> group.stepDown();
                case NOTHING_TO_ARM ->
                    throw new Failure("something else dropped or emptied " + Tripwire.name(operation));
            }
        }
    }

    /** Returns once a majority has been verified afresh, and no other member is making progress. */
    private void roll(AdoptionOrder order, boolean together) {
        RestartOrder restarts = rows.restarts();
        boolean askedAfresh = false;
        Duration swept = clock.uptime();
        while (true) {
            Membership membership = group.membership();
            List<Standing> members = observe(membership);
            requireHope(members, membership);
            forgiveThoseWaiting(members, restarts);
            List<Standing> unfinished = members.stream()
                    .filter(member -> isAwaited(member) && !member.is(Stage.VERIFIED))
                    .toList();
            List<String> mayStop = together ? hosts(members) : mayStop(members, unfinished, restarts);
            if (!mayStop.equals(restarts.mayStop())) {
                restarts = rows.order(last -> new RestartOrder(mayStop, together, last.round()));
            }
            if (!unfinished.isEmpty()) {
                askedAfresh = false;
            } else if (!askedAfresh) {
                // A member may have been emptied or lost since it was verified.
                restarts = rows.order(last -> new RestartOrder(mayStop, together, last.round() + 1));
                askedAfresh = true;
            } else if (haveAnswered(members, restarts.round())) {
                if (verified(members, restarts.round()) >= membership.majority()) {
                    noteLeftBehind(members, restarts.round());
                    return;
                }
                askedAfresh = false;
            }
            if (clock.since(swept).compareTo(SURVEY_EVERY) >= 0) {
                group.requireUnchanged(order);
                swept = clock.uptime();
            }
            pause(unfinished.isEmpty() ? "verifying members" : describe(unfinished));
        }
    }

    /** A delayed member takes its files when it reaches the tripwire, which may be hours away. */
    private static boolean isAwaited(Standing member) {
        return !member.member().delayed() && !member.isUnable() && !member.hasStalled();
    }

    private void forgiveThoseWaiting(List<Standing> members, RestartOrder restarts) {
        for (Standing member : members) {
            boolean forItsTurn = member.is(Stage.READY) && !restarts.mayStop().contains(member.host());
            if (forItsTurn || (member.is(Stage.VERIFIED) && member.report().round() >= restarts.round())) {
                progress.forgive(member.host());
            }
        }
    }

    /** Those that nobody waits for take no turn. */
    private static List<String> mayStop(List<Standing> members, List<Standing> unfinished, RestartOrder current) {
        Optional<Standing> next = nextToStop(members, unfinished, current);
        return hosts(members.stream()
                .filter(member -> !isAwaited(member) || next.equals(Optional.of(member)))
                .toList());
    }

    /** One at a time, and the primary only once it has a successor with files, so that there is one election. */
    private static Optional<Standing> nextToStop(
            List<Standing> members, List<Standing> unfinished, RestartOrder current) {
        boolean oneCameBack = members.stream().anyMatch(member -> member.is(Stage.VERIFIED));
        for (Standing member : members) {
            if (!oneCameBack && member.is(Stage.RESTARTING) && member.member().attended() && member.hasStalled()) {
                throw new Failure(member.host() + " was stopped and has not come back, so no other member is stopped;"
                        + " see what should restart it");
            }
        }
        Stream<Standing> underWay = unfinished.stream()
                .filter(member -> member.is(Stage.RESTARTING)
                        || (member.is(Stage.READY) && current.mayStop().contains(member.host())));
        Stream<Standing> ready = unfinished.stream()
                .filter(member -> member.is(Stage.READY))
                .filter(member -> !member.member().primary() || oneCameBack || unfinished.size() == 1)
                .sorted(Comparator.comparing(member -> member.member().primary()));
        return Stream.concat(underWay, ready).findFirst();
    }

    private static boolean haveAnswered(List<Standing> members, long round) {
        return members.stream()
                .filter(GroupAdoption::isAwaited)
                .allMatch(member -> member.report().round() >= round);
    }

    private static long verified(List<Standing> members, long round) {
        return members.stream()
                .filter(member -> member.member().votes() && isVerified(member, round))
                .count();
    }

    private static boolean isVerified(Standing member, long round) {
        return member.is(Stage.VERIFIED)
                && member.report().round() >= round
                && member.member().up();
    }

    private List<Standing> observe(Membership membership) {
        List<Standing> members = progress.observe(membership.members(), rows.reports());
        for (Standing member : members) {
            if (member.is(Stage.FAILED)) {
                throw new Failure(member.describe());
            }
            if (member.is(Stage.REFUSED)) {
                throw new Refused(member.describe());
            }
        }
        members.stream()
                .map(Standing::report)
                .filter(report -> report.bytesTotal() > 0)
                .max(Comparator.comparingLong(MemberReport::bytesDone))
                .ifPresent(furthest -> heldLease.report(furthest.bytesDone(), furthest.bytesTotal()));
        return members;
    }

    /** Fails if too few members are left to make a majority. */
    private static void requireHope(List<Standing> members, Membership membership) {
        List<Standing> voters =
                members.stream().filter(member -> member.member().votes()).toList();
        List<Standing> lost = voters.stream()
                .filter(member -> member.isUnable() || member.silence().compareTo(GIVE_UP_AFTER) > 0)
                .toList();
        if (voters.size() - lost.size() < membership.majority()) {
            throw new Failure("no majority of the members can take the files ("
                    + lost.stream().map(Standing::describe).collect(Collectors.joining("; "))
                    + "); mend that, or use --method load");
        }
    }

    private void noteLeftBehind(List<Standing> members, long round) {
        members.stream()
                .filter(member -> !isVerified(member, round))
                .forEach(member -> heldLease.post("going on without " + member.describe()));
    }

    private static String describe(List<Standing> unfinished) {
        List<Standing> stopped = unfinished.stream()
                .filter(member -> member.is(Stage.RESTARTING))
                .toList();
        return stopped.isEmpty()
                ? "waiting for the files of " + Units.some(hosts(unfinished))
                : "restarting " + Units.some(hosts(stopped));
    }

    private static List<String> hosts(List<Standing> members) {
        return members.stream().map(Standing::host).toList();
    }

    private void pause(String note) {
        heldLease.note(note);
        heldLease.pause(clock.since(began).compareTo(SLOW_AFTER) < 0 ? POLL : SLOW_POLL);
    }
}
