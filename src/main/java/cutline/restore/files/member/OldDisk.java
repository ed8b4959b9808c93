package cutline.restore.files.member;

import cutline.base.Clock;
import cutline.restore.files.ArmNotice;
import cutline.restore.files.FilesRows;
import cutline.restore.files.member.MemberServer.Condition;
import java.util.Optional;

/**
 * Finds, at each start, a member that has an arm ahead of it and no files to come. It would pass for a healthy secondary until it
 * got there, which can take hours.
 */
final class OldDisk {
    private final MemberLoop.Context context;
    private final MemberDisk disk;
    private final MemberMending mending;
    private Optional<String> judgedRun = Optional.empty();
    private Optional<String> missed = Optional.empty();

    OldDisk(MemberLoop.Context context, MemberRestart restart, Clock clock) {
        this.context = context;
        this.disk = context.disk();
        this.mending = new MemberMending(context, restart, this::cause, () -> missed = Optional.empty(), clock);
    }

    Optional<String> trouble() {
        return mending.trouble();
    }

    boolean hasJudged() {
        return disk.run().equals(judgedRun);
    }

    /** {@code awaitsFiles} says that the member takes part in a restore, or is late for one. */
    void advance(Optional<Condition> member, boolean awaitsFiles) {
        Optional<String> run = disk.run();
        if (!awaitsFiles
                && !run.equals(judgedRun)
                && member.filter(this::canBeJudged).isPresent()) {
            // Asked again, so that the answer is not of an earlier run.
            context.server().condition().filter(this::canBeJudged).ifPresent(now -> {
                missed = FilesRows.armNotice(context.control(), context.group())
                        .filter(notice -> notice.tripwireAt().isAfter(now.applied()))
                        .filter(this::isInTheWay)
                        .map(ArmNotice::operation);
                judgedRun = run;
            });
        }
        if (cause().isPresent() && member.filter(Condition::serving).isPresent()) {
            withdrawFromService();
        }
        mending.advance(member);
    }

    /** An earlier agent may have withdrawn it from service. */
    private boolean canBeJudged(Condition member) {
        return member.serving() || (!member.syncing() && context.server().isInMaintenance());
    }

    /** The mode needs no ending: this run ends at the arm, if not sooner. A delayed copy is old on purpose. */
    private void withdrawFromService() {
        MemberServer server = context.server();
        if (server.obstacle().isEmpty() && !server.isDelayed()) {
            server.setMaintenance(true);
            if (!hasJudged()) {
                server.setMaintenance(false); // It may have reached a later run.
            }
        }
    }

    private boolean isInTheWay(ArmNotice notice) {
        return !context.control().operations().isRunning(notice.operation())
                && context.control().lateMembers().stream()
                        .noneMatch(late -> late.isOpen() && late.host().equals(context.host()))
                && !disk.hasBuilt(notice.operation())
                && context.server().groupHasArm(notice);
    }

    private Optional<String> cause() {
        return missed.filter(_ -> disk.run().isEmpty() || hasJudged())
                .map(operation -> "its member's data is from before restore " + operation + ", at which it will exit");
    }
}
