package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.base.ClusterTime;
import cutline.control.LateMember;
import cutline.restore.files.member.MemberServer.Condition;
import cutline.restore.files.member.MemberServer.TripwireDocument;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late member in maintenance mode, at each of its starts, until it has passed the switch. Before that it would serve what
 * the restore has discarded. The time to pass is noted on disk, so that a later agent ends the mode, and needs no control row.
 */
final class OutOfService implements AutoCloseable {
    private static final Duration ASK_GROUP_EVERY = Duration.ofSeconds(10);

    private final MemberServer server;
    private final MemberDisk disk;
    private final Clock clock;
    private final Set<String> noted = new HashSet<>();

    private @Nullable Future<?> request;
    /** It outlasts the note, which goes if the folder is emptied while a request is on its way. */
    private boolean mayBeWithdrawn;

    private Duration nextQuestion = Duration.ZERO;

    OutOfService(MemberLoop.Context context, Clock clock) {
        this.server = context.server();
        this.disk = context.disk();
        this.clock = clock;
    }

    boolean isUnderWay() {
        return mayBeWithdrawn;
    }

    boolean hasBegun(LateMember late) {
        return noted.contains(late.operation());
    }

    /** For a restore that has ended, so that the end of the group's oplog is after its switch. */
    void begin(LateMember late, Optional<Condition> member) {
        if (server.obstacle().isPresent()) {
            return;
        }
        // The tripwire is dropped after the switch.
        boolean hasPassed =
                member.filter(now -> now.servesAt(late.tripwireAt())).isPresent()
                        && server.tripwire(late.operation()) == TripwireDocument.ABSENT;
        if (!hasPassed) {
            if (clock.uptime().compareTo(nextQuestion) < 0) {
                return;
            }
            ClusterTime until = groupsNewest();
            disk.createSideFolder();
            disk.noteWithdrawal(until);
            advance(member);
        }
        noted.add(late.operation());
    }

    void advance(Optional<Condition> member) {
        Optional<ClusterTime> until = disk.withdrawnUntil();
        mayBeWithdrawn |= until.isPresent();
        // The member may have been seen before a request landed.
        boolean wasAsked = request != null;
        if (request != null && request.isDone()) {
            request = null;
        }
        if (until.isPresent()
                && member.filter(now -> !until.get().isAfter(now.applied())).isEmpty()) {
            holdOut(member);
        } else if (mayBeWithdrawn && !wasAsked) {
            member.ifPresent(this::putBack);
        }
    }

    @Override
    public void close() {
        if (request != null) {
            request.cancel(false);
        }
    }

    private void holdOut(Optional<Condition> member) {
        if (member.isEmpty() || member.get().serving()) {
            request = request == null ? server.requestMaintenance() : request;
        } else if (clock.uptime().compareTo(nextQuestion) >= 0) {
            // The noted time may have been lost with a primary, and then only this member may be fresh enough to be
            // elected.
            ClusterTime newest = groupsNewest();
            if (!newest.isAfter(member.get().applied())) {
                disk.noteWithdrawal(newest);
            }
        }
    }

    /** A group that does not answer must leave time for the member's other steps. */
    private ClusterTime groupsNewest() {
        try {
            return server.oplog().newest();
        } finally {
            nextQuestion = clock.uptime().plus(ASK_GROUP_EVERY);
        }
    }

    private void putBack(Condition member) {
        if (member.serving()) {
            disk.forgetWithdrawal();
            mayBeWithdrawn = false;
        } else if (server.isInMaintenance()) {
            server.setMaintenance(false);
        }
    }
}
