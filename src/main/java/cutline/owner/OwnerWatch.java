package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Rows;
import cutline.owner.OwnerCheck.Evidence;
import cutline.owner.OwnerCheck.Verdict;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Draws the conclusions for the whole cluster, in each of the leading group's agents. A log that ends on another
 * timeline is watched: if it goes on growing, the store's cluster is alive and this one is a copy. If it stays still,
 * this is that cluster on old disks.
 */
public final class OwnerWatch {
    static final Duration SILENCE = Duration.ofSeconds(30);

    /** One more link may still be on its way from a holder that is gone. */
    private static final int ENDS_OF_A_LIVE_LOG = 3;

    private final OwnerCheck check;
    private final Control control;
    private final Clock clock;
    private final Set<LogPosition> foreignEnds = new HashSet<>();
    private long appends = -1;
    private Duration stillSince;

    public OwnerWatch(OwnerCheck check, Clock clock) {
        this.check = check;
        this.control = check.control;
        this.clock = clock;
        this.stillSince = clock.uptime();
    }

    /** Whether the group's members are no longer those that were last judged. It does not ask the store. */
    public boolean haveMembersChanged() {
        return check.last()
                .map(Verdict::evidence)
                .filter(evidence -> !evidence.self().equals(check.leading.identity()))
                .isPresent();
    }

    /** Call it every second or so while the store is not found to be the cluster's. */
    public Verdict look() {
        // Taken before the log is read, so that a pause here cannot count as stillness.
        Duration began = clock.uptime();
        Verdict verdict = check.judge();
        Evidence evidence = verdict.evidence();
        switch (verdict.kind()) {
            case OWN -> confirm(evidence);
            case COPY -> standBack(verdict.reason(), false);
            case FORKED, AHEAD -> watch(verdict, Objects.requireNonNull(evidence), began);
        }
        return verdict;
    }

    private void confirm(@Nullable Evidence evidence) {
        foreignEnds.clear();
        appends = -1;
        Standing.rows(control)
                .deleteIf(
                        Rows.ONLY,
                        standing -> standing.refusal() != null
                                && !standing.lasting()
                                && standing.store().equals(check.address));
        if (evidence == null) {
            return;
        }
        StoreOwner owner = evidence.owner();
        String name = check.deployment != null
                        && owner.deployment() == null
                        && new DeploymentNames(control).isShared(check.deployment)
                ? check.deployment
                : owner.deployment();
        if (!owner.hosts().equals(evidence.self().hosts()) || !Objects.equals(name, owner.deployment())) {
            owner.change(check.archive, evidence.self().hosts(), name);
        }
    }

    private void watch(Verdict verdict, Evidence evidence, Duration lookBegan) {
        LogPosition end = evidence.logTail().state().position();
        if (evidence.logTail().appends() != appends) {
            appends = evidence.logTail().appends();
            stillSince = clock.uptime();
            Optional.ofNullable(end).ifPresent(foreignEnds::add);
        }
        if (foreignEnds.size() >= ENDS_OF_A_LIVE_LOG) {
            String why = "that one is still writing there";
            if (standBack(evidence.owner().copyBecause(why, check.address, evidence.logTail()), true)) {
                foreignEnds.clear();
            }
        } else if (verdict.kind() == OwnerCheck.Kind.AHEAD) {
            standBack(verdict.reason(), false);
        } else if (lookBegan.minus(stillSince).compareTo(SILENCE) >= 0
                && (end == null || check.leading.advance().isAfter(end.time()))) {
            goOn(end == null ? evidence.logTail().state().settled() : end.time());
        }
    }

    /** A peer that holds the log was admitted, so then it is this agent alone that stands back. */
    private boolean standBack(String reason, boolean lasting) {
        if (StoreOwnership.liveLogHolder(control).isPresent()) {
            return false;
        }
        Standing before = Standing.toward(control, check.address);
        if (!before.lasting() && (lasting || before.refusal() == null)) {
            decide(new Standing(check.address, reason, lasting, null, null), "standing back: " + reason);
        }
        control.operations()
                .running()
                .filter(operation -> operation.kind() == Operation.Kind.BACKUP)
                .ifPresent(backup -> Standing.refuseBackup(control, backup.id(), reason));
        return true;
    }

    private void goOn(ClusterTime storedThrough) {
        String stale = control.operations()
                .lock()
                .get(Rows.ONLY)
                .filter(row -> row.value().kind() == Operation.Kind.RESTORE
                        && row.writtenAt().getEpochSecond() <= storedThrough.seconds())
                .map(row -> row.value().id())
                .orElse(null);
        decide(
                new Standing(check.address, null, false, appends, stale),
                "nothing else writes to " + check.address + ", so its log goes on from this cluster after a gap");
    }

    private void decide(Standing standing, String event) {
        Standing.rows(control).put(Rows.ONLY, standing);
        control.cappedTables().post("store", "agent", event);
        control.cappedTables().ring("standing");
    }
}
