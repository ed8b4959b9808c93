package cutline.checker.rules;

import com.google.common.collect.Comparators;
import cutline.checker.record.Command;
import cutline.checker.record.Explained;
import cutline.checker.record.History;
import cutline.checker.record.Outage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/** {@code explain} answers in its documented form, and claims no more time than the checker saw pass. */
record ExplainRules(History history, Verdict verdict) {
    private static final Set<String> CAUSES = Set.of("computing", "store", "peers", "disk", "server", "others");
    private static final double ROUNDING = 0.01;

    /** An election can follow a member's return. */
    private static final Duration AFTERMATH = Duration.ofSeconds(20);

    void check() {
        history.all(Explained.class).forEach(this::check);
    }

    private void check(Explained explained) {
        Command answer = explained.answer();
        if (!answer.succeeded()) {
            require(!explained.operation().began() || metFault(explained), answer, "gives no answer");
            return;
        }
        BsonDocument json = answer.json();
        double passed = Duration.between(explained.operation().request().started(), answer.ended())
                        .toMillis()
                / 1000.0;
        require(
                answer.text("id").equals(explained.operation().id()) && number(json, "seconds") <= passed + ROUNDING,
                answer,
                "is of another operation, or claims more than the " + passed + " s that have passed");
        // A backup's members send each other nothing.
        boolean mayBeALink = explained.operation().request().verb().equals("restore");
        require(
                number(json, "limitSeconds") >= 0
                        && (Set.of("processor", "disk", "store").contains(answer.text("limit"))
                                || (mayBeALink && answer.text("limit").equals("link"))),
                answer,
                "names no limit");
        BsonDocument spent = json.getDocument("spent");
        require(
                spent.keySet().equals(CAUSES)
                        && CAUSES.stream().allMatch(cause -> number(spent, cause) >= 0)
                        && Math.abs(CAUSES.stream()
                                                .mapToDouble(cause -> number(spent, cause))
                                                .sum()
                                        - 1)
                                < ROUNDING,
                answer,
                "has shares that do not add up");
        List<BsonDocument> phases = answer.rows("phases");
        require(
                Comparators.isInOrder(phases, by("half"))
                        && phases.stream()
                                .allMatch(phase -> number(phase, "half") <= number(phase, "ninety")
                                        && number(phase, "ninety") <= number(phase, "last")),
                answer,
                "has phases out of order");
        List<BsonDocument> last = answer.rows("last");
        require(
                Comparators.isInOrder(last, by("seconds").reversed())
                        && last.stream().allMatch(host -> CAUSES.contains(Command.text(host, "cause"))),
                answer,
                "does not have the latest first, each with a cause");
        if (answer.started().isAfter(explained.operation().outcome().ended())) {
            require(!phases.isEmpty() && !last.isEmpty(), answer, "shows no work");
        }
    }

    /** It may have kept the command from asking, or every agent from writing its record. */
    private boolean metFault(Explained explained) {
        return history.all(Outage.class).stream()
                .anyMatch(outage -> outage.from().isBefore(explained.answer().ended())
                        && outage.until()
                                .plus(AFTERMATH)
                                .isAfter(explained.operation().request().started()));
    }

    private void require(boolean holds, Command answer, String otherwise) {
        verdict.require(Promise.INTERFACE, holds, () -> answer + " " + otherwise);
    }

    private static Comparator<BsonDocument> by(String field) {
        return Comparator.comparingDouble(row -> number(row, field));
    }

    private static double number(BsonDocument json, String field) {
        return json.getNumber(field).doubleValue();
    }
}
