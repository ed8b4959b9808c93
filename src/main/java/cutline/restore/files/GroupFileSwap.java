package cutline.restore.files;

import com.google.common.collect.Comparators;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.base.Failure;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.control.LateMember;
import cutline.filebuild.BuiltFiles;
import cutline.job.HeldLease;
import cutline.job.Job;
import cutline.mongo.OplogSize;
import cutline.restore.fence.Tripwire;
import cutline.restore.files.MemberProgress.MemberState;
import cutline.restore.files.MemberReport.Stage;
import cutline.restore.files.StagedGroup.Membership;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A holder's steps in getting its group's members to take the built files: wait for the first build, insert the tripwire,
 * let the members restart, wait until they are verified, and arm. It keeps nothing that a successor could not read back,
 * and every step is safe to repeat, also while a stale holder still runs it. Each may throw {@link FilesNotTaken}.
 */
public final class GroupFileSwap {
    private static final Duration POLL = Duration.ofMillis(25);
    private static final Duration SLOW_POLL = Duration.ofMillis(500);
    private static final Duration SLOW_AFTER = Duration.ofMinutes(1);
    /** A holder shares its machine with a build, so it looks only this often in the time that the first to end has left. */
    private static final int LOOKS_AT_A_BUILD = 50;

    private static final int LOOKS_A_REFRESH = 10;
    private static final Duration REFRESH_EVERY = Duration.ofSeconds(1);

    /** For how long members that have stalled are waited for, when the restore cannot go on without them. */
    private static final Duration GIVE_UP_AFTER = Duration.ofMinutes(5);

    private static final Duration SHORTEST_WAIT_FOR_AGENT = Duration.ofSeconds(30);

    private final String operation;
    private final FilesRows rows;
    private final StagedGroup group;
    private final HeldLease heldLease;
    private final Clock clock;
    private final MemberProgress progress;
    private final Duration began;

    public GroupFileSwap(String operation, FilesRows rows, StagedGroup group, HeldLease heldLease, Clock clock) {
        this.operation = operation;
        this.rows = rows;
        this.group = group;
        this.heldLease = heldLease;
        this.clock = clock;
        this.progress = new MemberProgress(clock);
        this.began = clock.uptime();
    }

    /** The group's first finished build, once its members' servers are known to keep their files in that form. */
    public BuiltFiles awaitSuitableBuild() {
        whileBuilding(this::awaitFormatChecks).ifPresent(difference -> {
            throw new FilesNotTaken("a member's files are not as Cutline writes them: " + difference);
        });
        return whileBuilding(this::awaitBuilt);
    }

    private static <T> T whileBuilding(Supplier<T> wait) {
        try {
            return wait.get();
        } catch (FilesNotTaken e) {
            throw new FilesNotTaken("the files could not be built: " + e.getMessage());
        }
    }

    /** Why the group's collections must be loaded after all. It waits only for members that are there to be checked. */
    Optional<String> awaitFormatChecks() {
        while (true) {
            List<MemberState> members = observe(group.membership());
            Optional<String> difference = members.stream()
                    .filter(member -> member.is(Stage.UNSUITED))
                    .map(MemberState::describe)
                    .findFirst();
            boolean pending = members.stream()
                    .filter(member -> member.member().up() && member.member().hasAgent())
                    .anyMatch(member -> member.is(Stage.CHECKING) && !member.hasStalled());
            if (difference.isPresent() || !pending) {
                return difference;
            }
            pause("building files", members);
        }
    }

    /** The group's first finished build. */
    public BuiltFiles awaitBuilt() {
        Membership membership = group.membership();
        Duration membersReadAt = clock.uptime();
        Duration refreshAfter = REFRESH_EVERY;
        while (true) {
            Optional<BuiltFiles> built = rows.built().value();
            if (built.isPresent()) {
                return built.get();
            }
            if (clock.since(membersReadAt).compareTo(refreshAfter) >= 0) {
                membership = group.membership();
                membersReadAt = clock.uptime();
            }
            List<MemberState> members = observe(membership);
            requireMajorityPossible(members, membership);
            refreshAfter = Comparators.max(REFRESH_EVERY, pauseFor(members).multipliedBy(LOOKS_A_REFRESH));
            pause("building files", members);
        }
    }

    /**
     * When it returns, the tripwire is armed: a member that lacks the files can no longer follow its group. The oplog
     * has been searched past the arm.
     *
     * @param together whether members may all be down at once
     */
    public FileSwapPlan adopt(boolean together) {
        try {
            return restartAndArm(together);
        } catch (FilesNotTaken e) {
            // A client's write to staging makes a member's counts wrong too, and would spoil a load as well.
            rows.swapPlan().value().ifPresent(group::requireUnchanged);
            throw e;
        }
    }

