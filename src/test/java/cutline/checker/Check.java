package cutline.checker;

import cutline.checker.act.Terminal;
import cutline.checker.record.History;
import cutline.checker.rules.Verdict;
import cutline.lab.sandbox.Checkout;
import cutline.lab.sandbox.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/** {@code scripts/check}: records each run, then judges its history. */
final class Check implements Callable<Integer> {
    @Mixin
    private final Options options = new Options();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Check())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        List<Report> reports = new ArrayList<>();
        for (int i = 0; i < options.runs; i++) {
            reports.add(run(options, options.seed + i));
        }
        System.out.printf(
                "%d runs, %,d faults, %,d operations checked, %d violations, %d runs ended early%n",
                reports.size(),
                reports.stream().mapToInt(Report::faults).sum(),
                reports.stream().mapToInt(Report::operations).sum(),
                reports.stream()
                        .mapToInt(report -> report.verdict().violations().size())
                        .sum(),
                reports.stream().filter(report -> report.breakdown() != null).count());
        return reports.stream().allMatch(Report::passed) ? 0 : 1;
    }

    static Report run(Options options, long seed) throws IOException {
        Path folder = Folders.createTemporary(Checkout.root().resolve("target/check"), "seed-" + seed + "-");
        System.out.println("Seed " + seed + " keeps its history and logs in " + folder);
        Report report;
        try (History history = new History(folder.resolve("history.log"))) {
            RuntimeException breakdown = null;
            try {
                new Recording(options, seed, folder, history).make();
            } catch (Terminal.OutOfPatience e) {
                history.note("out of patience");
            } catch (RuntimeException e) {
                e.printStackTrace();
                breakdown = e;
            }
            boolean majorityMayFail = options.existing != null && options.existing.majorityMayFail;
            report = Report.of(seed, history, Verdict.of(history, options.retain, majorityMayFail), breakdown);
        }
        System.out.println(report);
        if (report.passed() && !options.keep) {
            Folders.delete(folder);
        }
        return report;
    }
}
