package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.LastingFault;
import cutline.checker.record.Operation;
import cutline.checker.record.Restore;
import cutline.checker.record.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Under a fault that does not pass, a restore ends by itself and lets clients write, and {@code status} tells. */
record StallRules(History history, Verdict verdict) {
    /** The manual's 2 minutes, and as long again for the work before them. */
    private static final Duration RESTORE_ENDS_WITHIN = Duration.ofMinutes(4);
    /** A restore that fails has no need to block writes at all. This allows for a busy machine. */
    private static final Duration LONGEST_WITHOUT_A_WRITE = Duration.ofSeconds(30);
    /** Agents try the store every minute. */
    private static final Duration STATUS_TELLS_WITHIN = Duration.ofSeconds(75);

    void check() {
        for (LastingFault fault : history.all(LastingFault.class)) {
            history.all(Restore.class).stream()
                    .filter(restore -> fault.covers(restore.operation().request()))
                    .forEach(this::checkRestore);
            if (fault.kind() == LastingFault.Kind.FULL_STORE) {
                history.answers("status").stream()
                        .filter(fault::covers)
                        .filter(status -> status.started().isAfter(fault.from().plus(STATUS_TELLS_WITHIN)))
                        .forEach(this::checkShowsProblem);
            }
        }
    }

    private void checkRestore(Restore restore) {
        Operation operation = restore.operation();
        Instant started = operation.request().started();
        Instant ended = operation.outcome().ended();
        verdict.require(Promise.ENDS, ended.isBefore(started.plus(RESTORE_ENDS_WITHIN)), () -> "too slow: " + restore);
        verdict.require(Promise.ENDS, operation.isDone() || operation.changedNothing(), () -> "dirty: " + restore);
        if (!operation.isDone()) {
            List<String> outages = new ArrayList<>();
            Instant last = started;
            Stream<Instant> written =
                    restore.late().stream().filter(Write::isAcknowledged).map(Write::answered);
            for (Instant next : Stream.concat(written.filter(ended::isAfter), Stream.of(ended))
                    .toList()) {
                if (next.isAfter(last.plus(LONGEST_WITHOUT_A_WRITE))) {
                    outages.add("no write was taken from " + last + " to " + next);
                }
                last = next;
            }
            verdict.requireNone(Promise.ENDS, outages, restore);
        }
    }

    private void checkShowsProblem(Command status) {
        verdict.require(
                Promise.GREEN,
                status.rows("attention").stream()
                        .anyMatch(row -> Command.text(row, "level").equals("problem")),
                () -> "the store takes no writes, but " + status);
    }
}
