package cutline.cli;

import com.google.common.base.Ascii;
import cutline.base.Units;
import cutline.cli.input.Amounts;
import cutline.cli.input.WrongUsage;
import cutline.control.Goals;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code init} that set its {@link Goals}. */
final class GoalOptions {
    private static final Duration LONGEST = Duration.ofDays(3650);

    @Option(
            names = "--objective",
            paramLabel = "DURATION|off",
            description = "Warn when restoring the whole cluster would take longer than this. Default: off.")
    @Nullable
    String objective;

    @Option(
            names = "--check-every",
            paramLabel = "DURATION|auto",
            description = "Read every stored byte again within this time. Default: auto, within --retain.")
    @Nullable
    String checkEvery;

    @Option(
            names = "--lock",
            paramLabel = "kept|off",
            description = "Lock each kept backup in an S3 bucket with Object Lock, until it expires. Default: off.")
    @Nullable
    String lock;

    /** Throws {@link WrongUsage} for what cannot be read. */
    Goals applyTo(Goals goals) {
        return new Goals(
                objective == null ? goals.recovery() : parse("--objective", objective, "off"),
                checkEvery == null ? goals.checkEvery() : parse("--check-every", checkEvery, "auto"),
                lock == null ? goals.lockKept() : parseLock(lock));
    }

    private static @Nullable Boolean parseLock(String typed) {
        return switch (Ascii.toLowerCase(typed.strip())) {
            case "kept" -> true;
            case "off" -> null;
            default -> throw new WrongUsage("--lock takes kept or off, not '" + typed + "'");
        };
    }

    private static @Nullable Duration parse(String option, String typed, String none) {
        if (Ascii.equalsIgnoreCase(typed.strip(), none)) {
            return null;
        }
        Duration span = Amounts.duration(typed);
        if (span.toSeconds() == 0 || span.compareTo(LONGEST) > 0) {
            throw new WrongUsage(option + " must be between 1s and " + Units.span(LONGEST) + ", or " + none);
        }
        return span;
    }
}
