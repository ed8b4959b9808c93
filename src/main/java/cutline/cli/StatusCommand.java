package cutline.cli;

import cutline.base.SystemClock;
import cutline.cli.output.Output;
import cutline.monitor.Status;
import cutline.monitor.StatusReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show what needs attention, what can be restored and what is running.",
        footer = {"%nExamples:", "  cutline status", "  cutline status --json | jq -r '.restorable[-1].to'"})
final class StatusCommand implements Runnable {
    @Option(names = "--all", description = "One line for each group, however many there are.")
    boolean all;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        try (OpenStores stores = new OpenStores(cluster)) {
            Status status = cluster.read(connected -> new StatusReader(connected, stores, new SystemClock()).read());
            if (output.json() && status.stored().error() != null) {
                output.note("cutline: what is restorable is unknown: "
                        + status.stored().error());
            }
            StatusScreen screen = new StatusScreen(status);
            output.result(StatusJson.of(status), all ? screen.full() : screen.brief());
        }
    }
}
