package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.cli.input.Converters;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Mixed into a command, this gives it {@code --since} and {@code --until}. */
final class SpanOptions {
    @Option(
            names = "--since",
            paramLabel = "T",
            required = true,
            description = "The span starts just after this. Like 2027-01-05T14:03:07Z, or '10 minutes ago'.")
    ClusterTime since = ClusterTime.MIN;

    @Option(
            names = "--until",
            paramLabel = "T",
            converter = Converters.Until.class,
            description = "The last time included. Default: the newest restorable time.")
    @Nullable
    ClusterTime until;

    /** Waits for the log if it is about to reach the end. The span's {@code from} is {@code --since}, and is excluded. */
    Span settle(Archive archive, Output output) {
        ClusterTime last = until == null ? Past.newest(archive.view()) : TypedTime.settle(archive, until, output);
        ClusterTime first = TypedTime.settle(archive, since, output);
        if (until != null && first.isAfter(last)) {
            throw new WrongUsage("--since is after --until");
        }
        if (first.isAfter(last)) {
            // The log may have reached it during the wait.
            last = Past.newest(archive.view());
        }
        if (first.isAfter(last)) {
            throw new Refused("the stored log ends at " + last.describe() + ", before --since");
        }
        return new Span(first, last);
    }
}
