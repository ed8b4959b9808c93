package cutline.monitor;

import static cutline.base.Units.some;
import static cutline.monitor.Finding.problem;
import static cutline.monitor.Finding.warning;

import com.google.common.collect.Comparators;
import cutline.archive.KeptBackup;
import cutline.archive.KeptList;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.AgentInfo;
import cutline.control.BuildCheck;
import cutline.control.CopyReport;
import cutline.control.DirtyMark;
import cutline.control.LateMember;
import cutline.control.Operation;
import cutline.control.Result;
import cutline.control.Settings;
import cutline.restore.deferred.Deferral;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** What in a {@link Status} needs a person. Each kind of trouble is one finding, however many groups have it. */
public final class Attention {
    /** An idle group writes a no-op only every 10 s, so a smaller lag means nothing. */
    private static final Duration LAGGING = Duration.ofSeconds(30);

    private static final Duration SLOW_CUT = Duration.ofSeconds(3);

    /** A nightly copy never trails by as much. */
    private static final Duration STALE_COPY = Duration.ofHours(25);

    private static final Duration SLOWEST_KEPT_BASE = Duration.ofDays(2);

    private final Status status;
    private final List<Finding> findings = new ArrayList<>();

    public Attention(Status status) {
        this.status = status;
        checkSetUp();
        checkLastOperation();
        checkBuilds();
        checkWriteBlock();
        checkCoverage();
        checkLag();
        checkClocks();
        checkTransactions();
        checkCut();
        findings.addAll(new AgentFindings(status.groups()).findings());
        checkStuckMembers();
        checkLateMembers();
        checkPastGaps();
        checkExpiry();
        status.deferredIndexes().forEach(this::checkDeferred);
        checkCopies();
        checkTags();
        checkKept();
        checkVersion();
        status.objectives().finding().ifPresent(findings::add);
        status.proofs().finding().ifPresent(findings::add);
        findings.addAll(status.checks().findings(status));
        findings.sort(Comparator.comparing(Finding::level));
    }

    /** Worst first. */
    public List<Finding> findings() {
        return findings;
    }

    public Finding.Level levelOf(GroupStatus group) {
        if (isUncovered(group)
                || isLagging(group)
                || (status.standby() != null && new StandbyFindings(status.standby()).isHeldBackBy(group.name()))) {
            return Finding.Level.PROBLEM;
        }
        return Comparators.min(
                AgentFindings.levelOf(group), holdsUpCut(group) ? Finding.Level.WARNING : Finding.Level.GOOD);
    }

    private void checkSetUp() {
        if (status.standby() != null) {
            findings.addAll(new StandbyFindings(status.standby()).findings());
        } else if (status.settings() == null) {
            findings.add(problem(
                    "This cluster has no store.",
                    "Run 'cutline init --store s3://BUCKET/PREFIX'. If it is to take a lost cluster's place,"
                            + " run 'cutline restore --from' first."));
        } else if (status.stored().foreign()) {
            findings.add(problem(
                    "Nothing is backed up, as the agents stand back from the store.",
                    "Cause: " + status.stored().error() + "."));
        } else if (status.stored().error() != null) {
            findings.add(problem(
                    "The store cannot be read, so what is restorable is unknown: "
                            + status.stored().error(),
                    "Check the store and this shell's AWS credentials."));
        } else if (hasLostItsBackups()) {
            findings.add(
                    problem(
                            "The store has none of its backups, so it has been emptied or replaced.",
                            "If nobody meant that, see 'Surviving stolen credentials' in docs/store.md. 'cutline backup' starts again."));
        } else if (!status.expectsLog() && status.running() == null) {
            findings.add(warning("Nothing can be restored yet.", "Run 'cutline backup'."));
        }
    }

    /** A move to an empty store turns the log off. A backup that has only just ended may have done so since the store was read. */
    private boolean hasLostItsBackups() {
        Result last = status.lastResult();
        return status.settings() != null
                && status.settings().keepLog()
                && status.stored().backups().isEmpty()
                && status.running() == null
                && last != null
                && last.kind() == Operation.Kind.BACKUP
                && last.time() != null
                && last.time().instant().plus(LAGGING).isBefore(status.at());
    }