    private FileSwapPlan restartAndArm(boolean together) {
        // The members were last checked before the build, which may have taken hours.
        awaitLeaveToArm();
        FileSwapPlan plan = rows.swapPlan().fix(() -> group.insertTripwire(awaitBuilt()));
        SlowMembers slow = new SlowMembers(group, clock);
        while (true) {
            List<MemberState> left = restartMembers(plan, together, slow);
            if (left.stream().anyMatch(member -> member.member().primary() && !member.is(Stage.VERIFIED))) {
                requireSuccessorBeside(left);
                group.stepDown();
                continue;
            }
            group.requireUnchanged(plan);
            if (awaitLeaveToArm()) {
                continue;
            }
            goOnWithout(left, plan, slow);
            // The brake takes time.
            if (!left.isEmpty() && awaitLeaveToArm()) {
                continue;
            }
            rows.raise(new ArmNotice(operation, plan.tripwireAt()));
            switch (group.arm(plan)) {
                case ARMED -> {
                    group.requireUnchanged(plan);
                    return plan;
                }
                case PRIMARY_LACKS_FILES -> group.stepDown();
                case NOTHING_TO_ARM ->
                    throw new Failure("something else dropped or emptied " + Tripwire.name(operation));
            }
        }
    }

    /**
     * A member that has just joined may get its agent at any moment, and a load takes far longer than the build has. Returns whether
     * it has waited.
     */
    private boolean awaitLeaveToArm() {
        Duration waitBegan = clock.uptime();
        for (boolean waited = false; ; waited = true) {
            Optional<String> obstacle = group.whyNotArm(rows.verifiedHosts());
            if (obstacle.isEmpty()) {
                return waited;
            }
            Duration build = rows.reports().stream()
                    .map(report -> report.outlook().builtFor())
                    .reduce(SHORTEST_WAIT_FOR_AGENT, Comparators::max);
            if (clock.since(waitBegan).compareTo(Comparators.min(build, GIVE_UP_AFTER)) >= 0) {
                throw new FilesNotTaken(obstacle.get());
            }
            heldLease.note("waiting, as " + obstacle.get());
            heldLease.pause(REFRESH_EVERY);
        }
    }

    private void requireSuccessorBeside(List<MemberState> left) {
        List<MemberState> withoutFiles =
                left.stream().filter(member -> !member.is(Stage.VERIFIED)).toList();
        if (group.membership().members().stream()
                .noneMatch(member -> member.electable() && !hosts(withoutFiles).contains(member.host()))) {
            throw new FilesNotTaken("no member that can be elected has taken the files" + notes(withoutFiles));
        }
    }

    /** Returns the others, once a majority has been verified afresh and no other member is awaited. */
    private List<MemberState> restartMembers(FileSwapPlan plan, boolean together, SlowMembers slow) {
        RestartPermit restarts = rows.restarts();
        boolean askedAfresh = false;
        Duration searched = clock.uptime();
        while (true) {
            Membership membership = group.membership();
            List<MemberState> all = observe(membership);
            requireMajorityPossible(all, membership);
            // A slow member stays up and gets no permit, so that each restart leaves a majority.
            Set<String> tooSlow =
                    slow.among(all.stream().filter(GroupFileSwap::isAwaited).toList(), membership.majority());
            List<MemberState> members = all.stream()
                    .filter(member -> !tooSlow.contains(member.host()))
                    .toList();
            resetSilenceOfThoseWaiting(members, restarts);
            List<MemberState> unfinished = members.stream()
                    .filter(member -> isAwaited(member) && !member.is(Stage.VERIFIED))
                    .toList();
            List<String> due = together ? hosts(members) : mayStop(members, unfinished, restarts);
            boolean held = members.stream().anyMatch(member -> member.is(Stage.READY) && due.contains(member.host()))
                    && unfinished.stream().noneMatch(member -> member.is(Stage.RESTARTING))
                    && group.isTakingOutput();
            List<String> mayStop = held ? List.of() : due;
            boolean leavesSome = !tooSlow.isEmpty() || !members.stream().allMatch(GroupFileSwap::isAwaited);
            boolean awaitsBuild = leavesSome && unfinished.stream().anyMatch(member -> member.is(Stage.BUILDING));
            RestartPermit wanted = new RestartPermit(mayStop, together, leavesSome, awaitsBuild, restarts.round());
            if (!mayStop.equals(restarts.mayStop())
                    || leavesSome != restarts.leavesSomeBehind()
                    || wanted.favoursServing() != restarts.favoursServing()) {
                askedAfresh &= leavesSome == restarts.leavesSomeBehind();
                restarts = rows.permit(last -> wanted.inRound(last.round()));
            }
            if (!unfinished.isEmpty()) {
                askedAfresh = false;
            } else if (!askedAfresh) {
                // A member may have been emptied or lost since it was verified.
                restarts = rows.permit(last -> wanted.inRound(last.round() + 1));
                askedAfresh = true;
            } else if (haveAnswered(members, restarts.round())) {
                if (verified(members, restarts.round()) >= membership.majority()) {
                    long round = restarts.round();
                    return all.stream()
                            .filter(member -> !isVerified(member, round))
                            .toList();
                }
                askedAfresh = false;
            }
            if (clock.since(searched).compareTo(REFRESH_EVERY) >= 0) {
                group.requireUnchanged(plan);
                searched = clock.uptime();
            }
            pause(held ? "waiting for a $out to end" : describe(members), members);
        }
    }

