package cutline.restore.protocol;

import cutline.archive.DirtySpan;
import cutline.base.ClusterTime;
import cutline.control.Control;
import cutline.control.LateMember;
import cutline.restore.plan.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the operator is told of a restore that succeeded. */
final class Remarks {
    private static final Pattern ON_BLOCK = Pattern.compile("User writes were blocked for under \\d+ s\\.");

    private static final int LATE_MEMBERS_NAMED = 3;

    private Remarks() {}

    /**
     * @param lostWrite a write that came after the time for undoing, and was discarded
     * @param readable whether the times at which it worked are served
     */
    static String onSuccess(
            State state,
            ClusterTime cleanAt,
            List<String> ofRoute,
            Optional<String> lostWrite,
            boolean readable,
            boolean replacedAny) {
        ClusterTime blockedAt =
                state.undoAt().orElse(Objects.requireNonNull(state.block().at()));
        List<String> remarks = new ArrayList<>(ofRoute);
        List<String> spared = state.request().scope().except();
        if (!spared.isEmpty()) {
            remarks.add("Excluded, and left alone: " + String.join(", ", spared) + ".");
        }
        if (state.block().byOperator()) {
            remarks.add("User writes were blocked before the restore, and still are.");
        } else if (state.block().asked()) {
            remarks.add(onBlock(state.block().longestIfOverAt(cleanAt)));
        }
        remarks.add(
                Objects.requireNonNull(state.frozen()).undoable()
                        ? lostWrite
                                .map(write ->
                                        "It cannot be undone exactly, as clients began to write during the switch ("
                                                + write + "). The last moment before it is " + blockedAt + ".")
                                .orElseGet(() -> howToUndo(state.request(), blockedAt))
                        : replacedAny
                                ? "The moment just before it was not confirmed as restorable."
                                : "It replaced no collection.");
        if (lostWrite.isPresent() && readable) {
            remarks.add("What clients wrote meanwhile is at its own times, before " + cleanAt
                    + ", which 'history' lists, and only " + DirtySpan.READERS + " reach.");
        }
        return String.join(" ", remarks);
    }

    /** A verdict is worded before the block is lifted, and knows of no earlier block. */
    static String withBlock(String reason, Duration inAll) {
        Matcher told = ON_BLOCK.matcher(reason);
        return told.find() ? told.replaceFirst(onBlock(inAll)) : reason + " " + onBlock(inAll);
    }

    private static String onBlock(Duration longest) {
        return "User writes were blocked for under " + longest.toSeconds() + " s.";
    }

    /** Empty, or sentences that follow others. */
    static String onLateMembers(State state, Control control) {
        List<LateMember> late = state.request().method() == Request.Method.FILES
                ? control.lateMembers().stream()
                        .filter(member -> member.operation().equals(state.operation()))
                        .toList()
                : List.of();
        return late.isEmpty()
                ? ""
                : " It went on without " + LateMember.describe(late, LATE_MEMBERS_NAMED)
                        + ". Until 'cutline status' no longer names them, their groups have less to spare"
                        + (state.request().from() == null ? "." : ", and they need the store that was restored from.");
    }

    /** Undoing a partial restore with a whole one would lose every other write since. */
    private static String howToUndo(Request request, ClusterTime blockedAt) {
        if (request.scope().as() != null && !request.users()) {
            return "To undo it, drop " + request.scope() + ".";
        }
        List<String> options = new ArrayList<>();
        if (!request.scope().wholeButForExceptions()) {
            options.add(request.scope().as() == null ? "the same --only" : "--only " + request.scope());
        }
        if (!request.scope().leftOut().isEmpty() && request.scope().as() == null) {
            options.add(options.isEmpty() ? "the same --except" : "--except");
        }
        if (!request.ids().isEmpty()) {
            options.add("--id");
        }
        if (request.users()) {
            options.add("--users");
        }
        return "To undo it, restore to " + blockedAt
                + (options.isEmpty() ? "" : " with " + String.join(" and ", options))
                + (request.from() == null ? "." : ", without --from.");
    }
}
