package cutline.restore.files;

import cutline.control.Holdup;
import cutline.restore.files.MemberProgress.MemberState;
import cutline.restore.files.MemberReport.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Names, for the operator, the member that holds its group up. */
final class SlowestMember {
    /** Farthest from the end first. One that is ready only waits for its turn, so it comes after one that has it. */
    private static final List<Stage> AT_WORK =
            List.of(Stage.CHECKING, Stage.BUILDING, Stage.BUILT, Stage.RESTARTING, Stage.READY);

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
        boolean away = !member.member().hasAgent() || !(member.member().up() || member.is(Stage.RESTARTING));
        if (away || member.hasStalled() || !member.report().note().isEmpty()) {
            return member.trouble();
        }
        return switch (member.report().stage()) {
            case BUILT -> "it has its files, and is catching up with its primary";
            case READY, RESTARTING -> "it is restarting";
            default ->
                member.report().bytesTotal() > 0
                                && member.report().bytesDone()
                                        == member.report().bytesTotal()
                        ? "it is merging its indexes"
                        : "it is building its files";
        };
    }
}