    private void checkLastOperation() {
        DirtyMark dirty = status.dirty();
        if (dirty != null && status.running() == null) {
            findings.add(
                    problem(
                            "Restore " + dirty.operation() + " left the data in a mixed state: " + dirty.description(),
                            "Run 'cutline restore' again, or keep this state with 'cutline accept-dirty'; until then backups are refused."));
        }
        Result last = status.lastResult();
        if (last != null && !last.done()) {
            findings.add(warning(
                    "The last " + last.kind().label() + " failed: " + last.reason(),
                    "See 'cutline events " + last.id() + "'."));
        }
    }

    private void checkBuilds() {
        List<String> differing = status.doubtedBuilds().stream()
                .filter(BuildCheck::differs)
                .map(BuildCheck::describe)
                .toList();
        if (!differing.isEmpty()) {
            findings.add(problem(
                    "Restored documents differ from the backup's in " + some(differing) + ".",
                    "Follow 'Restored documents differ' in docs/runbooks.md."));
        }
        List<String> unchecked = status.doubtedBuilds().stream()
                .filter(BuildCheck::isGivenUp)
                .map(check -> check.describe() + ": " + check.problem())
                .toList();
        if (!unchecked.isEmpty()) {
            findings.add(warning(
                    "Restored documents could not be checked on " + some(unchecked) + ".",
                    "Follow 'Restored documents differ' in docs/runbooks.md."));
        }
    }

    /** The block does not say who set it, so an operator's own is named too. */
    private void checkWriteBlock() {
        Running running = status.running();
        if (!status.writesBlocked() || status.standby() != null) {
            return;
        }
        if (running != null && running.operation().kind() == Operation.Kind.RESTORE) {
            String id = running.operation().id();
            findings.add(warning(
                    "User writes are blocked while restore " + id + " runs.", "'cutline wait " + id + "' follows it."));
        } else if (status.dirty() != null) {
            findings.add(warning(
                    "User writes are blocked, as the data is mixed.", "Restore again, or run 'cutline accept-dirty'."));
        } else {
            findings.add(warning(
                    "User writes are blocked, and no restore needs that.",
                    "Unless you set the block, lift it with {setUserWriteBlockMode: 1, global: false}."));
        }
    }

    private void checkExpiry() {
        if (!status.expiryPaused().isEmpty()) {
            findings.add(warning(
                    "TTL expiry is paused on " + some(status.expiryPaused()) + ", since a restore.",
                    "Run 'cutline resume-ttl' when their documents may expire."));
        }
    }

    private void checkDeferred(Deferral deferral) {
        String indexes = String.join(", ", deferral.describe());
        findings.add(
                deferral.error() == null
                        ? warning(
                                "Since a restore, the servers have yet to build the index " + indexes + ".",
                                "Wait. db.currentOp() shows how far they are.")
                        : problem(
                                "A server failed with error " + deferral.error() + " to build the index " + indexes
                                        + ".",
                                "Mend what its log names; the agents try again every 10 minutes. Or run 'cutline cancel --indexes'."));
    }

    private void checkCopies() {
        for (CopyReport copy : status.copies()) {
            if (copy.lag(status.at()).compareTo(STALE_COPY) > 0) {
                findings.add(warning(
                        "The copy in " + copy.to() + " " + copy.describeLag(status.at()) + ".",
                        "Run 'cutline copy', and see why it stopped. 'cutline copy --untrack' gives it up."));
            }
        }
    }

    private void checkCoverage() {
        List<String> uncovered = names(
                this::isUncovered,
                group -> group.name() + " (" + group.gapReason().orElse("never copied") + ")");
        if (!uncovered.isEmpty()) {
            findings.add(problem(
                    "New writes cannot be restored until there is a new image of " + some(uncovered) + ".",
                    "Agents start that backup themselves; if none runs, see 'cutline events'."));
        }
    }