    /** A delayed member takes its files when it reaches the tripwire, which may be hours away. */
    private static boolean isAwaited(MemberState member) {
        return !member.member().delayed() && !member.isUnable() && !member.hasStalled();
    }

    private void resetSilenceOfThoseWaiting(List<MemberState> members, RestartPermit restarts) {
        for (MemberState member : members) {
            boolean forPermit = member.is(Stage.READY) && !restarts.mayStop().contains(member.host());
            if (forPermit || (member.is(Stage.VERIFIED) && member.report().round() >= restarts.round())) {
                progress.resetSilence(member.host());
            }
        }
    }

    /** Those that nobody waits for may stop at any time. */
    private static List<String> mayStop(
            List<MemberState> members, List<MemberState> unfinished, RestartPermit current) {
        Optional<MemberState> next = nextToStop(members, unfinished, current);
        return hosts(members.stream()
                .filter(member -> !isAwaited(member) || next.equals(Optional.of(member)))
                .toList());
    }

    /** One at a time, and the primary last, so that there is one election. */
    private static Optional<MemberState> nextToStop(
            List<MemberState> members, List<MemberState> unfinished, RestartPermit current) {
        if (members.stream().noneMatch(member -> member.is(Stage.VERIFIED))) {
            // Nothing shows yet that anything restarts members, and that holds whatever has become of this one's agent.
            for (MemberState member : members) {
                if (member.is(Stage.RESTARTING)
                        && (member.member().hasAgent() || !member.member().up())) {
                    if (member.isOverdue(MemberProgress.STALLED_AFTER)) {
                        if (member.member().up()) {
                            throw new FilesNotTaken(member.host()
                                    + " is running, and its restart has not got its files in" + notes(List.of(member)));
                        }
                        String note = member.report().note();
                        throw new Failure(member.host() + " was stopped and has not come back, so no other member is"
                                + " stopped; " + (note.isEmpty() ? "see what should restart it" : note));
                    }
                    return Optional.of(member);
                }
            }
        }
        Stream<MemberState> underWay = unfinished.stream()
                .filter(member -> member.is(Stage.RESTARTING)
                        || (member.is(Stage.READY) && current.mayStop().contains(member.host())));
        Stream<MemberState> ready = unfinished.stream()
                .filter(member -> member.is(Stage.READY))
                .filter(member -> !member.member().primary() || unfinished.size() == 1);
        return Stream.concat(underWay, ready).findFirst();
    }

    private static boolean haveAnswered(List<MemberState> members, long round) {
        return members.stream()
                .filter(GroupFileSwap::isAwaited)
                .allMatch(member -> member.report().round() >= round);
    }

    private static long verified(List<MemberState> members, long round) {
        return members.stream()
                .filter(member -> member.member().votes() && isVerified(member, round))
                .count();
    }

    private static boolean isVerified(MemberState member, long round) {
        return member.is(Stage.VERIFIED)
                && member.report().round() >= round
                && member.member().up();
    }

    private List<MemberState> observe(Membership membership) {
        List<MemberState> members = progress.observe(membership.members(), rows.datedReports());
        for (MemberState member : members) {
            if (member.is(Stage.FAILED)) {
                throw new FilesNotTaken(member.describe());
            }
            if (member.is(Stage.REFUSED)) {
                throw new Refused(member.describe());
            }
        }
        reportProgress(members);
        return members;
    }

    /** That of the slowest build, which the restore waits for. Its total is an estimate until it has finished. */
    private void reportProgress(List<MemberState> members) {
        List<MemberReport> reports = members.stream()
                .filter(GroupFileSwap::isAwaited)
                .map(MemberState::report)
                .filter(report -> report.bytesTotal() > 0)
                .toList();
        reports.stream()
                .filter(report -> report.stage() == Stage.CHECKING || report.stage() == Stage.BUILDING)
                .min(Comparator.comparingLong(MemberReport::bytesDone))
                .ifPresentOrElse(
                        slowest -> heldLease.report(slowest.bytesDone(), slowest.bytesTotal()),
                        () -> reports.stream()
                                .mapToLong(MemberReport::bytesDone)
                                .max()
                                .ifPresent(built -> heldLease.report(built, built)));
    }

