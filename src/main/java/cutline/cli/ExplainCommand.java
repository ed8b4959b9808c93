package cutline.cli;

import cutline.base.Failure;
import cutline.base.SystemClock;
import cutline.cli.output.Output;
import cutline.control.Control;
import cutline.explain.Explanation;
import cutline.explain.Explanations;
import cutline.job.Measuring;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = "Show where the time of a backup, restore or rebuild went, during it or after it.",
        footer = {"%nExamples:", "  cutline explain", "  cutline explain 20270105-140307-3fa9c1 --members"})
final class ExplainCommand implements Runnable {
    @Parameters(
            paramLabel = "ID",
            arity = "0..1",
            description =
                    "As printed by backup, restore, status or list. Default: the one that is running, or the latest.")
    @Nullable
    String id;

    @Option(names = "--members", description = "Show every member, with its own shares and bytes.")
    boolean members;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Explanation explanation = cluster.read(connected -> explain(connected.control()));
        output.result(
                members ? ExplainJson.withMembers(explanation) : ExplainJson.of(explanation),
                new ExplainScreen(explanation, members).toString());
    }

    private Explanation explain(Control control) {
        Explanations explanations = new Explanations(control);
        String chosen = id == null || id.isBlank()
                ? explanations
                        .latest()
                        .orElseThrow(() -> new Failure("no backup or restore has run in the last two weeks"))
                : id.strip();
        explanations.awaitRecords(chosen, new SystemClock());
        Explanation explanation = explanations.of(chosen);
        long largest = explanation.hosts().stream()
                .mapToLong(host -> host.lane().tally().done().total())
                .max()
                .orElse(0);
        boolean measured = control.operations()
                .result(chosen)
                .filter(result -> new Measuring(control, new SystemClock()).measureAfter(result, largest))
                .isPresent();
        return measured ? explanations.of(chosen) : explanation;
    }
}
