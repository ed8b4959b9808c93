package cutline.cli;

import cutline.archive.Archive;
import cutline.archive.Span;
import cutline.base.ClusterTime;
import cutline.base.Refused;
import cutline.base.Units;
import cutline.cli.input.Converters;
import cutline.cli.input.Times;
import cutline.cli.input.WrongUsage;
import cutline.cli.output.Output;
import cutline.past.Reading;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** Mixed into a command, this gives it {@code --since} and {@code --until}. */
final class SpanOptions {
    private static final Duration USUAL_AGE = Duration.ofMinutes(1);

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

    /** Whether the same words give {@code command} a later end when they are typed again. */
    static boolean isOpenEnded(CommandSpec command) {
        return command.findOption("--until").originalStringValues().stream().allMatch(Times::movesOn);
    }

    /**
     * Waits for the log if it is about to reach the end. The span's {@code from} is {@code --since}, and is excluded.
     *
     * @param subject what the command is about, or null for everything. What is withdrawn for others does not end its span
     */
    Span settle(Archive archive, @Nullable TypedName subject, Output output) {
        List<String> names = subject == null
                ? List.of()
                : List.of(subject.among(() -> TypedName.namesAt(archive.view(), List.of(since))));
        ClusterTime last =
                until == null ? Reading.newest(archive, names) : TypedTime.settle(archive, names, until, output);
        ClusterTime first = TypedTime.settle(archive, names, since, output);
        if (until != null && first.isAfter(last)) {
            throw new WrongUsage("--since is after --until");
        }
        if (first.isAfter(last)) {
            // The log may have reached it during the wait.
            last = Reading.newest(archive, names);
        }
        if (first.isAfter(last)) {
            throw new Refused("the stored log ends at " + last.describe() + ", before --since");
        }
        if (until == null) {
            noteIfOld(last, output);
        }
        return new Span(first, last);
    }

    /** For a span whose end was not given. */
    static void noteIfOld(ClusterTime last, Output output) {
        Duration age = Duration.between(last.instant(), Instant.now());
        if (age.compareTo(USUAL_AGE) > 0) {
            output.note("The span ends at " + last.describe() + ", " + Units.span(age)
                    + " ago, as no later time can be restored; see 'cutline list'.");
        }
    }
}