    private void checkLag() {
        List<String> laggards = status.groups().stream()
                .filter(this::isLagging)
                .sorted(Comparator.comparing(this::lag).reversed())
                .map(group -> group.name() + " (" + Units.span(lag(group))
                        + (group.logHolder() == null ? ", no holder)" : ")"))
                .toList();
        if (!laggards.isEmpty()) {
            findings.add(problem(
                    "Restorable time is held back by " + some(laggards) + ".",
                    "Check its majority and agents. Disks lost? See 'cutline rebuild --free-only'."));
        }
    }

    private void checkClocks() {
        List<String> behind = names(
                group -> group.clockAhead().isPositive(),
                group -> group.name() + " (by " + Units.span(group.clockAhead()) + ")");
        if (!behind.isEmpty()) {
            findings.add(warning(
                    "Cluster time is ahead of the clock of " + some(behind) + ", so these times of day are refused.",
                    "Check every server's clock. Until they agree, restore by backup or by cluster time."));
        }
    }

    private void checkTransactions() {
        List<String> undecided = names(
                group -> group.undecidedFor().compareTo(LAGGING) > 0,
                group -> group.name() + " (" + Units.span(group.undecidedFor()) + ")");
        if (!undecided.isEmpty()) {
            findings.add(warning(
                    "Restorable time waits for a prepared transaction on " + some(undecided) + ".",
                    "Its coordinator decides within transactionLifetimeLimitSeconds, if its group has a majority."));
        }
    }

    private void checkCut() {
        List<String> awaited = names(this::holdsUpCut, group -> group.name() + " (" + Units.span(lag(group)) + ")");
        if (!awaited.isEmpty()) {
            findings.add(warning(
                    "The running operation waits for the log of " + some(awaited) + ".",
                    "It goes on once a majority there has caught up."));
        }
    }

    private void checkStuckMembers() {
        List<String> stuck = Optional.ofNullable(status.running()).stream()
                .flatMap(running -> running.parts().stream())
                .filter(part -> part.state() != Running.State.DONE)
                .flatMap(part -> Optional.ofNullable(part.progress().holdup()).stream())
                .filter(holdup -> Boolean.TRUE.equals(holdup.isStuck()))
                .map(holdup -> holdup.member() + " (" + holdup.reason() + ")")
                .toList();
        if (!stuck.isEmpty()) {
            findings.add(warning(
                    "The restore is held up by " + some(stuck) + ".",
                    "See that agent's log, and 'When something goes wrong' in docs/files.md."));
        }
    }

    private void checkLateMembers() {
        if (!status.lateMembers().isEmpty()) {
            findings.add(
                    warning(
                            "A restore went on without "
                                    + LateMember.describe(
                                            status.lateMembers(),
                                            status.lateMembers().size())
                                    + ".",
                            "Keep each one's agent running, which brings it back. Until then, stop no other member of its group."));
        }
    }

    /** A restore leaves a gap by design, so only the ones that a broken log left are reported, and for a day. */
    private void checkPastGaps() {
        // Around a kept backup the log has expired, whether or not it broke.
        List<Span> kept =
                status.stored().kept().written().stream().map(KeptBackup::span).toList();
        List<Span> spans = status.stored().restorable().stream()
                .filter(span -> !kept.contains(span))
                .toList();
        List<String> gaps = new ArrayList<>();
        boolean mayBeRebuild = false;
        for (int i = spans.size() - 1; i > 0; i--) {
            ClusterTime from = spans.get(i - 1).to();
            ClusterTime to = spans.get(i).from();
            boolean recent = Duration.between(to.instant(), status.at()).toDays() == 0;
            List<GroupStatus> broken = status.groups().stream()
                    .filter(group -> group.brokeBetween(from, to))
                    .toList();
            if (recent && !broken.isEmpty()) {
                gaps.add(from.instant() + " to " + to.instant());
                mayBeRebuild |= broken.stream().allMatch(GroupStatus::isConfigGroup);
            }
        }
        if (!gaps.isEmpty()) {
            findings.add(warning(
                    "A gap in the log: " + some(gaps) + ".",
                    (mayBeRebuild ? "A rebuild of the config group leaves one, which needs no action. Otherwise " : "")
                            + "'cutline doctor' checks each oplog's size."));
        }
    }