    private void requireMajorityPossible(List<MemberState> members, Membership membership) {
        List<MemberState> voters =
                members.stream().filter(member -> member.member().votes()).toList();
        List<MemberState> lost = voters.stream()
                .filter(member -> member.isUnable() || member.isOverdue(GIVE_UP_AFTER))
                .toList();
        int lacking = membership.majority() - (voters.size() - lost.size());
        if (lacking > 0) {
            String why = lost.stream().map(MemberState::describe).collect(Collectors.joining("; ", " (", ")"));
            if (lost.stream().filter(member -> member.report().waitsForStore()).count() >= lacking) {
                rows.noteLostStore();
                // A load would need the same store.
                throw new Failure("the store could not be read for " + Units.span(Job.LONGEST_STORE_OUTAGE) + why
                        + "; the same restore will go on from what is built");
            }
            throw new FilesNotTaken("no majority of the members can take the files" + why);
        }
    }

    private void goOnWithout(List<MemberState> left, FileSwapPlan plan, SlowMembers slow) {
        // The primary may not yet have heard that the last member to restart is back.
        left.stream()
                .filter(member -> !(member.is(Stage.VERIFIED) && isAwaited(member)))
                .forEach(member -> heldLease.post("going on without "
                        + (isAwaited(member) && !member.isReady()
                                ? member.host() + ": it is slower than the others"
                                : member.describe())));
        List<MemberState> late = left.stream()
                .filter(member -> !member.member().delayed() && !member.isUnable() && !member.is(Stage.VERIFIED))
                .toList();
        if (!late.isEmpty()) {
            OplogSize oplog = slow.oplog();
            late.forEach(member -> rows.note(asLate(member, plan, oplog)));
        }
        if (late.stream().anyMatch(member -> !member.report().outlook().hasCheckpoint())) {
            group.brake(plan);
        }
    }

    private LateMember asLate(MemberState member, FileSwapPlan plan, OplogSize oplog) {
        ClusterTime lastHeard = ClusterTime.of(
                oplog.newest().seconds() - member.member().downFor().toSeconds(),
                oplog.newest().increment());
        return new LateMember(
                operation,
                rows.group(),
                member.host(),
                plan.tripwireAt(),
                lastHeard,
                member.isReady() ? LateMember.Step.BUILT : LateMember.Step.BUILDING,
                member.hasStalled() ? null : member.report().outlook().buildLeft(),
                Comparators.max(Duration.ZERO, oplog.headroom(lastHeard)));
    }

    private static String describe(List<MemberState> members) {
        List<MemberState> unverified = members.stream()
                .filter(member -> !member.member().delayed() && !member.isUnable() && !member.is(Stage.VERIFIED))
                .toList();
        List<MemberState> stopped = unverified.stream()
                .filter(member -> member.is(Stage.RESTARTING))
                .toList();
        if (!stopped.isEmpty()) {
            return "restarting " + Units.some(hosts(stopped));
        }
        return unverified.isEmpty() ? "verifying members" : "waiting for the files of " + Units.some(hosts(unverified));
    }

    /** What holds these members up, by their agents. */
    private static String notes(List<MemberState> members) {
        List<String> notes = members.stream()
                .filter(member -> !member.report().note().isEmpty())
                .map(MemberState::describe)
                .toList();
        return notes.isEmpty() ? "" : " (" + String.join("; ", notes) + ")";
    }

    private static List<String> hosts(List<MemberState> members) {
        return members.stream().map(MemberState::host).toList();
    }

    private void pause(String doing, List<MemberState> members) {
        heldLease.note(
                doing + notes(members),
                SlowestMember.among(members.stream()
                                .filter(GroupFileSwap::isAwaited)
                                .toList())
                        .or(() -> SlowestMember.among(
                                members.stream().filter(MemberState::hasStalled).toList()))
                        .orElse(null));
        heldLease.pause(pauseFor(members));
    }

    private Duration pauseFor(List<MemberState> members) {
        Duration untilNews = members.stream()
                .filter(member -> isAwaited(member) && !member.is(Stage.VERIFIED))
                .map(member -> member.is(Stage.BUILDING)
                        ? Objects.requireNonNullElse(member.report().outlook().buildLeft(), Duration.ZERO)
                        : Duration.ZERO)
                .min(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        return clock.since(began).compareTo(SLOW_AFTER) < 0
                ? Comparators.min(SLOW_POLL, Comparators.max(POLL, untilNews.dividedBy(LOOKS_AT_A_BUILD)))
                : SLOW_POLL;
    }
}
