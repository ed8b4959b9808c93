package cutline.compaction;

import cutline.archive.Archive;
import cutline.archive.BadHistory;
import cutline.archive.Group;
import cutline.archive.Withdrawal;
import cutline.base.Clock;
import cutline.base.Units;
import cutline.control.BuildCheck;
import cutline.control.BuildChecks;
import cutline.control.BuildChecks.Built;
import cutline.control.Control;
import cutline.past.DocumentSum;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what a group's members built in a restore by files with a second fold of the same sources. Members share what they
 * build, so one wrong bit can reach all of them. See journal/second-fold.md.
 *
 * @param own the cluster's store, if it has one
 */
public record BuildJudge(Control control, Optional<Archive> own, Clock clock) {
    private static final Logger LOG = LoggerFactory.getLogger(BuildJudge.class);
    private static final int MOST_NAMES = 100;

    /** @param folded for each collection of a restore that still exists */
    public void judge(Group group, Map<UUID, DocumentSum> folded) {
        BuildChecks checks = new BuildChecks(control);
        checks.openOf(group).forEach(row -> {
            BuildCheck check = row.value();
            List<Built> compared = checks.sumsOf(check).stream()
                    .filter(built -> folded.containsKey(built.fill().collection()))
                    .toList();
            List<String> differing = compared.stream()
                    .filter(built -> !built.sum().equals(folded.get(built.fill().collection())))
                    .map(Built::name)
                    .toList();
            if (!differing.isEmpty()) {
                raiseAlarm(checks, check, differing);
            } else if (!compared.isEmpty()) {
                checks.confirm(check);
                LOG.info("a second fold confirms the documents of {}", check.describe());
            }
        });
    }

    /** Whichever fold erred, the store's history of those collections is not the cluster's. The row goes last, as it ends the check. */
    private void raiseAlarm(BuildChecks checks, BuildCheck check, List<String> names) {
        String reason = "the documents that " + check.origin() + " wrote to " + Units.some(names) + " on "
                + check.group().name() + " differ from the backup's";
        LOG.error(reason);
        BadHistory bad = new BadHistory(check.group().id(), BadHistory.Kind.WRONG, check.armedBy(), check.armedBy());
        own.ifPresent(archive -> archive.withdrawals()
                .reportEach(bad, names.stream().map(Withdrawal::visible).toList(), reason, clock.now()));
        checks.update(
                check, now -> now.differingIn(names.stream().limit(MOST_NAMES).toList()));
        checks.forgetSums(check);
    }
}