    private void checkTags() {
        Map<String, String> tags = status.rules().preferredTags();
        List<AgentInfo> agents = status.groups().stream()
                .flatMap(group -> group.agents().stream())
                .toList();
        if (!tags.isEmpty() && agents.stream().noneMatch(agent -> agent.hasTags(tags))) {
            findings.add(warning(
                    "No member with an agent has the tags " + status.rules().describeTags() + ", so any is copied.",
                    "Tag one in each group, or run 'cutline init --prefer-tag off'."));
        }
    }

    private void checkKept() {
        KeptList kept = status.stored().kept();
        Duration allowed = Optional.ofNullable(status.settings())
                .map(Settings::retain)
                .orElse(Duration.ZERO)
                .plus(SLOWEST_KEPT_BASE);
        kept.unwritten().stream()
                .filter(backup -> backup.time().instant().plus(allowed).isBefore(status.at()))
                .findFirst()
                .ifPresent(backup -> findings.add(warning(
                        "Backup " + backup.id() + " is to be kept and is not written yet, so no later history expires.",
                        "'cutline events compaction' says why.")));
        List<String> unlocked = kept.written().stream()
                .filter(backup -> status.objectives().goals().locksKept()
                        && backup.time().instant().plus(allowed).isBefore(status.at())
                        && kept.expiryOf(backup).isAfter(status.at())
                        && !status.objectives().locks().covers(backup.id(), kept.expiryOf(backup)))
                .map(KeptBackup::id)
                .toList();
        if (!unlocked.isEmpty()) {
            findings.add(warning(
                    "Kept backups are not locked until they expire yet: " + some(unlocked) + ".",
                    "If that lasts, 'cutline events compaction' says why."));
        }
        List<String> withdrawn = kept.written().stream()
                .filter(backup -> status.checks().withdrawn().stream()
                        .anyMatch(each -> !each.isForDamage() && each.contains(backup.time())))
                .map(KeptBackup::id)
                .filter(id -> !status.checks().losses().spoiled().contains(id))
                .toList();
        if (!withdrawn.isEmpty()) {
            findings.add(warning(
                    "Kept backups are withdrawn: " + some(withdrawn) + ".",
                    "'cutline list' says why. 'cutline delete' removes one."));
        }
    }

    private void checkVersion() {
        List<Span> tooNew = status.stored().tooNew();
        if (!tooNew.isEmpty()) {
            findings.add(warning(
                    "Times from " + tooNew.getFirst().from().instant() + " to "
                            + tooNew.getLast().to().instant()
                            + " come from a newer MongoDB version, and cannot be restored here.",
                    "Raise the feature compatibility version again, or restore them to another cluster with --from."));
        }
    }

    private boolean isUncovered(GroupStatus group) {
        return status.expectsLog() && !group.isCovered();
    }

    private boolean isLagging(GroupStatus group) {
        return group.isCovered() && lag(group).compareTo(LAGGING) > 0;
    }

    private boolean holdsUpCut(GroupStatus group) {
        ClusterTime cut =
                status.running() == null ? null : status.running().operation().cut();
        return cut != null
                && cut.instant().plus(SLOW_CUT).isBefore(status.at())
                && group.storedThrough().filter(cut::isAfter).isPresent();
    }

    private Duration lag(GroupStatus group) {
        return group.lag(status.at()).orElse(Duration.ZERO);
    }

    private List<String> names(Predicate<GroupStatus> which, Function<GroupStatus, String> name) {
        return status.groups().stream().filter(which).map(name).toList();
    }
}
