package cutline.restore.files;

import cutline.control.Holdup;
import cutline.restore.files.MemberProgress.MemberState;
import cutline.restore.files.MemberReport.Stage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Names, for the operator, the member that holds its group up. */
final class SlowestMember {
    /** Farthest from the end first. One that is ready only waits for its turn, so it comes after one that has it. */
    private static final List<Stage> AT_WORK =
            List.of(Stage.CHECKING, Stage.BUILDING, Stage.BUILT, Stage.RESTARTING, Stage.READY);

    private static final Duration A_RESTART = Duration.ofSeconds(10);

    private SlowestMember() {}

    /** Empty if none of {@code members} has anything left to do. */
    static Optional<Holdup> among(List<MemberState> members) {
        return members.stream()
                .filter(member -> AT_WORK.contains(member.report().stage()))
                .min(Comparator.comparing((MemberState member) -> !isStuck(member))
                        .thenComparingInt(
                                member -> AT_WORK.indexOf(member.report().stage()))
                        .thenComparingLong(member -> member.report().bytesDone()))
                .map(member -> new Holdup(
                        member.host(),
                        reason(member),
                        member.is(Stage.BUILDING) && !member.hasStalled()
                                ? member.report().outlook().buildLeft()
                                : null,
                        isStuck(member)));
    }

    private static boolean isStuck(MemberState member) {
        return member.hasStalled() || member.report().hasFault();
    }

    private static String reason(MemberState member) {
        MemberReport report = member.report();
        boolean hasAllBytes = report.bytesTotal() > 0 && report.bytesDone() == report.bytesTotal();
        // Its last reports may not have been heard yet, as the doorbell is on the primary, which restarts too.
        boolean restarts = member.is(Stage.RESTARTING)
                || (hasAllBytes
                        && !member.member().up()
                        && member.member().downFor().compareTo(A_RESTART) < 0);
        boolean away = !member.member().hasAgent() || !(member.member().up() || restarts);
        if (away || member.hasStalled() || !report.note().isEmpty()) {
            return member.trouble();
        }
        if (restarts || member.is(Stage.READY)) {
            return "it is restarting";
        }
        if (member.is(Stage.BUILT)) {
            return "it has its files, and is catching up with its primary";
        }
        return hasAllBytes ? "it is merging its indexes" : "it is building its files";
    }
}
