package cutline.owner;

import cutline.archive.LogPosition;
import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.ClusterErasures;
import cutline.control.Control;
import cutline.control.Operation;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.owner.OwnerCheck.Evidence;
import cutline.owner.OwnerCheck.Verdict;
import cutline.store.StoreAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Draws the conclusions for the whole cluster, in each of the leading group's agents. A log that ends on another
 * timeline is watched: if it goes on growing, the store's cluster is alive and this one is a copy. If it stays still,
 * this may be that cluster on old disks, or a copy while that one is down. So it goes on only with some other proof.
 */
public final class OwnerWatch {
    static final Duration SILENCE = Duration.ofSeconds(30);

    /** One more link may still be on its way from a holder that is gone. */
    private static final int ENDS_OF_A_LIVE_LOG = 3;

    private final OwnerCheck check;
    private final Control control;
    private final Clock clock;
    private final Runnable requireOwnGroup;
    private final Set<LogPosition> foreignEnds = new HashSet<>();
    private long appends = -1;
    private Duration stillSince;

    public OwnerWatch(OwnerCheck check, Clock clock) {
        this(check, clock, () -> {});
    }

    /** @param requireOwnGroup throws if the agent's member has been split off from the group */
    public OwnerWatch(OwnerCheck check, Clock clock, Runnable requireOwnGroup) {
        this.requireOwnGroup = requireOwnGroup;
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
        // A take-over that comes after this is not overwritten by what was judged before it.
        Optional<Row<Standing>> seen = Standing.rows(control).get(Rows.ONLY);
        Verdict verdict = check.judge();
        Evidence evidence = verdict.evidence();
        switch (verdict.kind()) {
            case OWN -> confirm(evidence);
            case COPY -> standBack(seen, verdict.reason(), false, null);
            case FORKED, AHEAD -> watch(seen, verdict, Objects.requireNonNull(evidence), began);
            case ELSEWHERE -> awaitPeer(seen, verdict, Objects.requireNonNull(evidence), began);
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
        // The settings are read after the note, so they are no older than the move.
        boolean mustChange = owner.movedTo() == null
                ? !owner.hosts().equals(evidence.self().hosts()) || !Objects.equals(name, owner.deployment())
                : control.requireSettings().store().equals(check.address);
        if (mustChange) {
            if (!evidence.self().hosts().containsAll(owner.hosts())) {
                // A member that was just split off shares a host and the whole stored log with its group.
                requireOwnGroup.run();
            }
            owner.change(check.archive, evidence.self().hosts(), name);
        }
    }

    private void watch(Optional<Row<Standing>> seen, Verdict verdict, Evidence evidence, Duration lookBegan) {
        LogPosition end = evidence.logTail().state().position();
        if (evidence.logTail().appends() != appends) {
            appends = evidence.logTail().appends();
            stillSince = clock.uptime();
            Optional.ofNullable(end).ifPresent(foreignEnds::add);
        }
        if (foreignEnds.size() >= ENDS_OF_A_LIVE_LOG) {
            String why = "that one is still writing there";
            if (standBack(seen, evidence.owner().copyBecause(why, check.address, evidence.logTail()), true, null)) {
                foreignEnds.clear();
            }
        } else if (verdict.kind() == OwnerCheck.Kind.AHEAD) {
            standBack(seen, verdict.reason(), false, null);
        } else if (lookBegan.minus(stillSince).compareTo(SILENCE) >= 0
                && (end == null || check.leading.advance().isAfter(end.time()))) {
            String stale = staleRestore(end == null ? evidence.logTail().state().settled() : end.time());
            if (check.hasProof(evidence)) {
                new StoredRetention(control, check.archive).giveBack();
                new StoreRecords(control, check.archive).adoptLaterExclusions();
                ClusterErasures.adoptAgain(control);
                decide(
                        seen,
                        new Standing(check.address, null, false, appends, stale),
                        "nothing else writes to " + check.address
                                + ", so its log goes on from this cluster after a gap");
            } else {
                // Lasting, or a copy would only have to wait until its oplog no longer reached back to the log's end.
                StoreAddress next = evidence.owner().movedTo();
                standBack(seen, next == null ? describeSilence() : describeMove(next), true, stale);
            }
        }
    }

    /** An agent that has not moved may still be starting. If it comes later, it ends the refusal. */
    private void awaitPeer(Optional<Row<Standing>> seen, Verdict verdict, Evidence evidence, Duration lookBegan) {
        if (evidence.logTail().appends() != appends) {
            appends = evidence.logTail().appends();
            stillSince = clock.uptime();
        } else if (lookBegan.minus(stillSince).compareTo(SILENCE) >= 0) {
            standBack(seen, verdict.reason(), false, null);
        }
    }

    private String describeSilence() {
        return "the log in " + check.address + " has writes that this cluster lacks, and nothing writes there now."
                + " If this is that store's cluster, after its disks were put back or a forced reconfig, run"
                + " 'cutline init --take-over'. If it is a copy, give it a store of its own with"
                + " 'cutline init --store s3://BUCKET/PREFIX'; 'cutline restore --from' can read the other";
    }

    private String describeMove(StoreAddress next) {
        String endpoint = Objects.equals(next.endpoint(), check.address.endpoint())
                ? ""
                : " --endpoint " + Objects.requireNonNullElse(next.endpoint(), StoreAddress.AMAZON);
        return "these disks are from before the backups were moved from " + check.address + " to " + next.describe()
                + ". If this is that store's cluster, run 'cutline init --store " + next + endpoint
                + " --take-over', or 'cutline init --take-over' to go on without the backups since the move. If it is a"
                + " copy, give it a store of its own with 'cutline init --store s3://BUCKET/PREFIX'";
    }

    /** A peer that holds the log was admitted, so then it is this agent alone that stands back. */
    private boolean standBack(Optional<Row<Standing>> seen, String reason, boolean lasting, @Nullable String stale) {
        if (StoreOwnership.liveLogHolder(control).isPresent()) {
            return false;
        }
        Standing before = Standing.toward(seen.map(Row::value), check.address);
        if (!before.lasting()
                && (lasting || before.refusal() == null)
                && !decide(
                        seen, new Standing(check.address, reason, lasting, null, stale), "standing back: " + reason)) {
            return false;
        }
        control.operations()
                .running()
                .filter(operation -> operation.kind() == Operation.Kind.BACKUP)
                .ifPresent(backup -> Standing.refuseBackup(control, backup.id(), reason));
        return true;
    }

    private @Nullable String staleRestore(ClusterTime storedThrough) {
        return control.operations()
                .lock()
                .get(Rows.ONLY)
                .filter(row -> row.value().kind() == Operation.Kind.RESTORE
                        && row.writtenAt().getEpochSecond() <= storedThrough.seconds())
                .map(row -> row.value().id())
                .orElse(null);
    }

    /** False if a peer or an operator has decided first. */
    private boolean decide(Optional<Row<Standing>> seen, Standing standing, String event) {
        if (Standing.rows(control).writeOver(seen, Rows.ONLY, standing).isEmpty()) {
            return false;
        }
        control.cappedTables().post("store", "agent", event);
        control.cappedTables().ring("standing");
        return true;
    }
}
