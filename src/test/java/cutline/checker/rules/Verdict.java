package cutline.checker.rules;

import cutline.checker.record.History;
import cutline.checker.record.Outage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What the rules made of one history: how often each promise was put to the test, and where it broke. */
public final class Verdict {
    private static final int MOST_DIFFERENCES_SHOWN = 5;

    private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
    private final List<Violation> violations = new ArrayList<>();

    public record Violation(Promise promise, String evidence) {}

    private Verdict() {}

    /** {@code majorityMayFail} is for faults that someone else injects, and that the history so lacks. */
    public static Verdict of(History history, Duration retain, boolean majorityMayFail) {
        Verdict verdict = new Verdict();
        new DataRules(history, verdict).check();
        new RestoreRules(history, verdict).check();
        new BusyRewindRules(history, verdict).check();
        new SwapRules(history, verdict).check();
        new UndoRules(history, verdict).check();
        new RebuildRules(history, verdict).check();
        new GoalRules(history, verdict).check();
        new ExplainRules(history, verdict).check();
        new DrillRules(history, verdict).check();
        new OpenRules(history, verdict).check();
        new SearchRules(history, verdict).check();
        new OperationRules(history, verdict, majorityMayFail).check();
        new RetentionRules(history, verdict, retain).check();
        new FenceRules(history, verdict).check();
        new StallRules(history, verdict).check();
        new TimelineRules(history, verdict).check();
        // The history has none of another's faults.
        if (!history.all(Outage.class).isEmpty()) {
            new FailedReadRules(history, verdict).check();
        }
        return verdict;
    }

    public Map<Promise, Integer> checks() {
        return checks;
    }

    public List<Violation> violations() {
        return violations;
    }

    void require(Promise promise, boolean kept, Supplier<String> evidence) {
        checks.merge(promise, 1, Integer::sum);
        if (!kept) {
            violations.add(new Violation(promise, evidence.get()));
        }
    }

    void requireNone(Promise promise, List<String> differences, Object subject) {
        require(
                promise,
                differences.isEmpty(),
                () -> subject + "\n    " + differences.size() + " differences:\n    "
                        + String.join(
                                "\n    ",
                                differences.subList(0, Math.min(differences.size(), MOST_DIFFERENCES_SHOWN))));
    }
}
