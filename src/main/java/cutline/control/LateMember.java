package cutline.control;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import cutline.base.Units;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A member that a restore by files went on without. It is noted before the arm, and outlives the restore.
 *
 * @param tripwireAt it can take its files if its last checkpoint is at or after this
 * @param needsOplogFrom it has no later entry, as far as the holder knew
 * @param buildLeft as its agent last estimated; null if it has not
 * @param oplogLeft until its group's oplog no longer reaches back to {@code needsOplogFrom}
 */
public record LateMember(
        String operation,
        Group group,
        String host,
        ClusterTime tripwireAt,
        ClusterTime needsOplogFrom,
        Step step,
        @Nullable Duration buildLeft,
        Duration oplogLeft) {
    private static final String IN_PIN = "/late/";

    /** It only moves down this list. */
    private static final int MOST_DESCRIBED = 2;

    public enum Step {
        BUILDING,
        /** It has its files, and has yet to take them and follow its group again. */
        BUILT,
        /** It follows its group, or is left to an initial sync. What was kept for it can go. */
        OVER
    }

    public static boolean isPin(String name) {
        return name.contains(IN_PIN);
    }

    /** Of its row, among its group's. */
    public String name() {
        return operation + "/" + host;
    }

    /** The name under which the restored time is pinned for its group's late members. */
    public String pin() {
        return operation + IN_PIN + group.id();
    }

    public boolean isOpen() {
        return step != Step.OVER;
    }

    public LateMember at(Step next, @Nullable Duration left) {
        return next.compareTo(step) < 0
                ? this
                : new LateMember(operation, group, host, tripwireAt, needsOplogFrom, next, left, oplogLeft);
    }

    public LateMember withOplogLeft(Duration left) {
        return new LateMember(operation, group, host, tripwireAt, needsOplogFrom, step, buildLeft, left);
    }

    public String describe() {
        String build = step != Step.BUILDING
                ? "its files are built"
                : buildLeft == null
                        ? "its agent has yet to build its files"
                        : "its build has about " + Units.span(buildLeft) + " left";
        return host + " of " + group.name() + " (" + build + "; the oplog has about " + Units.span(oplogLeft) + ")";
    }

    /** One or two are described in full. Of more, it names up to {@code mostNamed}, those with the least oplog first, and gives only the worst figures. */
    public static String describe(List<LateMember> members, int mostNamed) {
        if (members.size() <= MOST_DESCRIBED) {
            return members.stream().map(LateMember::describe).collect(Collectors.joining(", "));
        }
        List<LateMember> byUrgency = members.stream()
                .sorted(Comparator.comparing(LateMember::oplogLeft))
                .toList();
        String builds = members.stream()
                .filter(member -> member.step == Step.BUILDING)
                .flatMap(member -> Stream.ofNullable(member.buildLeft))
                .max(Comparator.naturalOrder())
                .map(longest -> "the longest build has about " + Units.span(longest) + " left; ")
                .orElse("");
        return members.size() + " members (" + builds + "the shortest oplog has about "
                + Units.span(byUrgency.getFirst().oplogLeft) + "): "
                + byUrgency.stream()
                        .limit(mostNamed)
                        .map(member -> member.host + " of " + member.group.name())
                        .collect(Collectors.joining(", "))
                + (members.size() > mostNamed ? " and " + (members.size() - mostNamed) + " more" : "");
    }
}
