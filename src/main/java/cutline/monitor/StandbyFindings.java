package cutline.monitor;

import cutline.base.ClusterTime;
import cutline.base.Units;
import cutline.control.Lease;
import cutline.standby.StandbyStatus;
import cutline.standby.protocol.StandbyPhase;
import cutline.standby.protocol.StandbyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What about a standby needs a person. One that does not advance says why. */
record StandbyFindings(StandbyStatus standby) {
    private static final Duration LAGGING = Duration.ofSeconds(30);

    List<Finding> findings() {
        StandbyState state = standby.state();
        String events = "See 'cutline events " + state.operation() + "'.";
        if (state.phase() == StandbyPhase.FAILED) {
            return List.of(Finding.problem(
                    "The promotion failed, and writes stay blocked: " + state.reason(),
                    "Run 'cutline standby abandon', and then 'cutline restore --from'."));
        }
        if (state.phase() == StandbyPhase.PAUSED) {
            return List.of(
                    state.reason() == null
                            ? Finding.warning("The standby is paused.", "Run 'cutline standby resume'.")
                            : Finding.problem(
                                    "The standby has paused: " + state.reason() + ".",
                                    "'cutline standby resume' goes on. To promote it to an earlier time, do that first."));
        }
        List<Finding> findings = new ArrayList<>();
        if (standby.leaderTrouble() != null) {
            findings.add(Finding.problem(
                    "The standby's leader cannot work: " + standby.leaderTrouble(),
                    "See 'cutline events " + Lease.STANDBY + "'."));
        }
        if (state.source().problem() != null) {
            findings.add(Finding.problem(
                    "The standby could not be promoted: " + state.source().problem(), events));
        }
        List<String> stuck = standby.byReason(
                shard -> holdsBack(shard) ? Objects.requireNonNullElse(shard.trouble(), shard.doing()) : null);
        if (!stuck.isEmpty()) {
            findings.add(Finding.problem("The standby is held back by " + Units.some(stuck), events));
        }
        if (findings.isEmpty() && state.phase() == StandbyPhase.FOLLOWING) {
            standby.horizon()
                    .filter(horizon -> standby.ageOf(horizon).compareTo(LAGGING) > 0)
                    .ifPresent(
                            horizon -> findings.add(
                                    Finding.problem(
                                            standby.from() + " offers no time after " + horizon.instant() + ".",
                                            "The source is down, is being restored, or has moved its store. After a move, run 'cutline standby resume --from NEW'.")));
        }
        if (findings.isEmpty() && !standby.isReady()) {
            findings.add(Finding.warning("The standby is not ready: " + Units.some(standby.whyNotReady()) + ".", ""));
        }
        return findings;
    }

    boolean isHeldBackBy(String group) {
        return standby.mirrorOn(group).filter(this::holdsBack).isPresent();
    }

    private boolean holdsBack(StandbyStatus.Mirrored shard) {
        return shard.trouble() != null || isBehind(shard);
    }

    private boolean isBehind(StandbyStatus.Mirrored shard) {
        ClusterTime time = shard.stand().time();
        return time != null
                && standby.state().phase() == StandbyPhase.FOLLOWING
                && time.instant()
                        .plus(LAGGING)
                        .isBefore(standby.state().source().horizon().instant());
    }
}
