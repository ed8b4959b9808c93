package cutline.checker;

import cutline.checker.record.Command;
import cutline.checker.record.Crash;
import cutline.checker.record.History;
import cutline.checker.record.Intrusion;
import cutline.checker.record.Operation;
import cutline.checker.record.OrderWrite;
import cutline.checker.record.Outage;
import cutline.checker.record.Reading;
import cutline.checker.record.StoreWrite;
import cutline.checker.record.Write;
import cutline.checker.rules.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run's figures and violations.
 *
 * @param outcomes the kinds of operation that it saw, such as {@code restore load done}
 * @param breakdown why the run ended early, if it did
 */
record Report(
        long seed,
        int faults,
        int operations,
        Set<String> outcomes,
        String figures,
        Verdict verdict,
        @Nullable RuntimeException breakdown) {
    static Report of(long seed, History history, Verdict verdict, @Nullable RuntimeException breakdown) {
        List<Write> writes = history.all(Write.class);
        List<OrderWrite> orders = history.all(OrderWrite.class);
        List<Command> commands = history.all(Command.class);
        List<StoreWrite> stored = history.all(StoreWrite.class);
        List<Outage> faults = history.all(Outage.class);
        Map<String, Long> outcomes = count(history.all(Operation.class), Report::kind);
        String figures = String.join(
                "\n  ",
                "faults " + count(faults, Outage::kind),
                "members that exited "
                        + count(history.all(Crash.class), crash -> crash.hadOldDisk() ? "on an old disk" : "otherwise"),
                "client writes " + count(writes, write -> write.isAcknowledged() ? "acknowledged" : "unknown"),
                "writes to orders " + count(orders, write -> write.acknowledged() ? "acknowledged" : "unknown"),
                "operations " + outcomes,
                "writes to staging " + history.all(Intrusion.class).size(),
                "commands by exit status " + count(commands, command -> command.verb() + " " + command.status()),
                "documents compared in get, find and export "
                        + history.all(Reading.class).stream()
                                .mapToInt(read -> read.state().documents().size())
                                .sum(),
                "store writes " + count(stored, write -> write.method() + " " + write.status()),
                "checks "
                        + verdict.checks().entrySet().stream()
                                .map(entry -> entry.getKey().name() + "=" + entry.getValue())
                                .toList());
        return new Report(
                seed,
                faults.size(),
                writes.size() + orders.size() + commands.size() + stored.size(),
                outcomes.keySet(),
                figures,
                verdict,
                breakdown);
    }

    boolean passed() {
        return verdict.violations().isEmpty() && breakdown == null;
    }

    @Override
    public String toString() {
        String violations = verdict.violations().stream()
                .map(violation ->
                        "\nVIOLATION with seed " + seed + " of " + violation.promise() + "\n  " + violation.evidence())
                .collect(Collectors.joining());
        return "Seed " + seed + "\n  " + figures + violations
                + (breakdown == null ? "" : "\nThe run ended early: " + breakdown);
    }

    private static String kind(Operation operation) {
        List<String> arguments = operation.request().arguments();
        String method = arguments.contains("--method") ? " " + arguments.get(arguments.indexOf("--method") + 1) : "";
        return operation.request().verb()
                + method
                + (arguments.contains("--full") ? " full" : "")
                + (arguments.contains("--id") ? " documents " : arguments.contains("--only") ? " part " : " ")
                + operation.outcome().text("state");
    }

    private static <T> Map<String, Long> count(List<T> events, Function<T, String> kind) {
        return events.stream().collect(Collectors.groupingBy(kind, TreeMap::new, Collectors.counting()));
    }
}
