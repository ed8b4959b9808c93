package cutline.cli;

import cutline.archive.KeepPolicy;
import cutline.cli.input.Amounts;
import cutline.cli.input.WrongUsage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code init} that keep single backups for longer than the log. */
final class KeepOptions {
    private static final Duration LONGEST = Duration.ofDays(36_600);

    @Option(
            names = "--keep-daily",
            paramLabel = "SPAN|off",
            description = "Keep each day's first backup this long, like 30d.")
    @Nullable
    String daily;

    @Option(names = "--keep-weekly", paramLabel = "SPAN|off", description = "The same for each week, like 3mo.")
    @Nullable
    String weekly;

    @Option(names = "--keep-monthly", paramLabel = "SPAN|off", description = "The same for each month, like 7y.")
    @Nullable
    String monthly;

    /** Throws {@link WrongUsage} for what cannot be read. */
    KeepPolicy applyTo(KeepPolicy policy) {
        return new KeepPolicy(
                span(daily, policy.daily()), span(weekly, policy.weekly()), span(monthly, policy.monthly()));
    }

    static Duration span(@Nullable String typed, Duration saved) {
        if (typed == null) {
            return saved;
        }
        Duration span = Amounts.isOff(typed) ? Duration.ZERO : Amounts.duration(typed);
        if (span.compareTo(LONGEST) > 0) {
            throw new WrongUsage("a backup can be kept for at most 100y, not '" + typed + "'");
        }
        // Whoever types 12m for monthly backups means months, and would otherwise get none.
        if (span.isPositive() && typed.strip().matches("[\\d. ]+m")) {
            throw new WrongUsage("the m in '" + typed + "' could be months or minutes; write mo or min");
        }
        return span;
    }
}
