package cutline.control;

import cutline.archive.Group;
import cutline.base.ClusterTime;
import java.util.List;

/**
 * One group's documents from a restore by files or a rebuild, which a second fold has yet to confirm, or has contradicted.
 * The row goes once they are confirmed, or the operator accepts them.
 *
 * @param restored the time that was restored
 * @param armedBy the group had the documents by then
 * @param tries how often an agent has set out to fold them for this alone
 * @param problem why the last try failed; else empty
 * @param differing each {@code DB.COLLECTION} whose sums differ
 */
public record BuildCheck(
        Operation.Kind kind,
        String operation,
        Group group,
        ClusterTime restored,
        ClusterTime armedBy,
        int tries,
        String problem,
        List<String> differing) {
    public static final int MOST_TRIES = 12;

    public BuildCheck(Operation.Kind kind, String operation, Group group, ClusterTime restored, ClusterTime armedBy) {
        this(kind, operation, group, restored, armedBy, 0, "", List.of());
    }

    public boolean differs() {
        return !differing.isEmpty();
    }

    public boolean isGivenUp() {
        return !differs() && tries >= MOST_TRIES && !problem.isEmpty();
    }

    public boolean needsOperator() {
        return differs() || isGivenUp();
    }

    /** Such as {@code shop.orders on shard1 (restore 1234, to 1800000000,1)}. */
    public String describe() {
        return (differs() ? String.join(", ", differing) + " on " : "") + group.name() + " (" + origin() + ", to "
                + restored + ")";
    }

    /** Such as {@code rebuild 1234}. */
    public String origin() {
        return kind.label() + " " + operation;
    }

    public BuildCheck triedAgain() {
        return new BuildCheck(kind, operation, group, restored, armedBy, tries + 1, "", differing);
    }

    public BuildCheck failed(String why) {
        return new BuildCheck(kind, operation, group, restored, armedBy, tries, why, differing);
    }

    public BuildCheck differingIn(List<String> names) {
        return new BuildCheck(kind, operation, group, restored, armedBy, tries, problem, names);
    }

    String id() {
        return group.id() + "/" + operation;
    }
}
